package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static meridian.gateway.store.Samples.credit;
import static meridian.gateway.store.Samples.letter;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import meridian.client.UnavailableException;
import meridian.client.store.GatewayName;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Mark;
import meridian.gateway.store.Spool.Side;
import meridian.gateway.store.StoreOfAProcess.Clocks;
import meridian.gateway.store.UnreliableBucket.Answer;
import meridian.gateway.store.UnreliableBucket.Rule;
import meridian.gateway.store.UnreliableBucket.Verb;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Which backups a gateway takes for its own, and when one may go.
@Timeout(600)
class BackupSuccessionTest {
    private static final Path VOLUME = Path.of("/data/B01");
    private static final GatewayName WRITER = GatewayName.of("gateway-1", VOLUME, false);
    private static final GatewayName SPARE = GatewayName.of("gateway-2", VOLUME, true);
    private static final Mark LOW = new Mark(70, 3, 0);
    private static final Mark HIGH = new Mark(900, 0, 0);
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Path dir;
    private final UnreliableBucket bucket = new UnreliableBucket();
    private final Clocks clocks = new Clocks();
    private final List<Life> lives = new ArrayList<>();
    private int paymentKey = 1;

    /// A process with an empty folder, unless it is given one.
    private final class Life extends StoreOfAProcess {
        Life(GatewayName name) throws IOException {
            this(name, dir.resolve("data-" + lives.size()), clocks);
        }

        Life(GatewayName name, Path data, Clocks own) throws IOException {
            super(data, name, bucket, Hash.ZERO, paymentKey, own);
            lives.add(this);
        }

        Life keeping(Mark mark, Item... items) {
            for (Item item : items) rows().put(item, Samples.LETTER);
            rows().putMark(mark, rows().mark(), System.currentTimeMillis());
            return backedUp();
        }

        Life backedUp() {
            assertTrue(kept.backUpNow(() -> true).join());
            kept.round().soon(() -> {}).join();
            return this;
        }

        Life restored() {
            assertTrue(kept.restore().join());
            return this;
        }

        Life keptUp() {
            assertTrue(kept.round().soon(kept::keepUp).join());
            return this;
        }

        Life paid(int height) throws Exception {
            store.open().write(new Position(height + 1, 0).addTo(new TableChanges(), CreditRows.VIEW));
            credits().keepGists(Map.of(GistKey.of(credit(1, height, height)), Samples.GIST));
            tables.backUp();
            return this;
        }

        boolean hasPartiesOf(int height) {
            return Samples.GIST.equals(credits().gistOf(GistKey.of(credit(1, height, height))));
        }

        @Nullable
        Mark mark() {
            KeptRows.NumberedMark last = rows().mark();
            return last == null ? null : last.mark();
        }
    }

    BackupSuccessionTest(@TempDir Path dir) {
        this.dir = dir;
    }

    @AfterEach
    void stopAll() {
        lives.forEach(Life::stop);
    }

    @Test
    void aTakeoverOrAMoveChangesNoGatewaysName() throws Exception {
        new Life(WRITER).keeping(LOW, letter(Side.FROM, 1)).paid(5);
        new Life(SPARE).keeping(HIGH, letter(Side.FROM, 2)).paid(9);

        for (Path folder : List.of(VOLUME, Path.of("/elsewhere"))) {
            Life superseded = new Life(GatewayName.of("gateway-1", folder, true)).restored();
            assertEquals(LOW, superseded.mark());
            assertEquals(List.of(letter(Side.FROM, 1)), superseded.rows().items());
            assertTrue(superseded.tables.restore(0, PATIENCE) && superseded.hasPartiesOf(5));
        }
    }

    @Test
    void twinsThatWereGivenOneNameKeepEachOthersBackupsAndTheLowerMarkHolds() throws Exception {
        Life one = new Life(WRITER).keeping(LOW);
        Life other = new Life(WRITER).keeping(HIGH);
        one.backedUp().stop();
        other.stop();
        new Life(WRITER, other.store.path().resolveSibling(""), clocks).backedUp();

        assertEquals(LOW, new Life(WRITER).restored().mark());
    }

