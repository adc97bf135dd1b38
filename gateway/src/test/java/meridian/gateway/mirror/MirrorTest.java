package meridian.gateway.mirror;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.gateway.iso.SaltKeys;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.transport.loop.Crew;
import meridian.transport.loop.PoolLoop;
import meridian.transport.process.FolderStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Mirrors on real stores, joined by a line that loses and repeats letters.
class MirrorTest {
    private static final Table BY_TEXT = new Table("by-text");
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final Duration LONG = Duration.ofSeconds(60);

    @TempDir
    Path folder;

    private final List<Twin> running = new ArrayList<>();
    private final AtomicInteger letters = new AtomicInteger();
    private volatile long nowMs = 100 * DAY_MS;
    private boolean isBackupASecondDisk;

    @AfterEach
    void stop() {
        List.copyOf(running).forEach(Twin::stop);
    }

    @Test
    void twinsGetEachOthersRowsAtTheSamePlaces() {
        Twin one = new Twin("one", 1);
        Twin other = new Twin("other", 2).join(one);
        var large = new byte[Mirror.MAX_ROW_BYTES];
        new Random(1).nextBytes(large);

        List<Place> places =
                other.mirror.putAll(Shelf.QUEUE, nowMs, List.of(large, large)).join();
        for (int i = 0; i < 20_000; i++) one.mirror.put(Shelf.TEXTS, nowMs + i % 2 * DAY_MS, text(i));

        assertTrue(other.mirror.areOnTwoDisks(places, LONG).join());
        assertArrayEquals(large, one.mirror.read(places.getLast()));
        await(() -> other.texts().size() == 20_000);
        assertEquals(one.texts(), other.texts());
        assertArrayEquals(text(7), other.mirror.read(requireNonNull(one.texts().get("row 7"))));
    }

    @Test
    void aTwinOnTheSameDiskIsNoSecondDisk() {
        Twin one = new Twin("one", 1);
        Twin other = new Twin("other", 1).join(one);

        List<Place> places = one.put(0, 1);
        await(() -> other.texts().size() == 1);

        assertFalse(one.mirror.areOnTwoDisks(places, LONG).join());
    }

    @Test
    void aTwinWithANewOrAnOldDiskGetsEverythingBackBeforeItIsWhole() throws IOException {
        Twin one = new Twin("one", 1);
        Twin other = new Twin("other", 2).join(one);
        assertTrue(other.mirror.areOnTwoDisks(other.put(0, 10), LONG).join());
        other.tables.copyTo(other.tables.open(), folder.resolve("old"), _ -> true);
        assertTrue(other.mirror.areOnTwoDisks(other.put(10, 20), LONG).join());
        assertTrue(one.mirror.areOnTwoDisks(one.put(20, 30), LONG).join());
        other.stop();

        int rows = 30;
        for (String disk : List.of("old", "new")) {
            Twin back = new Twin(disk, 2).join(one);
            List<Place> later = back.put(rows, ++rows);
            await(back.mirror::isWhole);
            assertEquals(rows, back.texts().size());
            assertTrue(back.mirror.areOnTwoDisks(later, LONG).join());
            assertEquals(back.texts(), one.texts());
            back.stop();
        }
    }

    @Test
    void aChunkThatDamageHasTakenComesBackAndThoseBehindItAreKeptMeanwhile() {
        Twin one = new Twin("one", 1);
        Twin other = new Twin("other", 2).join(one);
        for (int i = 0; i < 3; i++)
            assertTrue(one.mirror.areOnTwoDisks(one.put(i, i + 1), LONG).join());
        other.stop();
        one.stop();
        try (var damaged = new TableFolder(folder.resolve("one"))) {
            var keys = new ArrayList<byte[]>();
            damaged.open().scan(Table.MIRROR, new byte[0], (key, _) -> keys.add(key));
            damaged.open().write(new TableChanges().delete(Table.MIRROR, keys.get(1)));
            Set.of(Table.MIRRORED, BY_TEXT).forEach(damaged.open()::drop);
        }

        Twin back = new Twin("one", 1);
        await(() -> back.texts().keySet().equals(Set.of("row 0", "row 2")));
        var _ = new Twin("other", 2).join(back);

        await(() -> back.texts().size() == 3);
    }

    @Test
    void aLoneGatewayUsesItsBackupStoreInFewSealedObjects() throws IOException {
        isBackupASecondDisk = true;
        Twin lone = new Twin("lone", 1);
        for (int i = 0; i < 20; i++)
            assertTrue(lone.mirror.areOnTwoDisks(lone.put(i, i + 1), LONG).join());
        lone.stop();

        Twin back = new Twin("new", 1);
        await(back.mirror::isWhole);

        assertEquals(20, back.texts().size());
        await(() -> objects().size() == 1);
        assertFalse(Files.readString(objects().getFirst(), ISO_8859_1).contains("row"));
    }

