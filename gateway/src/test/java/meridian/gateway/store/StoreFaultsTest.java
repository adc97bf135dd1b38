package meridian.gateway.store;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.UnavailableException;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.iso.Gist;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool.Mark;
import meridian.protocol.operation.Reference;
import meridian.transport.Harms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// No feed can give the parties of offers, the messages or the mark again.
@Timeout(600)
class StoreFaultsTest {
    private static final Position FAR = new Position(1_000_000, 0);
    private static final Gist GIST = Samples.GIST;

    private final Path dir;
    private final Path index;

    StoreFaultsTest(@TempDir Path dir) {
        this.dir = dir;
        index = dir.resolve("credits");
    }

    /// A link to itself cannot be opened, as with too many open files. No byte is damaged.
    @ParameterizedTest
    @ValueSource(strings = {".sst", ".log", "MANIFEST", "CURRENT", "LOCK"})
    void aFileThatFailsForAWhileCostsNothing(String kind) throws IOException {
        keep(0, 10);
        Path file = filesIn(index, kind).getFirst();
        Path away = Files.move(file, dir.resolve("away"));
        Files.createSymbolicLink(file, file);
        try (var store = new TableFolder(index)) {
            assertThrows(UnavailableException.class, () -> positionIn(store));
        }
        Files.move(away, file, REPLACE_EXISTING);

        try (var store = new TableFolder(index)) {
            assertEquals(FAR, positionIn(store));
        }
        assertEquals(10, gistsIn(index, 10));
    }

    @Test
    void aFlippedBitCostsOnlyThePartiesInItsBlock() throws IOException {
        int count = 3000;
        keep(0, count);
        Path table = filesIn(index, ".sst").getFirst();
        byte[] bytes = Files.readAllBytes(table);
        bytes[bytes.length / 2] ^= 1;
        Files.write(table, bytes);

        int kept = gistsIn(index, count);
        assertTrue(kept > count - 100 && kept < count, kept + " are kept");
        try (var store = new TableFolder(index)) {
            assertEquals(Position.NONE, positionIn(store));
        }
    }

    /// A folder opens like a file, and then fails each read. That looks like a bad sector for as long as it lasts.
    @ParameterizedTest
    @CsvSource({".sst,false", ".sst,true", ".log,false", ".log,true"})
    void aFileThatCannotBeReadForAWhileCostsNoParties(String kind, boolean restarts) throws Exception {
        Path killed = killedWith(10, 20);
        Path file = filesIn(killed, kind).getFirst();
        Path away = Files.move(file, dir.resolve("away"));
        Path target = Files.createDirectory(dir.resolve("target"));
        Files.createSymbolicLink(file, target);
        try (var store = new TableFolder(killed)) {
            assertEquals(Position.NONE, positionIn(store));
            store.salvaged().join();
            Files.move(away, target, REPLACE_EXISTING);
            while (!restarts && countGists(store, 20) < 20) Thread.sleep(50);
        }

        assertEquals(20, gistsIn(killed, 20));
        assertFalse(Files.exists(killed.resolve("salvage")));
    }

    @Test
    void aZeroedSectorOfTheLogCostsOnlyThePartiesInItsBlock() throws IOException {
        int count = 5000;
        Path killed = killedWith(1, count);
        Path log = filesIn(killed, ".log").getFirst();
        byte[] bytes = Files.readAllBytes(log);
        Arrays.fill(bytes, 60 << 10, 64 << 10, (byte) 0);
        Files.write(log, bytes);

        int kept = gistsIn(killed, count);
        assertTrue(kept > count - 100 && kept < count, kept + " are kept");
    }

