package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.cli.cluster.Cluster;
import meridian.node.NodeSettings;
import meridian.node.platform.FileDisk;
import meridian.protocol.json.Json;
import meridian.protocol.wire.Bytes;
import meridian.replica.storage.BlockLog;
import meridian.server.objects.StoreSettings;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.storage.ArchiveRig;
import meridian.testkit.storage.Doctored;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/// Backups, restores and audits of stopped nodes, on the data of release 1.0.0.
class RestoreCommandsTest {
    private final Path dir;
    private final Cluster cluster;
    private final Path backup;

    RestoreCommandsTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        cluster = CompatibilityTest.unpack(Path.of("src/test/fixtures/1.0.0.zip"), dir);
        backup = dir.resolve("backup");
    }

    @Test
    void anAuditChangesNothingThatItReadsEvenWhereItFindsBlocksMissing() throws Exception {
        Path store = sealIntoAStore("core-1");
        run("node", "backup", "core-1", backup).succeeded();
        Map<Path, Bytes> before = filesIn(backup);
        DurableFiles.deleteTree(
                store.resolve(cluster.genesis().hash().toString().substring(0, 16)));

        run("audit", "--node", "core-1", "--data", backup).failedWith("height 1");
        assertEquals(before, filesIn(backup));
    }

    @Test
    void anotherNodeTakesOverNeitherAnArchivesPromiseNorTheSegmentsInItsStore() throws Exception {
        sealIntoAStore("core-1");
        Files.createFile(dataOf("core-1").resolve("archive"));
        run("node", "backup", "core-1", backup).succeeded();

        for (String node : List.of("core-1", "core-2")) {
            DurableFiles.deleteTree(dataOf(node));
            String holds = run("node", "restore", node, backup).succeeded();
            assertEquals(node.equals("core-1"), Files.exists(dataOf(node).resolve("archive")), node);
            assertEquals(node.equals("core-1"), holds.contains("blocks 1 to"), holds);
        }
    }

    @Test
    void noNodeStartsFromARestoreThatWasCutShortAndASecondOneFinishesIt() throws Exception {
        String holds = run("node", "backup", "core-1", backup).succeeded();
        Path data = dataOf("core-1");
        DurableFiles.deleteTree(data.resolve("blocks"));
        Files.createFile(data.resolve("restore-unfinished"));

        assertThrows(StartupException.class, () -> FolderLock.acquire(data).close());
        run("node", "backup", "core-1", dir.resolve("other")).failedWith("did not finish");
        assertEquals(
                holds.replace(backup.toString(), data.toString()),
                run("node", "restore", "core-1", backup).succeeded());
        FolderLock.acquire(data).close();
    }

    @Test
    void aBackupThatFailsOrIsKilledLeavesItsNameFree() throws Exception {
        Path blocks = dataOf("core-1").resolve("blocks/0000000000000000.log");
        byte[] sound = Files.readAllBytes(blocks);
        byte[] damaged = sound.clone();
        damaged[4200] ^= 1;
        Files.write(blocks, damaged);
        run("node", "backup", "core-1", backup).failedWith("is not sound");
        assertFalse(Files.exists(backup));

        Files.write(blocks, sound);
        Files.createDirectories(dir.resolve("backup.meridian-draft/blocks/half"));
        run("node", "backup", "core-1", backup).succeeded();
        assertFalse(Files.exists(backup.resolve("blocks/half")));
    }

    @Test
    void aBackupWithASnapshotNeedsNoOpeningBalancesAndNoticesChangedEvidence() throws Exception {
        Files.delete(
                NodeSettings.read(cluster.settingsOf(cluster.node("core-1"))).openingBalances());
        Files.writeString(
                Files.createDirectories(dataOf("core-1").resolve("evidence")).resolve("1-2.settled"), "proof");
        run("node", "backup", "core-1", backup).succeeded();

        Files.writeString(backup.resolve("evidence/1-2.settled"), "prooF");
        run("node", "check-backup", "core-1", backup).failedWith("is not sound");
    }

    @Test
    void aMadeUpBlockBelowAGapIsNotRestored() throws Exception {
        Doctored.forgeBelowAGap(dataOf("core-1"));

        assertIsRestoredWithout(1);
    }

    @Test
    void aNodeThatWasCatchingUpIsRestoredUpToItsLastCertificate() throws Exception {
        assertIsRestoredWithout(Doctored.endWithoutACertificate(dataOf("core-1")));
    }

    private void assertIsRestoredWithout(long height) throws Exception {
        run("node", "backup", "core-1", backup).succeeded();
        DurableFiles.deleteTree(dataOf("core-1"));
        run("node", "restore", "core-1", backup).succeeded();

        var log = new BlockLog(FileDisk.at(dataOf("core-1")), 1 << 20, new Dice(1));
        assertNull(log.read(height));
        assertNotNull(log.read(height == 1 ? 3 : 1));
        assertEquals(0, log.damageCount());
    }

    private Path sealIntoAStore(String node) throws IOException {
        var store = new StoreSettings.Folder(Files.createDirectory(dir.resolve("store")));
        Path settings = cluster.settingsOf(cluster.node(node));
        var json = (ObjectNode) Json.parse(Files.readAllBytes(settings));
        Files.write(settings, Json.toBytes(json.set("object_store", store.toJson())));
        new ArchiveRig(cluster.genesis(), FileDisk.at(dataOf(node)), store.open()).run(4);
        return store.path();
    }

    private Path dataOf(String node) {
        return cluster.dataOf(cluster.node(node));
    }

    private Launcher.Result run(Object... words) throws IOException, InterruptedException {
        return Launcher.run(Stream.concat(Stream.of(words), Stream.of("--dir", cluster.dir()))
                .toArray());
    }

    private static Map<Path, Bytes> filesIn(Path folder) throws IOException {
        var contents = new TreeMap<Path, Bytes>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList())
                contents.put(file, new Bytes(Files.readAllBytes(file)));
        }
        return contents;
    }
}
