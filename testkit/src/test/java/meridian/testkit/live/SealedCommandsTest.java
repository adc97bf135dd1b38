package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.cli.cluster.Cluster;
import meridian.node.platform.FileDisk;
import meridian.protocol.json.Json;
import meridian.server.objects.StoreSettings;
import meridian.testkit.storage.ArchiveRig;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/// The commands that read a stopped node's blocks, once those of release 1.0.0 have been sealed.
class SealedCommandsTest {
    @TempDir
    Path dir;

    private Cluster cluster;
    private Path data;

    @BeforeEach
    void unpack() throws IOException {
        cluster = CompatibilityTest.unpack(Path.of("src/test/fixtures/1.0.0.zip"), dir);
        data = cluster.dataOf(cluster.node("core-1"));
    }

    @Test
    void anAuditResumesThroughTheStoreWithoutTheBlocksThatItHasChecked() throws Exception {
        String whole = audit().succeeded();
        Path earlier = dir.resolve("earlier");
        DurableFiles.copy(data, earlier);
        keepThreeLogFiles(earlier);
        audit("--data", earlier).failedWith("height 61 is damaged or lost");
        // Like a backup during which the node began its next file.
        earlier = backUp(earlier);
        assertFalse(whole.equals(
                audit("--data", earlier, "--resume", dir.resolve("audits")).succeeded()));

        var store = new StoreSettings.Folder(Files.createDirectory(dir.resolve("store")));
        Path settings = cluster.settingsOf(cluster.node("core-1"));
        var json = (ObjectNode) Json.parse(Files.readAllBytes(settings));
        Files.write(settings, Json.toBytes(json.set("object_store", store.toJson())));
        new ArchiveRig(cluster.genesis(), FileDisk.at(data), store.open()).run(4);
        assertEquals(whole, audit().succeeded());

        Files.delete(filesIn(filesIn(store.path()).getFirst().resolve("blocks")).getFirst());
        assertEquals(whole, audit("--resume", dir.resolve("audits")).succeeded());
        audit().failedWith("height 1 is damaged or not held");
        audit("--data", earlier, "--resume", dir.resolve("audits")).failedWith("the last audit reached");
    }

    @Test
    void aBackupHoldsTheSealedBlocksAndNoticesTheirDamage() throws Exception {
        new ArchiveRig(cluster.genesis(), FileDisk.at(data), null).run(4);
        Path backup = dir.resolve("backup");
        String found = Launcher.run("node", "backup", "core-1", backup, "--dir", cluster.dir())
                .succeeded();
        assertTrue(found.contains("blocks 1 to"), found);

        Path segment = filesIn(backup.resolve("sealed")).getFirst();
        byte[] bytes = Files.readAllBytes(segment);
        bytes[100] ^= 1;
        Files.write(segment, bytes);
        Launcher.run("node", "check-backup", "core-1", backup, "--dir", cluster.dir())
                .failedWith("is not sound");
    }

    private static void keepThreeLogFiles(Path folder) throws IOException {
        for (String part : List.of("block-index", "snapshots")) {
            for (Path file : filesIn(folder.resolve(part))) Files.delete(file);
        }
        for (Path file : filesIn(folder.resolve("blocks")).stream().skip(3).toList()) Files.delete(file);
    }

    private Path backUp(Path folder) throws Exception {
        Path backup = dir.resolve("earlier-backup");
        Path aside = Files.move(data, dir.resolve("aside"));
        Files.move(folder, data);
        Launcher.run("node", "backup", "core-1", backup, "--dir", cluster.dir()).succeeded();
        Files.move(data, folder);
        Files.move(aside, data);
        return backup;
    }

    private Launcher.Result audit(Object... more) throws IOException, InterruptedException {
        return Launcher.run(
                Stream.concat(Stream.of("audit", "--node", "core-1", "--dir", cluster.dir()), Stream.of(more))
                        .toArray());
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }
}