    /// The first ten are in a table, and the others only in the log of a process that was killed.
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void harmToOtherFilesCostsNoParties(long seed) throws IOException {
        Path killed = killedWith(10, 20);
        var holders = new ArrayList<>(List.of(filesIn(killed, ".sst").getFirst()));
        holders.addAll(filesIn(killed, ".log"));
        new Harms(seed, killed, List.of(index)).checkEach(dir.resolve("scratch"), harmed -> {
            int sound = 0;
            for (Path file : holders) {
                Path copy = harmed.resolve(file.getFileName());
                if (Files.exists(copy) && Files.mismatch(file, copy) < 0) sound += 10;
            }
            int kept = gistsIn(harmed, 20);
            assertTrue(kept >= sound, kept + " of " + sound + " are kept");
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void noHarmToAnyFileHidesACreditBelowThePosition(long seed) throws IOException {
        int heights = 3;
        for (int height = 1; height <= heights; height++) {
            if (height == heights) Harms.copy(index, dir.resolve("older"));
            write(index, height, List.of(Samples.credit(1, height, height)));
            write(dir.resolve("foreign"), height, List.of());
        }
        new Harms(seed, index, List.of(dir.resolve("older"), dir.resolve("foreign")))
                .checkEach(
                        dir.resolve("scratch"),
                        harmed -> onceItWorks(harmed, store -> {
                            var rows = new CreditRows(store.open());
                            for (int height = 1; height < positionIn(store).height(); height++) {
                                Fate credit = Samples.credit(1, height, height);
                                assertEquals(List.of(List.of(credit)), rows.fatesOf(List.of(credit.id())));
                            }
                            return 0;
                        }));
    }

    /// A message that has ended is still in a table, and its end only in the log.
    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST"})
    void theMessagesAndTheMarkOutliveTheStore(String kind) throws IOException {
        Path killed = dir.resolve("killed").resolve(index.getFileName());
        try (var store = new TableFolder(index)) {
            var rows = new KeptRows(store.open(), 1);
            for (int i = 0; i < 3; i++) {
                rows.put(Samples.letter(i), Samples.LETTER);
                rows.putMark(new Mark(70 + i, 0, 0), rows.mark(), 5);
                if (i == 1) rows.tables().save();
            }
            rows.end(Samples.letter(0), 9);
            Harms.copy(index, killed);
        }
        Files.writeString(filesIn(killed, kind).getFirst(), "damaged");

        try (var store = new TableFolder(killed)) {
            var rows = new KeptRows(store.open(), 1);
            assertEquals(List.of(Samples.letter(1), Samples.letter(2)), rows.items());
            assertEquals(new Mark(72, 0, 0), requireNonNull(rows.mark()).mark());
        }
    }

    /// The older list of files calls the newer log obsolete, since a store that is begun anew counts from 1 again.
    @Test
    void anOlderCopyOverAStoreThatWasBegunAnewCostsNoParties() throws IOException {
        for (int i = 0; i < 5; i++) keep(i, i + 1);
        Path killed = dir.resolve("killed").resolve(index.getFileName());
        Path anew = dir.resolve("anew").resolve(index.getFileName());
        try (var store = new TableFolder(anew)) {
            for (int i = 5; i < 10; i++) keepGist(store, i);
            Harms.copy(anew, killed);
        }

        assertEquals(10, gistsIn(Harms.copy(index, killed), 10));
    }

    @Test
    void itSaysWhenAMessageComesOutOfAFileThatCouldNotBeRead() throws IOException {
        Path killed = dir.resolve("killed").resolve(index.getFileName());
        try (var store = new TableFolder(index)) {
            new KeptRows(store.open(), 1).put(Samples.letter(1), Samples.LETTER);
            Harms.copy(index, killed);
        }
        Path log = filesIn(killed, ".log").getFirst();
        Path away = Files.move(log, dir.resolve("away"));
        Path target = Files.createDirectory(dir.resolve("target"));
        Files.createSymbolicLink(log, target);
        try (var store = new TableFolder(killed)) {
            var rows = new KeptRows(store.open(), 1);
            assertEquals(List.of(), rows.items());
            var told = new CompletableFuture<List<Spool.Item>>();
            store.onLateRows(() -> {
                if (!rows.items().isEmpty()) told.complete(rows.items());
            });
            Files.move(away, target, REPLACE_EXISTING);

            assertEquals(List.of(Samples.letter(1)), told.join());
        }
    }

    @Test
    void anotherBanksMessagesAndMarkCountForNothing() throws IOException {
        try (var store = new TableFolder(dir.resolve("foreign"))) {
            var rows = new KeptRows(store.open(), 2);
            rows.put(Samples.letter(1), Samples.LETTER);
            rows.putMark(new Mark(900, 0, 0), null, 5);
        }
        try (var store = new TableFolder(Harms.copy(dir.resolve("foreign"), index))) {
            var rows = new KeptRows(store.open(), 1);
            assertEquals(List.of(), rows.items());
            assertNull(rows.mark());
        }
    }

    /// Its reader would otherwise go on above what the next opening has.
    @Test
    void anOpeningThatHasFailedTakesNoMoreWrites() {
        try (var store = new TableFolder(index)) {
            Tables failed = store.open();
            store.condemn(failed, "as by a backup");
            var _ = store.open();
            assertThrows(
                    UnavailableException.class, () -> failed.write(FAR.addTo(new TableChanges(), CreditRows.VIEW)));
            assertEquals(Position.NONE, positionIn(store));
        }
    }

    private static void write(Path folder, int height, List<Fate> credits) {
        try (var store = new TableFolder(folder)) {
            var changes = new TableChanges();
            var _ = new CreditRows(store.open()).add(credits, changes);
            store.open().write(new Position(height + 1, 0).addTo(changes, CreditRows.VIEW));
        }
    }

    private static Position positionIn(TableFolder store) {
        return Position.of(CreditRows.VIEW, store.open());
    }

    private static void keepGist(TableFolder store, int number) {
        new CreditRows(store.open()).keepGists(Map.of(offer(number), GIST));
    }

    private void keep(int from, int until) {
        try (var store = new TableFolder(index)) {
            store.open().write(FAR.addTo(new TableChanges(), CreditRows.VIEW));
            for (int i = from; i < until; i++) keepGist(store, i);
        }
    }

    /// The index as a kill leaves it, with some gists in a table and the rest in the log.
    private Path killedWith(int inTable, int count) throws IOException {
        keep(0, inTable);
        Path killed = dir.resolve("killed").resolve(index.getFileName());
        try (var store = new TableFolder(index)) {
            for (int i = inTable; i < count; i++) keepGist(store, i);
            Harms.copy(index, killed);
        }
        return killed;
    }

    private static int gistsIn(Path folder, int count) {
        return onceItWorks(folder, store -> countGists(store, count));
    }

    /// One opening may find the damage, and the next must work.
    private static int onceItWorks(Path folder, ToIntFunction<TableFolder> use) {
        try (var store = new TableFolder(folder)) {
            try {
                return use.applyAsInt(store);
            } catch (UnavailableException _) {
                return use.applyAsInt(store);
            }
        }
    }

    private static int countGists(TableFolder store, int count) {
        var rows = new CreditRows(store.open());
        store.salvaged().join();
        return (int) IntStream.range(0, count)
                .filter(i -> GIST.equals(rows.gistOf(offer(i))))
                .count();
    }

    /// The largest comes first, which of tables is that of the parties.
    private static List<Path> filesIn(Path folder, String kind) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().contains(kind))
                    .sorted(Comparator.comparingLong(file -> -file.toFile().length()))
                    .toList();
        }
    }

    private static GistKey offer(int number) {
        return new GistKey(number, Ticket.Ref.of(1, new UUID(0, number), Reference.NONE, 5, true));
    }
}
