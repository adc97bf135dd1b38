package meridian.gateway.store;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static meridian.gateway.store.StoreHarms.filesUnder;
import static meridian.gateway.store.StoreWorkload.attempt;
import static meridian.gateway.store.StoreWorkload.prepare;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import meridian.client.UnavailableException;
import meridian.client.table.Table;
import meridian.client.table.TableFolder;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.store.Spool.Mark;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.Harms;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Damages a real store and its backups at random, while it pays, merges, trims, backs up and restores, and holds it to
/// a
/// [StoreModel]. A seed fixes the dice, but not the timing of RocksDB's threads, so a failure tells its whole story.
@Isolated
@EnabledOnOs(OS.LINUX)
@Timeout(900)
class DamagedStoreTest {
    private static final int FLIPS_OF_A_TABLE = 40;
    private static final int ROUNDS = 8;
    private static final int ROUNDS_OF_TRIMS = 3;
    private static final int BLOCKS_OF_A_TRIM = 7;

    /// Each try may find one more damaged file.
    private static final int MOST_TRIES = 4;

    private static final String ANY = "(?!LOG|OPTIONS).*";
    private static final String TABLE = ".*\\.sst";
    private static final String LOG = ".*\\.log";

    private final Path dir;
    private final Path data;
    private final Path store;
    private final Path objects;
    private final Random random = new Random();
    private final StoreHarms harms = new StoreHarms(random);
    private final StoreModel model = new StoreModel();
    private final StoreWorkload work = new StoreWorkload(model, random);
    private final List<String> story = new ArrayList<>();
    /// The data folder as each stop left it.
    private final List<Path> images = new ArrayList<>();

    private int blocksPaid;
    private FailingObjects link;
    private StoreOfAProcess process;

    DamagedStoreTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        data = dir.resolve("data");
        store = data.resolve(StoreOfAProcess.FOLDER);
        objects = Files.createDirectory(dir.resolve("objects"));
        link = new FailingObjects(FolderStore.in(objects));
        process = new StoreOfAProcess(data, 1, link, Hash.ZERO, 1);
    }

    static LongStream seeds() {
        long first = Long.getLong("store.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("store.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingIsLostWhileItHasACopy(long seed) throws Exception {
        random.setSeed(seed * 0x9E3779B97F4A7C15L);
        try {
            leaveATwinsBackups();
            for (int round = 0; round < ROUNDS; round++) {
                use(1 + random.nextInt(6));
                strike();
                if (random.nextInt(3) == 0) {
                    story.add("the backup store fails");
                    link.failAfter(random.nextInt(12));
                    attempt(() -> prepare(process));
                    use(random.nextInt(3));
                }
                if (random.nextInt(4) > 0 || round == ROUNDS - 1) comeBack();
            }
            flipACredit();
            for (int round = 0; round < ROUNDS_OF_TRIMS; round++) harmATrim();
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e + " after " + story, e);
        } finally {
            process.stop();
        }
    }

    /// Chance seldom hits a block that only a look-up reads, so this flips a bit every few bytes of every table.
    @Test
    void noFlippedBitMakesARowAbsent() throws IOException {
        CreditRows written = process.credits();
        for (long height = 1; height <= StoreModel.HORIZON; height++) StoreWorkload.write(written, height);
        written.tables().save();
        process.stop();
        var failedALookUp = new TreeSet<String>();
        for (Path table : filesUnder(store, TABLE)) {
            byte[] sound = Files.readAllBytes(table);
            for (int at = 0; at < sound.length; at += Math.ceilDiv(sound.length, FLIPS_OF_A_TABLE)) {
                Path copy = Harms.copy(
                        store, Files.createTempDirectory(dir, "flipped").resolve(StoreOfAProcess.FOLDER));
                byte[] flipped = sound.clone();
                flipped[at] ^= (byte) (1 << at % Byte.SIZE);
                Files.write(copy.resolve(table.getFileName()), flipped);
                if (failsALookUp(copy)) failedALookUp.add(StoreModel.keysIn(List.of(table)));
                DurableFiles.deleteTree(copy);
            }
        }
        assertTrue(failedALookUp.containsAll(Set.of("credits", "names", "unpaid")), "only " + failedALookUp);
    }

    /// Otherwise it has every row, or the opening has seen the damage and left no position.
    private static boolean failsALookUp(Path folder) {
        StoreHarms.emptyTheCache();
        try (var copy = new TableFolder(folder)) {
            Tables tables = copy.open();
            long next = Position.of(CreditRows.VIEW, tables).height();
            if (next == 0 && !tables.all().contains(Table.CREDITS)) return false;
            assertEquals(StoreModel.HORIZON + 1, next);
            for (long height = 1; height < next; height++) StoreModel.checkHeight(new CreditRows(tables), height);
            return false;
        } catch (UnavailableException _) {
            return true;
        }
    }

    private void leaveATwinsBackups() throws Exception {
        var twin = new StoreOfAProcess(dir.resolve("twin"), 2, link, Hash.ZERO, 1);
        new StoreWorkload(new StoreModel(), random).pay(twin, true);
        twin.rows().items().forEach(twin.rows()::discard);
        twin.rows().put(Samples.letter(Side.FROM, 1), Samples.LETTER);
        twin.rows().putMark(new Mark(1_000_000, 0, 0), null, Long.MAX_VALUE / 2);
        twin.kept.backUpNow(() -> true).join();
        twin.kept.restore().join();
        twin.tables.backUp();
        twin.stop();
    }

    private void use(int blocks) {
        story.add(blocks + " blocks");
        for (int i = 0; i < blocks; i++) {
            if (!attempt(() -> work.pay(process, true))) attempt(() -> prepare(process));
            if (random.nextInt(3) == 0) attempt(() -> work.backUp(process));
            if (++blocksPaid % BLOCKS_OF_A_TRIM == 0) attempt(() -> work.trim(process));
        }
    }

    private void strike() throws IOException {
        switch (random.nextInt(12)) {
            case 0 -> cutPower();
            case 1, 2 -> fillDisk();
            case 3 -> flipWhileItRuns();
            default -> {
                stopSomehow();
                for (int harmed = random.nextInt(3); harmed >= 0; harmed--) harmSomething();
                start();
                if (random.nextInt(4) == 0) failAFileForAWhile();
                if (random.nextInt(4) == 0) fillDisk();
                if (random.nextInt(3) > 0) return;
                killDuring("its start", () -> prepare(process));
                start();
            }
        }
    }

    private void stopSomehow() throws IOException {
        switch (random.nextInt(5)) {
            case 0 -> killDuring("a backup of its tables", process.tables::backUp);
            case 1 ->
                killDuring(
                        "a backup of its messages",
                        () -> process.kept.backUpNow(() -> true).join());
            case 2 ->
                killDuring("a flush and its merges", () -> process.store.open().save());
            case 3 -> killDuring("a pause", () -> {});
            default -> {
                story.add("it is stopped");
                process.stop();
                kill(CompletableFuture.allOf());
            }
        }
    }

    private void killDuring(String what, BackupRound.Step step) throws IOException {
        story.add("it is killed during " + what);
        link.failAfter(random.nextInt(40));
        var running = CompletableFuture.runAsync(() -> attempt(step));
        running.copy()
                .completeOnTimeout(null, random.nextInt(20_000), TimeUnit.MICROSECONDS)
                .join();
        kill(running);
    }

    /// Leaves the files as they are at one moment.
    private void kill(CompletableFuture<?> running) throws IOException {
        link.failAfter(0);
        Path image = Harms.copy(data, Files.createDirectory(dir.resolve("image-" + images.size())));
        images.add(image);
        running.join();
        process.kept.restore().join();
        process.stop();
        process.store.salvaged().join();
        DurableFiles.deleteTree(data);
        Harms.copy(image, data);
    }

    private void start() throws IOException {
        StoreHarms.emptyTheCache();
        link = new FailingObjects(FolderStore.in(objects));
        process = new StoreOfAProcess(data, 1, link, Hash.ZERO, 1);
    }

    /// RocksDB syncs its tables and its list of them before it counts on them, so only the log can lose its end.
    private void cutPower() throws IOException {
        comeBack();
        story.add("the power fails");
        var synced = new HashMap<Path, Integer>();
        for (Path log : filesUnder(Harms.copy(store, dir.resolve("synced-" + images.size())), LOG))
            synced.put(store.resolve(log.getFileName()), (int) Files.size(log));
        work.pay(process, false);
        kill(CompletableFuture.allOf());
        for (Path log : filesUnder(store, LOG)) {
            byte[] bytes = Files.readAllBytes(log);
            int end = random.nextInt(synced.getOrDefault(log, 0), bytes.length + 1);
            byte[] torn = Arrays.copyOf(bytes, end);
            Files.write(log, random.nextBoolean() ? torn : Arrays.copyOf(torn, bytes.length));
        }
        start();
    }

    private void fillDisk() throws IOException {
        int roomBytes = random.nextInt(1 << random.nextInt(17));
        story.add("the disk has room for " + roomBytes);
        try (var _ = new FullDisk(dir, roomBytes)) {
            attempt(() -> prepare(process));
            use(1 + random.nextInt(4));
        }
    }

    private void flipWhileItRuns() throws IOException {
        comeBack();
        process.store.open().save();
        Path copy = Harms.copy(store, dir.resolve("running-" + images.size()));
        Path file = harms.anyOfAnyKind(filesUnder(copy, TABLE + "|MANIFEST.*"));
        // One that a merge is still writing does not say what it will have.
        if (file.toString().matches(TABLE) && StoreModel.keysIn(List.of(file)).isEmpty()) return;
        model.lose(List.of(), List.of(file), false);
        attempt(() -> story.add("while it runs, " + harms.flip(store.resolve(copy.relativize(file)))));
        use(random.nextInt(8));
        stopSomehow();
        start();
    }

    /// Other harm seldom strikes a block of credits, and leaves it for a look-up to find.
    private void flipACredit() throws IOException {
        process.stop();
        List<Path> credits = filesUnder(store, TABLE).stream()
                .filter(table -> StoreModel.keysIn(List.of(table)).equals("credits"))
                .toList();
        story.add("it is stopped, and of the credits " + harms.flip(harms.anyOf(credits)));
        start();
        comeBack();
    }

    /// There is a whole volume to drop.
    private void harmATrim() throws IOException {
        for (int i = 0; i < StoreModel.HORIZON; i++) {
            if (!attempt(() -> work.pay(process, true))) attempt(() -> prepare(process));
        }
        if (random.nextInt(3) == 0) {
            int roomBytes = random.nextInt(1 << random.nextInt(17));
            story.add("during a trim the disk has room for " + roomBytes);
            try (var _ = new FullDisk(dir, roomBytes)) {
                attempt(() -> work.trim(process));
            }
        } else {
            killDuring("a trim", () -> work.trim(process));
            for (int harmed = random.nextInt(3); harmed > 0; harmed--) harmSomething();
            start();
        }
        comeBack();
    }

    /// A link to itself cannot be opened, as with too many open files.
    private void failAFileForAWhile() throws IOException {
        List<Path> files = filesUnder(store, ANY);
        if (files.isEmpty()) return;
        Path file = harms.anyOfAnyKind(files);
        story.add(file.getFileName() + " cannot be opened for a while");
        Path away = Files.move(file, dir.resolve("away"), REPLACE_EXISTING);
        Files.createSymbolicLink(file, away.resolveSibling("gate"));
        Files.createSymbolicLink(away.resolveSibling("gate"), away.resolveSibling("gate"));
        attempt(() -> prepare(process));
        use(random.nextInt(2));
        Files.move(away, away.resolveSibling("gate"), REPLACE_EXISTING);
        // Wherever the link now is, it leads to the file. The next kill turns it into one.
        attempt(() -> prepare(process));
        killDuring("a pause", () -> {});
        Files.delete(away.resolveSibling("gate"));
        start();
    }

    private void harmSomething() throws IOException {
        int choice = random.nextInt(10);
        if (choice < 2) {
            harmABackup();
            return;
        }
        Path before = Harms.copy(data, Files.createTempDirectory(dir, "before"));
        Path older = harms.anyOf(images);
        if (choice < 4) {
            story.add("the data folder is lost");
            DurableFiles.deleteTree(data);
            Files.createDirectory(data);
        }
        if (choice == 3 || choice == 4) {
            story.add(older.getFileName() + " is copied in");
            Harms.copy(older, data);
        }
        List<Path> files = filesUnder(store, ANY);
        if (choice > 4 && !files.isEmpty()) story.add(harms.harm(harms.anyOfAnyKind(files), filesUnder(older, ANY)));

        Path was = before.resolve(StoreOfAProcess.FOLDER);
        model.lose(
                filesUnder(was, TABLE), changed(was, TABLE), !changed(was, LOG).isEmpty());
        DurableFiles.deleteTree(before);
    }

    private List<Path> changed(Path was, String pattern) throws IOException {
        var changed = new ArrayList<Path>();
        for (Path file : filesUnder(was, pattern)) {
            if (!StoreHarms.hasBytes(store.resolve(was.relativize(file)), Files.readAllBytes(file))) changed.add(file);
        }
        return changed;
    }

    private void harmABackup() throws IOException {
        String series = random.nextBoolean() ? "kept" : "tables";
        List<Path> all = filesUnder(objects.resolve(series), ".*");
        if (all.isEmpty()) return;
        Path object = harms.anyOf(all);
        story.add("in the backups of " + series + ", " + harms.harm(object, all));
        work.spoil(series, object);
    }

    private void comeBack() {
        story.add("all is checked");
        link.failAfter(Long.MAX_VALUE);
        for (int tries = 1; ; tries++) {
            try {
                prepare(process);
                model.checkCredits(process.credits());
                CreditRows credits = work.catchUp(process);
                process.tables.takeInStrays();
                if (!process.kept.restore().join())
                    throw new IOException(process.kept.round().problem());
                model.checkTheRest(new KeptRows(credits.tables(), 1), credits);
                return;
            } catch (UnavailableException | IOException | ObjectStoreException e) {
                story.add(e.toString());
                if (tries == MOST_TRIES) throw new AssertionError("it does not come back", e);
            }
        }
    }
}
