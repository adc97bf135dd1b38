package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.server.objects.StoreSettings;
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
