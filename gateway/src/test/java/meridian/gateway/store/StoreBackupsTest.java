package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static meridian.gateway.store.Samples.credit;
import static meridian.gateway.store.Samples.letter;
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
import java.util.stream.Stream;
import meridian.client.table.TableChanges;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Mark;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.transport.Harms;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class StoreBackupsTest {
    private static final int WRITER = 1;
    private static final int SPARE = 2;
    private static final Mark MARK = new Mark(70, 3, 0);

    private final Path dir;
    private final Path objects;
    private final List<Life> lives = new ArrayList<>();
    private Hash secret = Hash.ZERO;
    private int paymentKey = 1;

    private final class Life extends StoreOfAProcess {
        Life(int place) throws IOException {
            super(dataOf(place), place, FolderStore.in(objects), secret, paymentKey);
            lives.add(this);
        }

        Life keeping(Item... items) {
            for (Item item : items) rows().put(item, Samples.LETTER);
            rows().putMark(MARK, rows().mark(), 1);
            return backedUp();
        }

        Life backedUp() {
            assertTrue(kept.backUpNow(() -> true).join());
            return restored();
        }

        /// It follows all that was asked before.
        Life restored() {
            assertTrue(kept.restore().join());
            return this;
        }

        @Nullable
        Mark mark() {
            KeptRows.NumberedMark last = rows().mark();
            return last == null ? null : last.mark();
        }

        Life reading(int height) throws Exception {
            Fate paid = credit(1, height, height);
            var changes = new TableChanges();
            var _ = credits().add(List.of(paid), changes);
            store.open().write(new Position(height + 1, 0).addTo(changes, CreditRows.VIEW));
            credits().keepGists(Map.of(GistKey.of(paid), Samples.GIST));
            tables.backUp();
            return this;
        }

        boolean restoresTables() throws Exception {
            boolean isRestored = tables.restore(0, Duration.ofMinutes(1));
            var _ = store.open();
            store.salvaged().join();
            return isRestored;
        }
    }

    StoreBackupsTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        objects = Files.createDirectory(dir.resolve("objects"));
    }

    @AfterEach
    void stopAll() {
        lives.forEach(Life::stop);
    }

    @Test
    void aWipedGatewayGetsItsMessagesAndItsMarkBackEvenUnderANewPaymentKey() throws IOException {
        new Life(WRITER).keeping(letter(Side.FROM, 1), letter(2));
        paymentKey++;

        Life wiped = wiped(WRITER).restored();

        assertEquals(List.of(letter(Side.FROM, 1), letter(2)), wiped.rows().items());
        assertEquals(MARK, wiped.mark());
    }

    @Test
    void aNewSpareStartsFromItsTwinsBackupsButNeverTakesItsMark() throws Exception {
        new Life(WRITER).keeping(letter(Side.FROM, 1), letter(2)).reading(5);

        var spare = new Life(SPARE);
        assertTrue(spare.restoresTables());
        spare.restored();

        assertEquals(6, spare.tables.reach());
        assertEquals(
                List.of(List.of(credit(1, 5, 5))),
                spare.credits().fatesOf(List.of(credit(1, 5, 5).id())));
        assertEquals(Samples.GIST, spare.credits().gistOf(GistKey.of(credit(1, 5, 5))));
        assertEquals(List.of(letter(2)), spare.rows().items());
        assertNull(spare.mark());

        spare.store.condemn(spare.store.open(), "so that its files are read again");
        assertNull(spare.mark());
    }

    @Test
    void aTwinsBackupsLeaveThoseOfAGatewayThatIsLost() throws Exception {
        var spare = new Life(SPARE).keeping().reading(2);
        new Life(WRITER).keeping(letter(1)).reading(5);
        spare.backedUp().reading(9);

        Life wiped = wiped(WRITER).restored();

        assertTrue(wiped.restoresTables());
        assertEquals(Samples.GIST, wiped.credits().gistOf(GistKey.of(credit(1, 5, 5))));
        assertEquals(List.of(letter(1)), wiped.rows().items());
        assertEquals(MARK, wiped.mark());
    }

    @Test
    void aRestoreKeepsWhatCameAfterTheBackup() throws Exception {
        Life writer = new Life(WRITER).keeping(letter(1)).reading(5);
        writer.rows().end(letter(1), 1);
        writer.rows().put(letter(2), Samples.LETTER);
        writer.credits().keepGists(Map.of(GistKey.of(credit(1, 6, 6)), Samples.GIST));

        assertTrue(writer.restoresTables());

        assertEquals(List.of(letter(2)), writer.rows().items());
        assertEquals(MARK, writer.mark());
        assertEquals(Samples.GIST, writer.credits().gistOf(GistKey.of(credit(1, 6, 6))));
    }

    @Test
    void aMessageThatHasEndedDoesNotComeBackAndLeavesTheBackupStore() throws IOException {
        new Life(WRITER).keeping(letter(1), letter(2)).rows().end(letter(1), System.currentTimeMillis());
        stopAll();

        Life restarted = new Life(WRITER).restored();
        assertEquals(List.of(letter(2)), restarted.rows().items());
        restarted.backedUp();

        assertEquals(List.of(letter(2)), wiped(WRITER).restored().rows().items());
    }

    /// The courier has read a damaged copy, and gives it up just after the restore has put the sound one in its place.
    @Test
    void aMessageThatIsGivenUpDuringARestoreComesBackBeforeItsBackupIsReplaced() throws IOException {
        new Life(WRITER).keeping(letter(1));
        Life writer = wiped(WRITER);
        writer.rows().put(letter(1), new byte[Samples.LETTER.length]);
        writer.onRestored = () -> {
            writer.onRestored = () -> {};
            writer.kept.discard(() -> writer.rows().discard(letter(1)));
        };
        writer.restored();

        assertEquals(List.of(letter(1)), writer.backedUp().rows().items());
        assertEquals(List.of(letter(1)), wiped(WRITER).restored().rows().items());
    }

    @Test
    void aStoreThatCouldNotBeRestoredReplacesNoBackup() throws Exception {
        new Life(WRITER).keeping(letter(1)).reading(5);
        Path away = Files.move(objects, dir.resolve("away"));
        Life wiped = wiped(WRITER);
        assertFalse(wiped.kept.restore().join());
        wiped.rows().put(letter(2), Samples.LETTER);
        assertFalse(wiped.kept.backUpNow(() -> true).join());
        Files.move(away, objects);
        wiped.backedUp().reading(9).reading(10);

        assertEquals(
                List.of(letter(1), letter(2)), wiped(WRITER).restored().rows().items());
        assertEquals(2, filesIn("tables", "manifests").size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoreThatWasNotRestoredTakesThePartiesOfItsBackupLater(boolean isOlderCopy) throws Exception {
        new Life(WRITER).keeping(letter(1)).reading(4);
        Path older = Harms.copy(dataOf(WRITER), dir.resolve("older"));
        stopAll();
        new Life(WRITER).reading(5);
        wiped(WRITER).stop();
        if (isOlderCopy) Harms.copy(older, dataOf(WRITER));

        Life behind = new Life(WRITER).reading(9);
        behind.tables.takeInStrays();
        assertEquals(Samples.GIST, behind.credits().gistOf(GistKey.of(credit(1, 5, 5))));
        assertEquals(isOlderCopy ? List.of(letter(1)) : List.of(), behind.rows().items());
        behind.reading(10);

        Life wiped = wiped(WRITER);
        assertTrue(wiped.restoresTables());
        assertEquals(Samples.GIST, wiped.credits().gistOf(GistKey.of(credit(1, 5, 5))));
    }

    @Test
    void theBackupStoreHasNothingInClearAndAnotherSecretOpensNothing() throws Exception {
        new Life(WRITER).keeping(letter(1)).reading(5);
        for (Path file : filesIn("", "")) {
            String stored = Files.readString(file, ISO_8859_1);
            assertFalse(stored.contains("customer") || stored.contains("rocksdb"), file.toString());
        }
        secret = Sha256.of("other", Hash.ZERO);

        Life stranger = wiped(WRITER).restored();

        assertFalse(stranger.restoresTables());
        assertEquals(List.of(), stranger.rows().items());
    }

    @Test
    void creditsThatAnotherPaymentKeyHasVouchedForAreNotRestored() throws Exception {
        new Life(WRITER).reading(5);
        paymentKey++;

        assertFalse(wiped(WRITER).restoresTables());
    }

    @Test
    void aDamagedPieceIsNeverBelievedAndCostsNoOther() throws IOException {
        new Life(WRITER).keeping(letter(1));
        var lost = new ArrayList<String>();
        for (Path piece : filesIn("kept", "pieces")) {
            byte[] sound = Files.readAllBytes(piece);
            byte[] flipped = sound.clone();
            flipped[3] ^= 1;
            Files.write(piece, flipped);

            Life wiped = wiped(WRITER).restored();
            if (wiped.rows().items().isEmpty()) lost.add("message");
            if (wiped.mark() == null) lost.add("mark");
            Files.write(piece, sound);
        }
        assertEquals(List.of("mark", "message"), lost.stream().sorted().toList());
    }

    private Life wiped(int place) throws IOException {
        stopAll();
        DurableFiles.deleteTree(dataOf(place));
        return new Life(place);
    }

    private Path dataOf(int place) {
        return dir.resolve("data-" + place);
    }

    private List<Path> filesIn(String series, String kind) throws IOException {
        try (Stream<Path> all = Files.walk(objects.resolve(series))) {
            return all.filter(
                            file -> Files.isRegularFile(file) && file.toString().contains(kind))
                    .toList();
        }
    }
}
