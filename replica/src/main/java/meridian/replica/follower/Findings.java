package meridian.replica.follower;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.protocol.message.Finding;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.FeedHead;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.FeedSection;
import meridian.replica.storage.OpenBlock;
import meridian.replica.storage.StoredBlock;

/// Builds answers from stored records. The records may have gaps between them, so each answer is checked for being
/// unbroken, and cut short where it is not.
final class Findings {
    /// @param height that of the commit which the finding's proof leads to
    record Found(long height, Finding finding) {}

    private Findings() {}

    static Optional<Found> chain(List<OpenBlock> blocks, int bank, long afterSequence) {
        var page = new ChainPage(afterSequence);
        for (OpenBlock block : blocks) {
            if (page.isFull()) break;
            page.add(block.batchesOf(bank));
        }
        return page.proved(height ->
                blocks.stream().filter(block -> block.height() == height).findFirst());
    }

    static Optional<Found> headerAt(List<OpenBlock> blocks) {
        return blocks.stream()
                .findFirst()
                .map(open -> StoredBlock.decode(open.record()).block().header())
                .map(header -> new Found(header.height(), new Finding.HeaderAt(header)));
    }

    /// @param state proves where the feed ends at `stateHeight`
    static Optional<Found> feed(List<OpenBlock> blocks, long fromHeight, BankProof state, long stateHeight) {
        int bank = state.bank();
        var sections = new ArrayList<FeedSection>();
        FeedHead start = null;
        OpenBlock last = null;
        int bytes = 0;
        for (OpenBlock block : blocks) {
            if (bytes >= Finding.Chain.PAGE_BYTES || sections.size() == FeedPage.MAX_SECTIONS) break;
            FeedHead before = block.feeds().before(bank);
            if (last == null ? before.height() >= fromHeight : before.height() != last.height()) break;
            if (start == null) start = before;
            sections.add(block.feeds().sectionOf(bank));
            bytes += sections.getLast().packed().size();
            last = block;
        }
        if (start == null || last == null) return Optional.empty();
        boolean reachesEnd = last.height() == state.state().feed().height();
        FeedPage.End end =
                reachesEnd ? new FeedPage.InState(state) : last.feeds().endFor(bank);
        var page = new Finding.Feed(new FeedPage(bank, start, sections, end));
        return Optional.of(new Found(reachesEnd ? stateHeight : last.height(), page));
    }
}
