package meridian.replica.storage;

import static java.util.Objects.requireNonNull;

import java.util.SortedMap;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.FeedHead;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.FeedSection;
import org.jspecify.annotations.Nullable;

/// The feeds of an [OpenBlock], for banks that have entries in it. The first reader's are listed alone, since in old
/// history no other comes. For a second, the block is split among all banks.
public final class OpenFeeds {
    private final byte[] record;
    private final BlockResults results;
    private boolean wasRead;
    private @Nullable SortedMap<Integer, FeedSection> sections;
    private @Nullable BlockFeeds hashed;

    OpenFeeds(byte[] record) {
        this.record = record;
        this.results = StoredBlock.resultsIn(record);
    }

    public FeedHead before(int bank) {
        return results.feeds().extended().get(results.feeds().positionOf(bank)).before();
    }

    public FeedSection sectionOf(int bank) {
        if (wasRead) return requireNonNull(sections().get(bank));
        wasRead = true;
        return BlockFeeds.section(StoredBlock.fieldsIn(record).batches(), results, bank);
    }

    public FeedPage.End endFor(int bank) {
        if (hashed == null) hashed = BlockFeeds.of(sections(), results);
        return hashed.endFor(bank);
    }

    private SortedMap<Integer, FeedSection> sections() {
        if (sections == null)
            sections = BlockFeeds.sections(StoredBlock.fieldsIn(record).batches(), results);
        return sections;
    }
}
