package meridian.client.store;

import static java.util.Objects.requireNonNull;
import static meridian.client.store.SampleIds.BANK;
import static meridian.client.store.SampleIds.LEDGER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.client.store.IndexHistory.Release;
import meridian.transport.Harms;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/// An id is called new only by an index that is whole up to its marker.
@Timeout(600)
class WholeIndexTest {
    private final RocksResources resources = new RocksResources();
    private final Path dir;
    private final Path data;

    WholeIndexTest(@TempDir Path dir) {
        this.dir = dir;
        data = dir.resolve("data");
    }

    @AfterEach
    void release() {
        resources.close();
    }

    @ParameterizedTest
    @CsvSource({
        "1, PRESENT, PRESENT, false",
        "2, PRESENT, PRESENT, true",
        "3, FOURTH, FOURTH, false",
        "4, FOURTH, FOURTH, true",
        "5, FOURTH, PRESENT, false",
        "6, PRESENT, FOURTH, true"
    })
    void noHarmToAnyFileMakesAPaidIdLookNew(long seed, Release first, Release second, boolean hasHorizon)
            throws Exception {
        try (var store = open(data)) {
            store.keepEvidence(new byte[] {1, 2, 3});
        }
        var others = new ArrayList<Path>();
        try (var ours = new IndexHistory(resources, data, BANK, 1);
                var twins = new IndexHistory(resources, dir.resolve("twin"), BANK, 2);
                var strangers = new IndexHistory(resources, dir.resolve("stranger"), BANK + 1, 3)) {
            for (var history : List.of(ours, twins, strangers)) {
                history.start(first);
                history.write(2, hasHorizon);
            }
            others.add(Harms.copy(data, dir.resolve("older")));
            twins.write(2, hasHorizon);
            ours.start(second);
            ours.write(2, hasHorizon);
            Harms.copy(data, dir.resolve("killed"));
        }
        others.addAll(List.of(dir.resolve("twin"), dir.resolve("stranger")));

        var reaches = new TreeSet<Long>();
        new Harms(seed + Long.getLong("meridian.seed", 0), dir.resolve("killed"), others)
                .checkEach(dir.resolve("scratch"), harmed -> {
                    try (var store = open(harmed)) {
                        assertWholeOrRepaired(store);
                        reaches.add(store.marker().head().sequence());
                    } catch (StartupException refusal) {
                        assertTrue(
                                Set.of("wrong_bank", "damaged_evidence").contains(refusal.code()),
                                refusal.getMessage());
                    }
                });
        assertEquals(0, reaches.first());
        boolean isUncheckable = hasHorizon && second == Release.FOURTH;
        assertTrue(isUncheckable || reaches.last() == 4);
    }

    @Test
    void aSoundIndexOfTheFourthReleaseIsKeptWithWhatItsLogHolds() throws Exception {
        Path killed = killedFourth(false);
        try (var store = open(killed)) {
            assertEquals(4, store.marker().head().sequence());
            IndexHistory.assertWhole(store, store.marker());
        }
        try (var database = RocksDB.openReadOnly(killed.resolve("index").toString())) {
            assertTrue(IndexAudit.isVouchedFor(database), "it is read in full only once");
        }
    }

    /// The release goes on for a while, so that its log is gone and the loss is in table files.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunThatTheFourthReleaseLostLongAgoIsNoticed(boolean hasHorizon) throws Exception {
        try (var history = new IndexHistory(resources, data, BANK, 1)) {
            history.start(Release.FOURTH);
            history.write(2, hasHorizon);
            Path manifest = manifestOf(data);
            byte[] shorter = Files.readAllBytes(manifest);
            history.write(1, hasHorizon);
            history.write(1, false);
            Path killed = Harms.copy(data, dir.resolve("killed"));
            history.stop();
            Folders.delete(data);
            Files.move(killed, data);
            Files.write(manifest, shorter);
            history.start(Release.FOURTH);
            history.write(1, false);
        }
        assertNotUsed(data);
    }

    @Test
    void anotherGatewaysTablesUnderTheFourthReleasesLogAreNoticed() throws Exception {
        Path ours = killedFourth(false);
        Path mixed = dir.resolve("twin");
        try (var twins = new IndexHistory(resources, mixed, BANK, 2)) {
            twins.start(Release.FOURTH);
            twins.write(4, false);
        }
        for (Path file : Folders.list(ours.resolve("index"))) {
            if (file.toString().endsWith(".log"))
                Files.write(mixed.resolve("index/000099.log"), Files.readAllBytes(file));
        }
        assertNotUsed(mixed);
    }

    @Test
    void anIndexThatCannotBeCheckedIsKeptUntilTheNewOneReachesAsFar() throws Exception {
        Path killed = killedFourth(true);
        for (int batch = 1; batch <= 5; batch++) {
            try (var store = open(killed)) {
                assertEquals(batch <= 4, Files.exists(killed.resolve("index-unchecked-4")));
                SampleIds.fill(store, batch, batch);
            }
        }
    }

    @Test
    void zerosInTheMidstOfTheListOfFilesAreDamage() throws Exception {
        Path manifest = manifestOf(killedFourth(false));
        byte[] records = Files.readAllBytes(manifest);
        Files.write(manifest, Arrays.copyOf(records, 32 << 10));
        Path index = requireNonNull(manifest.getParent());
        assertEquals(index.toString(), RocksLogs.checked(index), "a power loss may leave them at its end");
        Files.write(manifest, records, StandardOpenOption.APPEND);
        assertThrows(RocksDBException.class, () -> RocksLogs.checked(index));
    }

    private static void assertWholeOrRepaired(RocksStore store) {
        try {
            IndexHistory.assertWhole(store, store.marker());
        } catch (DamagedIndexException _) {
            assertEquals(Marker.START, store.repair().join());
        }
    }

    private void assertNotUsed(Path folder) {
        assertEquals(
                "bad_backup",
                assertThrows(StartupException.class, () -> Backups.check(folder, LEDGER, BANK))
                        .code());
        try (var store = open(folder)) {
            assertEquals(Marker.START, store.marker());
        }
    }

    private Path killedFourth(boolean hasHorizon) throws Exception {
        try (var history = new IndexHistory(resources, data, BANK, 1)) {
            history.start(Release.FOURTH);
            history.write(4, hasHorizon);
            return Harms.copy(data, dir.resolve("killed"));
        }
    }

    private static Path manifestOf(Path folder) throws IOException {
        return folder.resolve("index")
                .resolve(Files.readString(folder.resolve("index/CURRENT")).strip());
    }

    private RocksStore open(Path folder) {
        return RocksStore.open(resources, folder, LEDGER, BANK);
    }
}
