package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.gateway.store.Samples.credit;
import static meridian.gateway.store.Samples.letter;
import static meridian.gateway.store.Samples.unpaid;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import meridian.client.store.RocksResources;
import meridian.client.table.TableFolder;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.store.Spool.Mark;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Writer;
import meridian.transport.process.FolderStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/// The files are written here as releases 4.0.0 and 5.0.0 wrote them.
class MigrationTest {
    private static final Mark MARK = new Mark(40, 3, 2);
    private static final Fate PAID = credit(1, 7, 30);
    private static final Fate OUSTED = unpaid(2, 8, 31, Fates.ID_REUSED);

    private final Path data;
    private final Path fifth;
    private final Path markFile;
    private final TableFolder store;
    private final FormerCredits former;

    MigrationTest(@TempDir Path data) {
        RocksResources.requireLibrary();
        this.data = data;
        fifth = data.resolve("credits.2-B");
        markFile = data.resolve("inbox-mark.1-B");
        store = new TableFolder(data.resolve("store.1-B"));
        former = new FormerCredits(data, "B", store, 1);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void allOfAnIndexMovesIntoTheStoreAndItsMarkStaysForGoingBack() throws Exception {
        writeFifth(70);
        Files.write(markFile, encoded(MARK));

        CreditRows rows = migrated();

        assertEquals(new Position(70, 2), Position.of(CreditRows.VIEW, rows.tables()));
        assertEquals(List.of(List.of(PAID), List.of(OUSTED)), rows.fatesOf(List.of(PAID.id(), OUSTED.id())));
        assertEquals(PAID.id(), rows.lastNamed(99, PAID.payer()));
        assertEquals(Samples.GIST, rows.gistOf(GistKey.of(PAID)));
        assertEquals(List.of(OUSTED.height()), rows.doubtedHeights());
        assertEquals(MARK, mark());
        assertFalse(former.mayExist());
        assertArrayEquals(encoded(MARK), Files.readAllBytes(markFile));
    }

    @Test
    void afterGoingBackTheStoreKeepsItsPositionAndTakesTheNewerMark() throws Exception {
        writeFifth(70);
        var _ = migrated();
        writeFifth(90);
        Files.write(markFile, encoded(MARK));

        assertEquals(
                new Position(70, 2), Position.of(CreditRows.VIEW, migrated().tables()));
        assertEquals(MARK, mark());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIndexThatIsDamagedOrAnotherBanksGivesOnlyItsParties(boolean isForeign) throws Exception {
        writeFifth(70);
        if (isForeign) put(fifth, "owner".getBytes(UTF_8), "credits.2-C".getBytes(UTF_8));
        else Files.writeString(fifth.resolve("CURRENT"), "damaged");

        CreditRows rows = migrated();

        assertEquals(Position.NONE, Position.of(CreditRows.VIEW, rows.tables()));
        assertEquals(Samples.GIST, rows.gistOf(GistKey.of(PAID)));
    }

    @Test
    void aDamagedMarkIsNeverBelieved() throws Exception {
        byte[] sound = encoded(MARK);
        for (int at = 0; at < sound.length; at += 5) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
                Files.createDirectory(fifth);
                Files.write(markFile, damaged);
                var _ = migrated();
                assertNull(mark());
            }
        }
    }

