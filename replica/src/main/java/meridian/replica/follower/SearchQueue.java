package meridian.replica.follower;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Writable;

/// Runs gateways' searches one at a time, with the banks taking turns. Confined to its loop.
///
/// A gateway gives up on a question and asks it again. If searches for the old copies came first, every answer
/// would be too late for as long as it kept asking. So a repeat takes the place of its waiting copy, and nothing
/// waits long.
final class SearchQueue {
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    /// Only a gateway's own copy of its chain asks for it, so an equal question about that is a repeat. Any other
    /// may be another caller's, and is a repeat only under the same id.
    private record Asked(int bank, long session, Bytes topic) implements Comparable<Asked> {
        private static final Comparator<Asked> ORDER = Comparator.comparingInt(Asked::bank)
                .thenComparingLong(Asked::session)
                .thenComparing(Asked::topic);

        /// Keeps a table quick though its keys were chosen to have one `hashCode`.
        @Override
        public int compareTo(Asked that) {
            return ORDER.compare(this, that);
        }
    }

    private record Waiting(Asker asker, Consumer<Runnable> search) {}

    private final Mailbox<Integer> turns;
    private final Map<Asked, Waiting> waiting = new HashMap<>();
    private boolean searching;

    SearchQueue(Loop loop, int shareBytes) {
        this.turns = new Mailbox<>(loop, shareBytes, MAX_WAIT);
    }

    /// @param search is given what it must run on this loop once it is over
    void add(Asker asker, Writable topic, int bytes, Consumer<Runnable> search) {
        var asked = new Asked(asker.bank(), asker.gateway().session(), new Bytes(topic.encoded()));
        Waiting repeated = waiting.put(asked, new Waiting(asker, search));
        if (repeated != null) repeated.asker.superseded();
        else if (!turns.add(asker.bank(), bytes, () -> start(asked), () -> decline(asked))) decline(asked);
        startNext();
    }

    private void start(Asked asked) {
        searching = true;
        requireNonNull(waiting.remove(asked)).search.accept(() -> {
            searching = false;
            startNext();
        });
    }

    private void decline(Asked asked) {
        requireNonNull(waiting.remove(asked)).asker.unavailable();
    }

    private void startNext() {
        while (!searching && !turns.isEmpty()) turns.runNext();
    }
}
