package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import meridian.client.store.AutomaticBackups;
import meridian.client.store.BackupOwner;
import meridian.client.store.BackupSettings;
import meridian.client.store.Backups;
import meridian.client.store.IndexSummary;
import meridian.client.store.RocksResources;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.ObjectStore;
import meridian.testkit.TestPorts;
import meridian.transport.process.FolderStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/// A backup that release 1.0.0 made is restored by hand, backed up automatically, and restored again.
@Timeout(300)
class GatewayBackupTest {
    private final Path dir;
    private final Genesis genesis;

    GatewayBackupTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/fixtures/1.0.0.zip"));
                Stream<Path> files = Files.walk(zip.getPath("gateway"))) {
            for (Path file : files.toList()) Files.copy(file, dir.resolve(file.toString()));
            genesis = Genesis.fromJson(Files.readAllBytes(zip.getPath("cluster/genesis.json")));
        }
    }

    @Test
    void aReleasedIndexComesBackWholeFromAFolder() throws Exception {
        assertComesBackFrom(FolderStore.madeOnDemand(dir.resolve("objects")));
    }

    @Test
    void aReleasedIndexComesBackWholeFromARealServer() throws Exception {
        try (var server = Seaweed.start(dir.resolve("seaweed"), TestPorts.freeBase());
                ObjectStore objects = server.bucket().open()) {
            assertComesBackFrom(objects);
        }
    }

    private void assertComesBackFrom(ObjectStore objects) throws InterruptedException {
        IndexSummary released = Backups.restore(dir.resolve("gateway"), dir.resolve("data"), genesis.hash(), 0);
        try (var resources = new RocksResources()) {
            var backups = backupsOf("data", objects);
            try (var store = backups.openStore(resources);
                    backups) {
                backups.start(store);
                while (backups.status().height() == 0) Thread.sleep(10);
            }
            backupsOf("wiped", objects).openStore(resources).close();
        }
        assertEquals(2, released.ids());
        assertEquals(released, Backups.check(dir.resolve("wiped"), genesis.hash(), 0));
    }

    private AutomaticBackups backupsOf(String data, ObjectStore objects) {
        return new AutomaticBackups(
                new BackupSettings(objects, Duration.ofMillis(200)),
                dir.resolve(data),
                new BackupOwner(genesis.domain(Ed25519.SCHEME), 0, 0),
                Ed25519.SCHEME.signer(new byte[32]));
    }
}
