package meridian.client.hold;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.client.store.CutManifests;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.FeedEntry.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class HoldIndexTest {
    private static final int HOLDS = 3;

    @Test
    void aHeightCountsAsReadOnlyWithItsEntriesWhereverTheListOfFilesIsCut(@TempDir Path dir, @TempDir Path scratch)
            throws Exception {
        for (int height = 1; height <= HOLDS; height++) {
            try (var index = new HoldIndex(dir)) {
                Heights read = index.heightsRead(0);
                read.add(height, height);
                index.add(0, List.of(placed(height)), read);
            }
        }
        int found = 0;
        for (Path copy : CutManifests.of(dir, scratch)) {
            try (var index = new HoldIndex(copy)) {
                for (int height = 1; height <= HOLDS; height++) {
                    boolean isRead = index.heightsRead(0).highestMissing(height) < height;
                    assertEquals(isRead, index.find(0, 0, new UUID(0, height), HOLDS) != null, copy + ": " + height);
                    if (isRead) found++;
                }
            } catch (RocksDBException _) {
                // Noticed, so the index is begun anew.
            }
        }
        assertTrue(found >= HOLDS);
    }

    private static FeedEntry placed(long height) {
        var account = new AccountId(0, 1);
        return new FeedEntry(
                height,
                0,
                Event.HOLD_PLACED,
                false,
                new UUID(0, height),
                account,
                account,
                5,
                11,
                99,
                Reference.NONE,
                7);
    }
}