    @Test
    void aFolderThatWasCopiedFromATwinOwesEveryCredit() throws IOException {
        Life copied = new Life(SPARE).keeping(HIGH);
        assertFalse(copied.rows().passTo("gateway-1", 1) || copied.rows().passTo("gateway-1", 2));
        assertEquals(HIGH, copied.mark());

        assertTrue(copied.rows().passTo("gateway-2", 3));
        assertEquals(Mark.ALL_OWED, copied.mark());
        assertFalse(copied.rows().passTo("gateway-2", 4));
    }

    @Test
    void aListThatWasAlteredGivesItsMessagesAndNeverAMark() throws IOException {
        new Life(SPARE).keeping(HIGH, letter(1));
        String list = bucket.namesOf("kept", "manifests").getFirst();
        byte[] sound = requireNonNull(bucket.objects.get(list));
        String text = new String(sound, ISO_8859_1);
        String disowned = text.replace(textOf(SPARE.place()), textOf(WRITER.place()));

        for (String altered : List.of(disowned, disowned.replace("letters-", "metters-"))) {
            assertFalse(altered.equals(text));
            bucket.objects.put(list, altered.getBytes(ISO_8859_1));
            Life writer = new Life(WRITER).restored();
            assertNull(writer.mark());
            assertEquals(List.of(letter(1)), writer.rows().items());
        }
    }

    @Test
    void thePartiesOutliveANewPaymentKey() throws Exception {
        new Life(WRITER).paid(5);
        paymentKey++;

        var wiped = new Life(WRITER);
        assertFalse(wiped.tables.restore(0, PATIENCE));
        wiped.tables.takeInStrays();

        assertTrue(wiped.hasPartiesOf(5));
    }

    @Test
    void theMirrorsRowsComeFromABackupThatWasNotRestored() throws Exception {
        var writer = new Life(WRITER);
        writer.store.open().write(new TableChanges().put(Table.MIRROR, new byte[] {1}, Samples.LETTER));
        writer.paid(5);
        var wiped = new Life(WRITER).paid(9);
        var seen = new CompletableFuture<byte @Nullable []>();
        wiped.store.onLateRows(() -> seen.complete(wiped.store.open().get(Table.MIRROR, new byte[] {1})));

        wiped.tables.takeInStrays();

        assertArrayEquals(Samples.LETTER, seen.getNow(null));
    }

    @ParameterizedTest
    @CsvSource({"pieces,ABSENT", "pieces,FALSE", "manifests,ABSENT", "manifests,FALSE"})
    void anOldBackupThatCannotBeReadForAWhileStaysAndIsReadLater(String kind, Answer answer) throws Exception {
        new Life(WRITER).keeping(LOW, letter(Side.FROM, 1)).paid(5).stop();
        clocks.pass(Duration.ofDays(40));
        var withheld = new ArrayList<>(bucket.namesOf("kept", kind));
        withheld.addAll(bucket.namesOf("tables", kind));
        bucket.rule = (verb, name) -> verb == Verb.GET && withheld.contains(name) ? answer : Answer.TRUE;

        Life wiped = new Life(WRITER).restored();
        for (int round = 0; round < 3; round++) {
            wiped.tables.takeInStrays();
            wiped.keptUp().keeping(HIGH);
            // It fails if it has a piece in common with the one that is withheld.
            StoreWorkload.attempt(wiped.tables::backUp);
            clocks.pass(Duration.ofMinutes(10));
        }
        if (kind.equals("pieces")) assertNotNull(wiped.kept.problem());

        bucket.rule = Rule.HONEST;
        // A list that was misread may look whole, and is then read again only at the hourly look.
        if (kind.equals("manifests") && answer == Answer.FALSE) clocks.pass(Duration.ofHours(1));
        wiped.keptUp().tables.takeInStrays();
        assertEquals(List.of(letter(Side.FROM, 1)), wiped.rows().items());
        assertTrue(wiped.hasPartiesOf(5));
        assertNull(wiped.kept.problem());
    }

    @Test
    void aBackupThatACrashLeftUnfinishedRaisesNoAlarmAndGoesInTheEnd() throws IOException {
        Life crashed = new Life(WRITER).keeping(LOW, letter(1));
        crashed.rows().put(letter(2), Samples.LETTER);
        bucket.rule = (verb, name) -> verb == Verb.PUT && name.contains("pieces") ? Answer.REFUSED : Answer.TRUE;
        assertFalse(crashed.kept.backUpNow(() -> true).join());
        crashed.stop();
        bucket.rule = Rule.HONEST;

        Life wiped = new Life(WRITER).restored().backedUp();
        assertEquals(List.of(letter(1)), wiped.rows().items());
        assertNull(wiped.kept.problem());
        assertEquals(2, bucket.namesOf("kept", "manifests").size());

        clocks.pass(Duration.ofDays(8));
        wiped.keptUp();
        assertEquals(1, bucket.namesOf("kept", "manifests").size());
    }

