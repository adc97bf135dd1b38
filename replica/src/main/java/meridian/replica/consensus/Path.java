package meridian.replica.consensus;

import java.util.List;
import meridian.protocol.wire.Bytes;
import meridian.replica.pool.Heads;

/// The blocks from just above the last executed one towards some target, as far as they are whole and valid.
///
/// @param complete whether they reach the target
record Path(Executed root, List<Link> links, boolean complete) {
    long height() {
        return root.height() + links.size();
    }

    long timeMillis() {
        return links.isEmpty() ? root.timeMillis() : links.getLast().header.timeMillis();
    }

    boolean carries(Bytes act) {
        return links.stream().anyMatch(link -> link.header.acts().contains(act));
    }

    /// The heads that execution will reach at the end of the path.
    Heads heads() {
        Heads heads = root.heads();
        for (Link link : links) {
            if (link.heads == null) link.heads = heads.after(link.whole(), root.keyInForce());
            heads = link.heads;
        }
        return heads;
    }
}
