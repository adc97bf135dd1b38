package meridian.testkit.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.witness.MinuteStore;

/// A gateway's minutes, as a crash of its process leaves them.
public final class SimMinutes implements MinuteStore {
    private static final int KEPT_PAGES = 1024;

    private final ArrayDeque<byte[]> own = new ArrayDeque<>();
    private final List<byte[]> inherited = new ArrayList<>();

    /// Begins the next life.
    SimMinutes reopen() {
        inherited.addAll(own);
        own.clear();
        return this;
    }

    @Override
    public void keep(byte[] page) {
        if (own.size() == KEPT_PAGES) own.removeFirst();
        own.add(page);
    }

    @Override
    public void withEarlier(Consumer<List<byte[]>> reader) {
        reader.accept(List.copyOf(inherited));
        inherited.clear();
    }
}
