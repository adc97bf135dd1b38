package meridian.replica.follower;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.proof.BatchResult;
import meridian.replica.follower.Findings.Found;
import meridian.replica.storage.OpenBlock;

/// Gathers a bank's consecutive applied batches for one answer.
final class ChainPage {
    private final long afterSequence;
    private final List<Link> links = new ArrayList<>();
    private int bytes;

    ChainPage(long afterSequence) {
        this.afterSequence = afterSequence;
    }

    /// Takes those of the bank's next stored batches that continue the page.
    void add(List<Link> stored) {
        for (Link link : stored) {
            long sequence = link.result().sequence();
            boolean isNext = links.isEmpty()
                    ? sequence > afterSequence
                    : sequence == links.getLast().result().sequence() + 1;
            if (!link.result().isApplied() || !isNext || isFull()) continue;
            links.add(link);
            bytes += link.batch().sizeBytes();
        }
    }

    boolean isEmpty() {
        return links.isEmpty();
    }

    boolean isFull() {
        return bytes >= Finding.Chain.PAGE_BYTES || links.size() == Finding.Chain.MAX_LINKS;
    }

    /// Only the last link needs a proof, so only its block is decoded in full.
    Optional<Found> proved(LongFunction<Optional<OpenBlock>> blockAt) {
        if (links.isEmpty()) return Optional.empty();
        BatchResult last = links.getLast().result();
        return blockAt.apply(last.height())
                .map(block -> new Found(last.height(), new Finding.Chain(links, block.proofOf(last))));
    }
}
