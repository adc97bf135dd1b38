package meridian.cli.consortium;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.protocol.crypto.PublicKey;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A node needs its key file to start, and the command that finishes a rotation needs the node.
class ChangingKeyTest {
    private final Path file;
    private final ChangingKey key;
    private final PublicKey old;

    ChangingKeyTest(@TempDir Path folder) {
        file = folder.resolve("identity.key");
        key = new ChangingKey(file);
        old = KeyFile.create(file).key();
    }

    @Test
    void aTrialThatStopsHalfWayLeavesAKeyInPlace() throws IOException {
        PublicKey fresh = key.next().key();
        Path next = file.resolveSibling("identity.key.next");
        Path away = Files.move(next, file.resolveSibling("away"));
        assertThrows(IOException.class, key::adoptOnTrial);
        Files.move(away, next);

        assertEquals(old, KeyFile.read(file).key());
        key.undo();
        assertEquals(fresh, key.next().key());
    }

    @Test
    void undoingATrialKeepsBothKeys() throws IOException {
        PublicKey fresh = key.next().key();
        key.adoptOnTrial();
        assertEquals(fresh, KeyFile.read(file).key());

        key.undo();
        assertEquals(old, KeyFile.read(file).key());
        assertEquals(fresh, key.next().key());
    }
}