    @Test
    void aMarkThatCannotBeOpenedJustNowIsNotTakenForNone() throws Exception {
        writeFifth(70);
        Files.createSymbolicLink(markFile, markFile);

        assertThrows(IOException.class, () -> former.migrate(1));
        assertTrue(former.mayExist());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFourthReleasesIndexSaysWhatIsOwedUnlessItIsDamaged(boolean isDamaged) throws Exception {
        Path fourth = data.resolve("credits.1-B");
        put(fourth, new byte[] {0}, new Writer().u64(70).i64(2).toBytes());
        if (isDamaged) Files.writeString(fourth.resolve("CURRENT"), "damaged");

        var _ = migrated();

        assertEquals(isDamaged ? null : new Mark(70, 0, 2), mark());
        assertFalse(Files.exists(fourth));
    }

    @Test
    void aMessageThatHasRunOutIsTheOperatorsUntilItsFileIsGivenBack() throws IOException {
        Path folder = data.resolve("letters.1-B");
        var letters = new FormerLetters(
                folder,
                FolderStore.madeOnDemand(data.resolve("objects")),
                "letters",
                new SaltKeys(List.of(Hash.ZERO)),
                Samples::isSound);
        letters.setAside(letter(1), Samples.LETTER, kept(), 1);
        kept().end(letter(1), 1);
        Files.write(folder.resolve(FormerLetters.nameOf(letter(2))), Samples.LETTER);
        Files.createFile(folder.resolve(FormerLetters.nameOf(letter(3)) + ".ended"));

        assertTrue(letters.moveFilesInto(this::kept, 1));
        assertFalse(kept().putBack(letter(3), Samples.LETTER));
        assertEquals(List.of(letter(2)), kept().items());
        assertFalse(letters.moveFilesInto(this::kept, 1));

        Path file = folder.resolve(FormerLetters.nameOf(letter(1)));
        Files.move(Path.of(file + ".run-out"), file);
        assertTrue(letters.moveFilesInto(this::kept, 1));
        assertEquals(List.of(letter(1), letter(2)), kept().items());
    }

    @Test
    void aStopLeavesTheWaitingMessagesForGoingBackAndAPowerCutThenSpoilsNone() throws IOException {
        Path folder = data.resolve("letters.1-B");
        var letters = new FormerLetters(
                folder,
                FolderStore.madeOnDemand(data.resolve("objects")),
                "letters",
                new SaltKeys(List.of(Hash.ZERO)),
                Samples::isSound);
        kept().put(letter(1), Samples.LETTER);

        letters.leaveFiles(kept(), Duration.ofMinutes(1));
        Path file = folder.resolve("PAID-1-7-MRD00000000000000040000000000000001");
        assertArrayEquals(Samples.LETTER, Files.readAllBytes(file));

        Files.write(file, new byte[3]);
        assertTrue(letters.moveFilesInto(this::kept, 1));
        assertArrayEquals(Samples.LETTER, kept().letterOf(letter(1)));

        letters.leaveFiles(kept(), Duration.ofMinutes(1));
        kept().end(letter(1), 1);
        assertTrue(letters.moveFilesInto(this::kept, 1));
        assertEquals(List.of(), kept().items());
    }

    private CreditRows migrated() throws IOException {
        former.migrate(1);
        store.salvaged().join();
        return new CreditRows(store.open());
    }

    private KeptRows kept() {
        return new KeptRows(store.open(), 1);
    }

    private @Nullable Mark mark() {
        KeptRows.NumberedMark last = kept().mark();
        return last == null ? null : last.mark();
    }

    private void writeFifth(long position) throws RocksDBException {
        for (Fate fate : List.of(PAID, OUSTED))
            put(
                    fifth,
                    CreditCoding.keyOf(fate.id()),
                    new Writer().list(List.of(fate)).toBytes());
        Writer name = new Writer().i64(0).u8(1).i64(99);
        put(fifth, name.u32(PAID.payer()).u64(PAID.height()).u32(0).toBytes(), PAID.encoded());
        put(fifth, new byte[] {0}, new Writer().u64(position).i64(2).toBytes());
        put(fifth, Arrays.copyOf(PAID.ref().encoded(), 15), Samples.GIST.encoded());
    }

    private static void put(Path folder, byte[] key, byte[] value) throws RocksDBException {
        try (var index = RocksDB.open(folder.toString())) {
            index.put(key, value);
        }
    }

    private static byte[] encoded(Mark mark) {
        return new Writer().put(mark).put(Sha256.of("inbox-mark/1", mark)).toBytes();
    }
}