    @Test
    void aClockThatIsFarAheadDeletesNoBackupOfATwin() throws Exception {
        new Life(WRITER).keeping(LOW, letter(1)).paid(5);
        var ahead = new Clocks();
        ahead.step(Duration.ofDays(400));
        List<String> before = List.copyOf(bucket.objects.keySet());

        var spare = new Life(SPARE, dir.resolve("spare"), ahead);
        spare.tables.takeInStrays();
        spare.keeping(HIGH).paid(9).keeping(HIGH).paid(10);

        assertTrue(bucket.objects.keySet().containsAll(before));
    }

    @Test
    void aRemovalThatAFastClockHasLeftUnfinishedStopsNoBackupForLong() throws IOException {
        Life writer = new Life(WRITER).keeping(LOW, letter(1));
        String list = bucket.namesOf("kept", "manifests").getFirst();
        long aheadMs = clocks.wall().plus(Duration.ofDays(40)).toEpochMilli();
        var doomed = new Writer();
        for (String piece : bucket.namesOf("kept", "pieces"))
            doomed.put(Hash.fromHex(piece.substring(piece.lastIndexOf('/') + 1)));
        String removal = list.substring(0, list.lastIndexOf('/') + 1) + aheadMs + "-" + UUID.randomUUID() + ".removing";
        bucket.objects.put(removal, doomed.toBytes());
        assertFalse(writer.kept.backUpNow(() -> true).join());

        clocks.pass(Duration.ofMinutes(11));

        assertTrue(writer.kept.backUpNow(() -> true).join());
    }

    @Test
    void aTwinThatIsGoneLeavesItsMessagesAndPartiesBeforeItsBackupsGo() throws Exception {
        Life spare = new Life(SPARE).keeping(HIGH).paid(2);
        new Life(WRITER).keeping(LOW, letter(Side.FROM, 1)).paid(5).stop();
        spare.backedUp().paid(9);
        clocks.pass(Duration.ofDays(31));
        spare.backedUp().paid(10);
        assertEquals(2, bucket.namesOf("tables", "manifests").size());

        spare.keptUp().tables.takeInStrays();
        spare.paid(11);
        clocks.pass(Duration.ofHours(2));
        spare.backedUp().paid(12);

        assertEquals(1, bucket.namesOf("kept", "manifests").size());
        assertEquals(1, bucket.namesOf("tables", "manifests").size());
        Life wiped = new Life(SPARE).restored();
        assertEquals(List.of(letter(Side.FROM, 1)), wiped.rows().items());
        assertTrue(wiped.tables.restore(0, PATIENCE) && wiped.hasPartiesOf(5));
    }

    @Test
    void aRestoreReadsOnlyTheNewestOfAPileThatTheStoreRefusesToDelete() throws IOException {
        bucket.rule = (verb, _) -> verb == Verb.DELETE ? Answer.REFUSED : Answer.TRUE;
        Life writer = new Life(WRITER);
        for (int i = 1; i <= 300; i++) {
            if (i > 1) writer.rows().end(letter(i - 1), System.currentTimeMillis());
            writer.keeping(new Mark(i, 0, 0), letter(i));
        }
        bucket.reads.set(0);

        Life wiped = new Life(WRITER).restored();

        assertEquals(List.of(letter(300)), wiped.rows().items());
        assertEquals(new Mark(300, 0, 0), wiped.mark());
        assertTrue(bucket.reads.get() < 10, bucket.reads + " reads");
    }

    /// Each backup of an earlier release has a name of its own.
    @Test
    void aRestoreFindsTheNewestBehindAnyNumberOfOthers() throws Exception {
        Life writer = new Life(WRITER).paid(5);
        String early = bucket.namesOf("tables", "manifests").getFirst();
        long earlyMs = clocks.wall().minusSeconds(3000).toEpochMilli();
        for (int i = 1; i <= 300; i++) {
            String name = early.substring(0, early.lastIndexOf('/') + 1) + (earlyMs - i) + "-" + UUID.randomUUID();
            bucket.objects.put(name, requireNonNull(bucket.objects.get(early)));
        }
        writer.paid(9);

        var wiped = new Life(WRITER);
        assertTrue(wiped.tables.restore(0, PATIENCE) && wiped.hasPartiesOf(9));
    }

