package meridian.replica.follower;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.protocol.chain.Batch;
import meridian.protocol.message.Finding;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.FeedHead;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.FeedResults;
import meridian.protocol.proof.FeedSection;
import meridian.protocol.proof.ProvenBlock;
import meridian.protocol.proof.ResultProof;
import meridian.replica.storage.StoredBlock;

/// Builds answers from stored records. The records may have gaps between them, so each answer is checked for being
/// unbroken, and cut short where it is not.
final class Findings {
    /// @param height that of the commit which the finding's proof leads to
    record Found(long height, Finding finding) {}

    private Findings() {}

    /// Only the last link needs a proof, so only its block is decoded in full.
    static Optional<Found> chain(List<byte[]> records, int bank, long afterSequence) {
        var links = new ArrayList<Finding.Chain.Link>();
        byte[] lastRecord = null;
        int lastPosition = 0;
        int bytes = 0;
        for (byte[] record : records) {
            if (bytes >= Finding.Chain.PAGE_BYTES) break;
            StoredBlock.Part part = StoredBlock.partOf(record, bank);
            for (var entry : part.batches().entrySet()) {
                Finding.Chain.Link link = link(entry.getValue(), entry.getKey(), part.results());
                long sequence = link.result().sequence();
                boolean isNext = links.isEmpty()
                        ? sequence > afterSequence
                        : sequence == links.getLast().result().sequence() + 1;
                if (!link.result().isApplied() || !isNext || links.size() == Finding.Chain.MAX_LINKS) continue;
                links.add(link);
                bytes += link.batch().sizeBytes();
                lastRecord = record;
                lastPosition = entry.getKey();
            }
        }
        if (lastRecord == null) return Optional.empty();
        ResultProof last = proven(lastRecord).batchProof(lastPosition).proof();
        return Optional.of(new Found(last.result().height(), new Finding.Chain(links, last)));
    }

    private static Finding.Chain.Link link(Batch batch, int position, BlockResults results) {
        int firstIndex = results.batches().subList(0, position).stream()
                .mapToInt(earlier -> earlier.outcomes().size())
                .sum();
        BlockResults.OfBatch stored = results.batches().get(position);
        return new Finding.Chain.Link(batch, stored.resultOf(batch, results.height(), firstIndex), stored.outcomes());
    }

    static Optional<Found> batchAt(List<byte[]> records, int index) {
        if (records.isEmpty()) return Optional.empty();
        ProvenBlock block = proven(records.getFirst());
        for (int i = 0; i < block.batchResults().size(); i++) {
            int within = index - block.batchResults().get(i).firstIndex();
            if (within >= 0 && within < block.outcomes(i).size()) {
                var finding = new Finding.BatchAt(block.block().batches().get(i), block.batchProof(i));
                return Optional.of(new Found(block.block().height(), finding));
            }
        }
        return Optional.empty();
    }

    /// @param state proves where the feed ends at `stateHeight`
    static Optional<Found> feed(List<byte[]> records, long fromHeight, BankProof state, long stateHeight) {
        int bank = state.bank();
        var sections = new ArrayList<FeedSection>();
        FeedHead start = null;
        StoredBlock.Unhashed last = null;
        int bytes = 0;
        for (byte[] record : records) {
            if (bytes >= Finding.Chain.PAGE_BYTES || sections.size() == FeedPage.MAX_SECTIONS) break;
            StoredBlock.Unhashed block = StoredBlock.unhashed(record);
            FeedResults feeds = block.results().feeds();
            FeedHead before = feeds.extended().get(feeds.positionOf(bank)).before();
            if (last == null ? before.height() >= fromHeight : before.height() != last.height()) break;
            if (start == null) start = before;
            sections.add(BlockFeeds.section(block.batches(), block.results(), bank));
            bytes += sections.getLast().packed().size();
            last = block;
        }
        if (start == null || last == null) return Optional.empty();
        boolean reachesEnd = last.height() == state.state().feed().height();
        FeedPage.End end = reachesEnd
                ? new FeedPage.InState(state)
                : BlockFeeds.of(last.batches(), last.results()).endFor(bank);
        var page = new Finding.Feed(new FeedPage(bank, start, sections, end));
        return Optional.of(new Found(reachesEnd ? stateHeight : last.height(), page));
    }

    private static ProvenBlock proven(byte[] record) {
        StoredBlock stored = StoredBlock.decode(record);
        return ProvenBlock.of(stored.block(), stored.results());
    }
}
