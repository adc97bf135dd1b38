package meridian.gateway.shard;

import org.jspecify.annotations.Nullable;

/// An event that is to come later. It belongs to its shard's loop.
public final class Deadline<E> {
    /// The deadlines that fall due together form a ring, whose head has no event.
    private Deadline<E> earlier = this;

    private Deadline<E> later = this;
    private @Nullable E event;

    Deadline() {}

    /// The event does not come, and is let go of at once. It does nothing if the event has come.
    public void cancel() {
        earlier.later = later;
        later.earlier = earlier;
        earlier = this;
        later = this;
        event = null;
    }

    /// Puts an event at the end of the ring that this heads.
    Deadline<E> append(E next) {
        var last = new Deadline<E>();
        last.event = next;
        last.earlier = earlier;
        last.later = this;
        earlier.later = last;
        earlier = last;
        return last;
    }

    /// Takes the first event out of the ring that this heads. Null if there is none.
    @Nullable
    E poll() {
        E first = later.event;
        later.cancel();
        return first;
    }

    boolean isEmpty() {
        return later.event == null;
    }
}
