package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Signer;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.replica.archive.Upkeep;
import meridian.replica.storage.HeightRange;
import meridian.server.objects.StoreSettings;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.storage.SealingTest.Released;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Open bugs of object stores.
class KnownStoreGapsTest {
    @Test
    @KnownBug("took the bare mount point for its store")
    void aBareMountPointStaysAnOutageWhenANewProcessSharesIt(@TempDir Path dir) throws Exception {
        Path mount = Files.createDirectory(dir.resolve("mount"));
        var settings = new StoreSettings.Folder(mount);
        ObjectStore writer = settings.openFor(dir.resolve("writer/data"));
        put(writer);
        Files.move(mount, dir.resolve("device"));
        Files.createDirectory(mount);
        assertThrows(ObjectStoreException.class, () -> put(writer));

        try {
            put(settings.openFor(dir.resolve("spare/data")));
        } catch (ObjectStoreException _) {
            // The spare may refuse it too.
        }
        assertThrows(
                ObjectStoreException.class, () -> put(writer), "the writer took the bare mount point for its store");
    }

    @Test
    @KnownBug("lost the segments that it stored after its backup")
    void aRestoredArchiveKeepsItsSegmentsWhenItsKeyIsReplaced() throws Exception {
        var dice = new Dice(1);
        Released node = SealingTest.released("1.0.0", dice);
        ObjectStore store = new SimBucket(dice.fork()).clientOf(null);
        ArchiveRig running =
                node.open(store).run(4, new Upkeep.Terms(node.records().size() / 2, 0, true, false, false));
        var backup = new Volume(dice.fork());
        List<HeightRange> early = heldBy(node, backup, store, ArchiveRig.IDENTITY);
        assertNotEquals(List.of(), early);
        running.run(30);
        List<HeightRange> all = heldBy(node, backup.copy(), store, ArchiveRig.IDENTITY);
        assertNotEquals(early, all);

        assertEquals(
                all,
                heldBy(node, backup, store, Ed25519.SCHEME.signer(dice.bytes(32))),
                "it lost the segments that it stored after its backup");
    }

    private static List<HeightRange> heldBy(Released node, Volume volume, ObjectStore store, Signer key) {
        return new ArchiveRig(node.genesis(), volume.disk(), store, key)
                .run(4)
                .store
                .holdings()
                .ranges();
    }

    private static void put(ObjectStore store) throws ObjectStoreException {
        store.put("a/b", 1, () -> new ByteArrayInputStream(new byte[1]));
    }
}
