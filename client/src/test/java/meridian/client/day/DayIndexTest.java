package meridian.client.day;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.client.Feed;
import meridian.client.UnavailableException;
import meridian.client.store.CutManifests;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.FeedEntry.Event;
import meridian.transport.Harms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DayIndexTest {
    private static final AccountId ALICE = new AccountId(0, 1);
    private static final AccountId BOB = new AccountId(0, 256);
    private static final AccountId ABROAD = new AccountId(4, 1);

    @Test
    void aDayHoldsExactlyItsEntriesAndTheirSumsAcrossARestart(@TempDir Path dir) throws Exception {
        var first = credit(5, ALICE, Long.MAX_VALUE);
        var second = credit(300, ALICE, Long.MAX_VALUE);
        try (var store = new TableFolder(dir)) {
            var index = new DayIndex(store.open());
            index.begin(7, 3);
            add(store, index, page(9, first, entry(6, Event.HOLD_PLACED, ALICE, 9), credit(7, BOB, 2)));
        }
        try (var store = new TableFolder(dir)) {
            var index = new DayIndex(store.open());
            assertEquals(10, index.nextHeight());
            assertFalse(index.hasEntriesOf(7));
            add(store, index, page(400, second, end(300, 7), credit(301, ALICE, 5)));

            NetPositions positions = requireNonNull(index.closed(7)).positions(400);
            assertEquals(new Day(7, 3, 300, 400), positions.day());
            assertEquals(Map.of(4, new NetPositions.Flow(BigInteger.ZERO, BigInteger.TWO.pow(64))), positions.pairs());
            assertEquals(List.of(first, second), entries(index, ALICE, 7));
            assertNull(index.closed(8));
        }
    }

    @Test
    void entriesGoAfterAFewDaysAndTotalsStay(@TempDir Path dir) throws Exception {
        try (var store = new TableFolder(dir)) {
            var index = new DayIndex(store.open());
            index.begin(1, 1);
            for (int day = 1; day <= DayIndex.KEPT_DAYS + 1; day++)
                add(store, index, page(day, credit(day, ALICE, day), end(day, day)));

            assertFalse(index.hasEntriesOf(1));
            assertTrue(index.hasEntriesOf(2));
            index.begin(9, 100);
            assertFalse(index.hasEntriesOf(2));
            assertEquals(
                    BigInteger.ONE,
                    requireNonNull(index.closed(1)).positions(0).total().net());
        }
    }

    /// A copy of the files of an open index is what a killed process leaves.
    @Test
    void aCrashLosesEntriesAndTotalsTogether(@TempDir Path dir, @TempDir Path scratch) throws Exception {
        Path crashed = Files.createDirectory(scratch.resolve(dir.getFileName()));
        var saved = credit(1, ALICE, 1);
        var lost = credit(2, ALICE, 2);
        try (var store = new TableFolder(dir)) {
            var index = new DayIndex(store.open());
            index.begin(2, 1);
            add(store, index, page(1, saved));
            index.keep(new Totals(1, 1));
            add(store, index, page(2, lost));
            try (var files = Files.list(dir)) {
                for (Path file : files.toList()) Files.copy(file, crashed.resolve(file.getFileName()));
            }
        }
        try (var store = new TableFolder(crashed)) {
            var index = new DayIndex(store.open());
            assertEquals(2, index.nextHeight());
            assertEquals(List.of(saved), entries(index, ALICE, 2));
            add(store, index, page(2, lost, end(2, 2)));
            assertEquals(
                    BigInteger.valueOf(3),
                    requireNonNull(index.closed(2)).positions(0).total().net());
        }
    }

    @Test
    void theTotalsCoverOnlyEntriesThatAreThereWhereverTheListOfFilesIsCut(@TempDir Path dir, @TempDir Path scratch)
            throws Exception {
        for (int height = 1; height <= 3; height++) {
            try (var store = new TableFolder(dir)) {
                var index = new DayIndex(store.open());
                if (height == 1) index.begin(1, 1);
                if (height == 2) add(store, index, page(height, credit(height, ALICE, 1), end(height, 1)));
                else add(store, index, page(height, credit(height, ALICE, 1)));
            }
        }
        long furthest = 0;
        for (Path copy : CutManifests.of(dir, scratch)) {
            try (var store = new TableFolder(copy)) {
                var index = new DayIndex(store.open());
                if (index.openDay() == 0) continue;
                int kept = entries(index, ALICE, 1).size()
                        + entries(index, ALICE, 2).size();
                assertEquals(index.nextHeight() - 1, kept, copy.toString());
                furthest = Math.max(furthest, kept);
            } catch (UnavailableException _) {
                // Noticed, so the index is begun anew.
            }
        }
        assertEquals(3, furthest);
    }

    /// The last page closes more days than are kept, as after a long stop.
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void noHarmToAnyFileChangesADaysEntriesOrTotals(long seed, @TempDir Path dir) throws Exception {
        Path ours = dir.resolve("ours");
        for (Path folder : List.of(ours, dir.resolve("foreign"))) {
            try (var store = new TableFolder(folder)) {
                var index = new DayIndex(store.open());
                index.begin(1, 1);
                add(store, index, page(1, credit(1, ALICE, folder.equals(ours) ? 1 : 9)));
                index.keep(new Totals(99, 1));
                if (folder.equals(ours)) Harms.copy(ours, dir.resolve("older"));
                add(store, index, page(5, end(2, 1), end(3, 2), end(4, 3), end(5, 4)));
            }
        }
        new Harms(seed, ours, List.of(dir.resolve("older"), dir.resolve("foreign")))
                .checkEach(dir.resolve("scratch"), harmed -> {
                    try (var store = new TableFolder(harmed)) {
                        var index = new DayIndex(store.open());
                        if (index.openDay() == 0) return;
                        if (index.openDay() == 1) add(store, index, page(2, end(2, 1)));
                        if (index.hasEntriesOf(1)) assertEquals(List.of(credit(1, ALICE, 1)), entries(index, ALICE, 1));
                        assertEquals(
                                BigInteger.ONE,
                                requireNonNull(index.closed(1))
                                        .positions(0)
                                        .total()
                                        .net());
                    } catch (UnavailableException _) {
                        // Noticed, so the index is begun anew.
                    }
                });
    }

    private static void add(TableFolder store, DayIndex index, Feed page) {
        var changes = new TableChanges();
        index.add(page.entries(), page.throughHeight(), changes);
        store.open().write(changes);
        if (index.wrote()) index.dropOldDays();
    }

    private static List<FeedEntry> entries(DayIndex index, AccountId account, long day) throws Exception {
        var entries = new ArrayList<FeedEntry>();
        assertNull(index.find(account, day, day, entry -> !entries.add(entry)));
        return entries;
    }

    private static Feed page(long throughHeight, FeedEntry... entries) {
        return new Feed(List.of(entries), throughHeight, throughHeight);
    }

    private static FeedEntry credit(long height, AccountId account, long amount) {
        return entry(height, Event.TRANSFER, account, amount);
    }

    private static FeedEntry end(long height, long day) {
        return entry(height, Event.DAY_CLOSED, ALICE, day);
    }

    private static FeedEntry entry(long height, Event event, AccountId account, long amount) {
        var id = new UUID(-1, height);
        return new FeedEntry(
                height,
                0,
                event,
                true,
                id,
                account,
                ABROAD,
                amount,
                11,
                Operation.NO_DEADLINE,
                new Reference("beef"),
                height % 2 * 1_800_000_000_000L);
    }
}
