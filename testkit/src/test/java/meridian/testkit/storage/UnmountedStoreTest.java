package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.server.objects.StoreSettings;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.storage.SealingTest.Released;
import meridian.transport.process.FolderStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnmountedStoreTest {
    @Test
    void aBareMountPointIsAnOutageUntilItIsMountedOrDeclaredANewStore(@TempDir Path dir) throws Exception {
        Path mount = Files.createDirectory(dir.resolve("mount"));
        var settings = new StoreSettings.Folder(mount);
        Path data = dir.resolve("data");
        put(settings.openFor(data));
        Files.move(mount, dir.resolve("device"));
        Files.createDirectory(mount);

        ObjectStore store = settings.openFor(data);
        assertThrows(ObjectStoreException.class, () -> put(store));
        assertThrows(ObjectStoreException.class, () -> store.get("a/b", 0, 1));
        assertThrows(ObjectStoreException.class, () -> store.list("a"));
        Files.delete(mount);

        Files.move(dir.resolve("device"), mount);
        assertEquals(List.of("a/b"), store.list("a"));

        Files.move(mount, dir.resolve("lost"));
        Files.createFile(Files.createDirectory(mount).resolve("meridian-store"));
        assertEquals(List.of(), store.list("a"));
    }

    @Test
    void soItIsForANodeThatHasLostItsDataFolder(@TempDir Path dir) throws Exception {
        Path mount = Files.createDirectory(dir.resolve("mount"));
        var settings = new StoreSettings.Folder(mount);
        put(settings.openFor(dir.resolve("data")));
        Files.move(mount, dir.resolve("device"));
        Files.createDirectory(mount);

        ObjectStore store = settings.openFor(dir.resolve("new-data"));
        assertThrows(ObjectStoreException.class, () -> put(store), "the bare mount point was written to");
    }

    @Test
    void alsoOnceANewProcessHasTakenItForAStore(@TempDir Path dir) throws Exception {
        Path mount = Files.createDirectory(dir.resolve("mount"));
        var settings = new StoreSettings.Folder(mount);
        ObjectStore writer = settings.openFor(dir.resolve("writer/data"));
        put(writer);
        Files.move(mount, dir.resolve("device"));
        Files.createDirectory(mount);

        FolderStore.passNotesOn(dir.resolve("writer/data"), Files.createDirectory(dir.resolve("spare")));
        ObjectStore spare = settings.openFor(dir.resolve("spare/data"));
        assertThrows(ObjectStoreException.class, () -> put(spare));
        ObjectStore stranger = settings.openFor(dir.resolve("stranger/data"));
        put(stranger);
        assertThrows(ObjectStoreException.class, () -> put(writer), "it took the bare mount point for its store");

        Files.move(mount, dir.resolve("beneath"));
        Files.move(dir.resolve("device"), mount);
        put(writer);
        put(spare);
        assertThrows(ObjectStoreException.class, () -> put(stranger), "its objects went away unnoticed");
    }

    /// Release 2.0.0 left neither a marker nor a note.
    @Test
    void andForAnUpgradedOneWhichThenTakesItsRealStore(@TempDir Path dir) throws Exception {
        Released node = SealingTest.released("1.0.0", new Dice(1));
        Path device = Files.createDirectory(dir.resolve("device"));
        new ArchiveRig(node.genesis(), node.volume().disk(), new StoreSettings.Folder(device).open()).run(4);
        Path mount = Files.createDirectory(dir.resolve("mount"));

        ObjectStore store = new StoreSettings.Folder(mount).openFor(dir.resolve("data"));
        ArchiveRig upgraded = new ArchiveRig(node.genesis(), node.volume().disk(), store).run(4);
        assertEquals(0, upgraded.store.holdings().damageCount());
        assertNotNull(upgraded.upkeep.status().storeFailure());
        Files.delete(mount);

        Files.move(device, mount);
        upgraded.run(10).assertHolds(node.records());
        assertNull(upgraded.upkeep.status().storeFailure());
    }

    @Test
    void anotherFolderInTheSettingsIsANewStore(@TempDir Path dir) throws Exception {
        for (String name : List.of("old", "new")) {
            ObjectStore store =
                    new StoreSettings.Folder(Files.createDirectory(dir.resolve(name))).openFor(dir.resolve("data"));
            put(store);
            assertEquals(List.of("a/b"), store.list("a"));
        }
    }

    private static void put(ObjectStore store) throws ObjectStoreException {
        store.put("a/b", 1, () -> new ByteArrayInputStream(new byte[1]));
    }
}
