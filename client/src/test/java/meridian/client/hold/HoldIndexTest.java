package meridian.client.hold;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.client.UnavailableException;
import meridian.client.store.CutManifests;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.FeedEntry.Event;
import meridian.transport.Harms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldIndexTest {
    private static final int HOLDS = 3;

    @Test
    void aHeightCountsAsReadOnlyWithItsEntriesWhereverTheListOfFilesIsCut(@TempDir Path dir, @TempDir Path scratch)
            throws Exception {
        for (int height = 1; height <= HOLDS; height++) add(dir, height, List.of(placed(height)));
        int found = 0;
        for (Path copy : CutManifests.of(dir, scratch)) {
            try (var store = new TableFolder(copy)) {
                var index = new HoldIndex(store.open());
                for (int height = 1; height <= HOLDS; height++) {
                    boolean isRead = index.heightsRead().highestMissing(height) < height;
                    assertEquals(isRead, index.find(0, new UUID(0, height), HOLDS) != null, copy + ": " + height);
                    if (isRead) found++;
                }
            } catch (UnavailableException _) {
                // Noticed, so the index is begun anew.
            }
        }
        assertTrue(found >= HOLDS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void noHarmToAnyFileHidesAHoldAtAHeightThatCountsAsRead(long seed, @TempDir Path dir) throws Exception {
        Path ours = dir.resolve("ours");
        for (int height = 1; height <= HOLDS; height++) {
            if (height == HOLDS) Harms.copy(ours, dir.resolve("older"));
            add(ours, height, List.of(placed(height)));
            add(dir.resolve("foreign"), height, List.of());
        }
        new Harms(seed, ours, List.of(dir.resolve("older"), dir.resolve("foreign")))
                .checkEach(dir.resolve("scratch"), harmed -> {
                    try (var store = new TableFolder(harmed)) {
                        var index = new HoldIndex(store.open());
                        for (int height = 1; height <= HOLDS; height++) {
                            boolean isRead = index.heightsRead().highestMissing(height) < height;
                            assertEquals(isRead, index.find(0, new UUID(0, height), HOLDS) != null);
                        }
                    } catch (UnavailableException _) {
                        // Noticed, so the index is begun anew.
                    }
                });
    }

    @Test
    void stretchesThatOverlapOrTouchBecomeOne() {
        var read = new Heights();
        read.add(3, 4);
        read.add(8, 9);
        read.add(12, 13);
        read.add(4, 7);

        assertEquals(
                List.of(2L, 11L, 10L), List.of(read.highestMissing(9), read.highestMissing(13), read.startOfGap(11)));
    }

    private static void add(Path folder, int height, List<FeedEntry> entries) {
        try (var store = new TableFolder(folder)) {
            var index = new HoldIndex(store.open());
            store.open().write(index.add(entries, height, height, new TableChanges()));
        }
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
