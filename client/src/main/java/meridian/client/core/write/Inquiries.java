package meridian.client.core.write;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Lacking;

/// Numbers a gateway's questions about which batches the members lack, and says how many copies an answer earns.
///
/// Each stall earns a member one page. Only an answer that shows that page to have arrived earns the next, which is
/// twice as long. So no member, honest or not, gets a batch twice for one stall.
final class Inquiries {
    private record Served(long inquiry, long lastSequence, int pages) {}

    private static final Served NEVER = new Served(0, 0, 0);

    private final Map<Peer.Node, Served> served = new HashMap<>();
    private long current;

    void stalled() {
        current++;
    }

    long current() {
        return current;
    }

    /// Zero if the question went ahead of the last copies, or those were lost too.
    int pagesFor(Peer.Node member, Lacking answer) {
        Served before = served.getOrDefault(member, NEVER);
        if (answer.number() > current || answer.number() < before.inquiry()) return 0;
        if (answer.number() > before.inquiry()) return 1;
        return answer.first() > before.lastSequence() ? 2 * before.pages() : 0;
    }

    void served(Peer.Node member, long lastSequence, int pages) {
        served.put(member, new Served(current, lastSequence, pages));
    }
}