    @Test
    void failedBackupsDoNotStopTheNextInAStoreThatRefusesDeletes() throws IOException {
        Life writer = new Life(WRITER).keeping(LOW);
        writer.rows().put(letter(1), Samples.LETTER);
        bucket.rule = (verb, name) ->
                verb == Verb.DELETE || (verb == Verb.PUT && name.contains("pieces")) ? Answer.REFUSED : Answer.TRUE;
        for (int i = 0; i < 3; i++)
            assertFalse(writer.kept.backUpNow(() -> true).join());
        bucket.rule = (verb, _) -> verb == Verb.DELETE ? Answer.REFUSED : Answer.TRUE;

        writer.backedUp();

        assertEquals(List.of(letter(1)), new Life(WRITER).restored().rows().items());
    }

    @Test
    void aCallThatHangsHoldsUpNoOtherBackup() throws Exception {
        Life stuck = new Life(WRITER).keeping(LOW);
        var reached = new CountDownLatch(1);
        var thawed = new CountDownLatch(1);
        bucket.rule = (verb, name) -> {
            if (verb == Verb.LIST && name.startsWith("kept/")) {
                reached.countDown();
                thawed.await();
            }
            return Answer.TRUE;
        };
        var waiting = stuck.kept.backUpNow(() -> true);
        reached.await();

        new Life(SPARE).paid(5);

        thawed.countDown();
        assertTrue(waiting.join());
    }

    @Test
    void aCopyThatFailsCostsTheStoreNothing() throws Exception {
        Life writer = new Life(WRITER).paid(5);
        Tables before = writer.store.open();
        Path gone = dir.resolve("renamed/copy");

        assertThrows(UnavailableException.class, () -> writer.store.copyTo(before, gone, _ -> true));

        assertEquals(6, writer.tables.reach());
    }

    @Test
    void aDamagedFileOfAMessageDoesNotEnterTheStore() throws IOException {
        new Life(WRITER).keeping(LOW, letter(Side.FROM, 1));
        var wiped = new Life(WRITER);
        Path files = Files.createDirectory(wiped.store.path().resolveSibling("letters"));
        Files.write(files.resolve(FormerLetters.nameOf(letter(Side.FROM, 1))), new byte[Samples.LETTER.length]);

        assertTrue(wiped.letters.moveFilesInto(wiped::rows, 1));
        assertEquals(List.of(), wiped.rows().items());

        assertEquals(List.of(letter(Side.FROM, 1)), wiped.restored().rows().items());
    }

    /// The archive has the backups of a gateway of place 1 with the low mark, and of its twin of place 2 with the high
    /// one. The preview of 6.0.0 wrote it.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBackupsOfTheLastReleaseRestoreWhole(boolean hasNewKey) throws Exception {
        unpackLastRelease();
        if (hasNewKey) paymentKey++;

        Life upgraded = new Life(new GatewayName(77, 1, 3)).restored();
        assertEquals(!hasNewKey, upgraded.tables.restore(0, PATIENCE));
        upgraded.tables.takeInStrays();

        assertEquals(hasNewKey ? null : LOW, upgraded.mark());
        assertEquals(List.of(letter(Side.FROM, 1), letter(2)), upgraded.rows().items());
        assertTrue(upgraded.hasPartiesOf(5));
    }

    @Test
    void aTakeoverUnderTheLastReleaseGivesNoGatewayItsTwinsMark() throws IOException {
        unpackLastRelease();

        assertEquals(LOW, new Life(new GatewayName(77, 2, 1)).restored().mark());
    }

    private void unpackLastRelease() throws IOException {
        try (var zip =
                new ZipInputStream(Files.newInputStream(Path.of("src/test/fixtures/6.0.0-preview-backups.zip")))) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
                if (!entry.isDirectory()) bucket.objects.put(entry.getName(), zip.readAllBytes());
            }
        }
    }

    private static String textOf(long number) {
        return new String(new Writer().i64(number).toBytes(), ISO_8859_1);
    }
}