    @Test
    void rowsGoAfterTheirLastDayFromTheStoreAndTheBackupStore() {
        isBackupASecondDisk = true;
        Twin lone = new Twin("lone", 1);
        List<Place> early = lone.put(0, 1);
        assertTrue(lone.mirror.areOnTwoDisks(early, LONG).join());
        nowMs = 101 * DAY_MS;
        List<Place> late = lone.put(1, 2);
        lone.stop();

        Twin next = new Twin("lone", 1);
        await(next.mirror::isWhole);

        assertNull(next.mirror.read(early.getFirst()));
        assertArrayEquals(text(1), next.mirror.read(late.getFirst()));
        await(() -> objects().isEmpty());
    }

    @Test
    void aTwinThatIsDownIsMissedAlsoAfterARestartUntilItsRowsWouldHaveRunOut() {
        Twin one = new Twin("one", 1);
        assertTrue(one.mirror.catchUpWithTwins(LONG).join(), "it has never had a twin");
        one.stop();
        Twin first = new Twin("one", 1);
        first.mirror.rememberTwinsFor(2 * DAY_MS);
        Twin other = new Twin("other", 2).join(first);
        var _ = other.put(0, 1);
        await(() -> first.texts().size() == 1);
        other.mirror.put(Shelf.TEXTS, nowMs, text(1));
        assertTrue(first.mirror.catchUpWithTwins(LONG).join());
        assertEquals(2, first.texts().size());

        other.stop();
        assertFalse(first.mirror.catchUpWithTwins(LONG).join());
        first.stop();
        Twin back = new Twin("one", 1);
        assertFalse(back.mirror.catchUpWithTwins(LONG).join());

        nowMs = 103 * DAY_MS;
        await(() -> back.mirror.catchUpWithTwins(LONG).join());
    }

    @Test
    void aNewTwinFillsThePlaceOfOneThatHasGone() {
        Twin one = new Twin("one", 1);
        one.mirror.rememberTwinsFor(2 * DAY_MS);
        Twin other = new Twin("other", 2).join(one);
        var _ = other.put(0, 1);
        await(() -> one.texts().size() == 1);
        other.stop();

        var _ = new Twin("new", 3).join(one).put(1, 2);
        await(() -> one.texts().size() == 2);

        assertTrue(one.mirror.catchUpWithTwins(LONG).join());
    }

    @Test
    void aReplayFillsADroppedViewAgain() {
        Twin lone = new Twin("lone", 1);
        var _ = lone.put(0, 30_000);
        lone.tables.open().drop(BY_TEXT);

        lone.mirror.replay(Shelf.TEXTS).join();

        assertEquals(30_000, lone.texts().size());
    }

    private List<Path> objects() {
        try (Stream<Path> all = Files.walk(folder.resolve("backups/mirror"))) {
            return all.filter(Files::isRegularFile).toList();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static byte[] text(int number) {
        return ("row " + number).getBytes(UTF_8);
    }

    private static void await(BooleanSupplier state) {
        long startNanos = System.nanoTime();
        while (!state.getAsBoolean()) {
            assertTrue(System.nanoTime() - startNanos < LONG.toNanos(), "the state was not reached");
            LockSupport.parkNanos(20_000_000);
        }
    }

    private final class Twin {
        final PoolLoop loop = new PoolLoop(Crew.OF_PROCESS);
        final TableFolder tables;
        final Mirror mirror;
        volatile @Nullable Twin other;

        Twin(String name, long disk) {
            tables = new TableFolder(folder.resolve(name));
            var vault = new SealedVault(
                    FolderStore.madeOnDemand(folder.resolve("backups")),
                    "bank",
                    new SaltKeys(List.of(Hash.ZERO)),
                    () -> isBackupASecondDisk);
            mirror = new Mirror(new Mirror.Footing(
                    loop,
                    tables,
                    tables::mayExist,
                    5,
                    () -> disk,
                    vault,
                    () -> nowMs,
                    () -> ThreadLocalRandom.current().nextLong()));
            mirror.follow(
                    Shelf.TEXTS,
                    (rows, _, views) -> rows.forEach(
                            row -> views.put(BY_TEXT, row.bytes(), row.place().encoded())));
            mirror.start(() -> {});
            mirror.attach(_ -> {
                Twin called = other;
                if (called != null) called.mirror.met(called.lineTo(this));
            });
            loop.every(Duration.ofMillis(100), mirror::tick);
            running.add(this);
        }

        Twin join(Twin twin) {
            other = twin;
            twin.other = this;
            return this;
        }

        List<Place> put(int from, int to) {
            List<byte[]> rows =
                    IntStream.range(from, to).mapToObj(MirrorTest::text).toList();
            return mirror.putAll(Shelf.TEXTS, nowMs, rows).join();
        }

        Map<String, Place> texts() {
            var texts = new TreeMap<String, Place>();
            tables.open().scan(BY_TEXT, new byte[0], (key, place) -> {
                texts.put(new String(key, UTF_8), Reader.decode(place, Place::read));
                return true;
            });
            return texts;
        }

        void stop() {
            running.remove(this);
            loop.stop();
            tables.close();
        }

        private Consumer<byte[]> lineTo(Twin receiver) {
            return word -> {
                int number = letters.incrementAndGet();
                if (number % 11 != 0) receiver.mirror.heard(receiver.lineTo(this), word);
                if (number % 7 == 0)
                    loop.after(Duration.ofMillis(300), () -> receiver.mirror.heard(receiver.lineTo(this), word));
            };
        }
    }
}
