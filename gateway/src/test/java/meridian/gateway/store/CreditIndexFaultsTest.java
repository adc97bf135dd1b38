package meridian.gateway.store;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.UnavailableException;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Message;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.FateStore.Position;
import meridian.protocol.operation.Reference;
import meridian.transport.Harms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The parties of offers are in the index of credits, and no feed can give them again.
class CreditIndexFaultsTest {
    private static final Position FAR = new Position(1_000_000, 0);
    private static final Agent AGENT = new Agent("TESTDEFF", "", "");
    private static final Gist.Party PARTY = new Gist.Party(AGENT, 7, List.of());
    private static final Gist GIST =
            new Gist("pacs.008", List.of("M"), new Message.References("I", "E", "T", ""), AGENT, PARTY, PARTY);

    private final Path dir;
    private final Path index;

    CreditIndexFaultsTest(@TempDir Path dir) {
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
        try (var store = new RocksFates(index)) {
            assertThrows(UnavailableException.class, store::position);
        }
        Files.move(away, file, REPLACE_EXISTING);

        try (var store = new RocksFates(index)) {
            assertEquals(FAR, store.position());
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
        try (var store = new RocksFates(index)) {
            assertEquals(Position.START, store.position());
        }
    }

    /// A folder opens like a file, and then fails each read. That looks like a bad sector for as long as it lasts.
    @ParameterizedTest
    @CsvSource({".sst,false", ".sst,true", ".log,false", ".log,true"})
    void aFileThatCannotBeReadForAWhileCostsNoParties(String kind, boolean restarts) throws IOException {
        Path killed = killedWith(10, 20);
        Path file = filesIn(killed, kind).getFirst();
        Path away = Files.move(file, dir.resolve("away"));
        Path target = Files.createDirectory(dir.resolve("target"));
        Files.createSymbolicLink(file, target);
        try (var store = new RocksFates(killed)) {
            assertThrows(UnavailableException.class, store::position);
        }
        try (var store = new RocksFates(killed)) {
            assertEquals(Position.START, store.position());
            Files.move(away, target, REPLACE_EXISTING);
            if (!restarts) assertEquals(20, countGists(store, 20));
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
        var holders = new ArrayList<>(filesIn(killed, ".sst"));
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

    @Test
    void anIndexThatOnlyThisReleaseHasWrittenNeedsNoCheck() {
        keep(0, 1);
        try (var store = new RocksFates(index)) {
            assertTrue(store.isChecked());
            store.rewind(new Position(7, 1));
        }
        try (var store = new RocksFates(index)) {
            assertTrue(store.isChecked());
        }
    }

    @Test
    void aScanInPartsShowsEachIdOnce() {
        try (var store = new RocksFates(index)) {
            for (int i = -20; i < 20; i++) {
                var id = new UUID(i, i);
                var fate = new Fate(1, id, offer(i), i + 20, Credits.ID_REUSED, null, 0, true, 1, 0, Reference.NONE);
                store.write(Map.of(id, List.of(fate)), List.of(new FateStore.Named(i, fate)), FAR);
                store.keepGist(offer(i), GIST);
            }
            var seen = new ArrayList<Integer>();
            UUID last = null;
            do {
                int before = seen.size();
                last = store.scan(
                        last, 3, fates -> seen.add((int) fates.getFirst().amount()));
                assertFalse(seen.size() > before + 3);
            } while (last != null);
            assertEquals(
                    IntStream.range(0, 40).boxed().toList(),
                    seen.stream().sorted().toList());
        }
    }

    private void keep(int from, int until) {
        try (var store = new RocksFates(index)) {
            store.write(Map.of(), List.of(), FAR);
            for (int i = from; i < until; i++) store.keepGist(offer(i), GIST);
        }
    }

    /// The index as a kill leaves it, with some gists in a table and the rest in the log.
    private Path killedWith(int inTable, int count) throws IOException {
        keep(0, inTable);
        Path killed = dir.resolve("killed").resolve(index.getFileName());
        try (var store = new RocksFates(index)) {
            for (int i = inTable; i < count; i++) store.keepGist(offer(i), GIST);
            Harms.copy(index, killed);
        }
        return killed;
    }

    /// One life may find the damage, and the next must work.
    private static int gistsIn(Path folder, int count) {
        try {
            return countGists(folder, count);
        } catch (UnavailableException _) {
            return countGists(folder, count);
        }
    }

    private static int countGists(Path folder, int count) {
        try (var store = new RocksFates(folder)) {
            return countGists(store, count);
        }
    }

    private static int countGists(FateStore store, int count) {
        return (int) IntStream.range(0, count)
                .filter(i -> store.gistOf(offer(i)).filter(GIST::equals).isPresent())
                .count();
    }

    private static List<Path> filesIn(Path folder, String kind) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().contains(kind))
                    .toList();
        }
    }

    private static Ticket.Ref offer(int number) {
        return Ticket.Ref.of(1, new UUID(0, number), Reference.NONE, 5, true);
    }
}
