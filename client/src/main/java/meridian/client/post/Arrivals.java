package meridian.client.post;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.flow.SharedRoom;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// The parcels that wait to be read. Only its relay says which bank sent one, so relays take turns, and within each the
/// banks do. A flooding bank and a lying relay then each delay only their own. Any thread may add.
final class Arrivals {
    /// In place of a bank, for what a relay says itself.
    static final int THE_RELAY = -1;

    /// For each relay. A lone bank can have half.
    private static final SharedRoom ROOM = new SharedRoom(8 << 20, 0);

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private final Loop loop;
    private final SequencedMap<Peer.Node, Mailbox<Integer>> byRelay = new LinkedHashMap<>();

    Arrivals(Loop loop) {
        this.loop = loop;
    }

    void post(Peer.Node relay, int bank, int bytes, Runnable reading) {
        if (mailboxOf(relay).add(bank, bytes, reading)) loop.post(this::runNext);
    }

    private void runNext() {
        Mailbox<Integer> next = next();
        if (next != null) next.runNext();
    }

    private synchronized Mailbox<Integer> mailboxOf(Peer.Node relay) {
        return byRelay.computeIfAbsent(relay, _ -> new Mailbox<Integer>(loop, ROOM.total(), LONGEST_WAIT).within(ROOM));
    }

    private synchronized @Nullable Mailbox<Integer> next() {
        for (int left = byRelay.size(); left > 0; left--) {
            Map.Entry<Peer.Node, Mailbox<Integer>> first = byRelay.firstEntry();
            byRelay.putLast(first.getKey(), first.getValue());
            if (!first.getValue().isEmpty()) return first.getValue();
        }
        return null;
    }
}
