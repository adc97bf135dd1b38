package meridian.cli.consortium;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import meridian.gateway.iso.SaltFile;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.transport.process.KeyFile;
import meridian.transport.process.StartupException;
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
    void noSecretOfALinkedKeyEverLiesOutsideItsVault(@TempDir Path vault) throws IOException {
        Path target = Files.move(file, vault.resolve("node"));
        Files.createSymbolicLink(file, target);

        PublicKey fresh = key.next().key();
        key.adoptOnTrial();
        key.undo();
        key.adoptOnTrial();

        assertEquals(
                List.of(fresh, old),
                KeyFile.readAll(target).stream().map(Signer::key).toList());
        try (var outside = Files.list(file.resolveSibling(""))) {
            for (Path left : outside.toList())
                assertTrue(Files.isSymbolicLink(left) || Files.size(left) == 0, "" + left);
        }
    }

    @Test
    void aNewKeyThatAnEarlierReleaseLeftBesideTheLinkGoesIntoTheVault(@TempDir Path vault) throws IOException {
        PublicKey fresh = key.next().key();
        Path target = Files.move(file, vault.resolve("node"));
        Files.createSymbolicLink(file, target);

        assertEquals(fresh, key.next().key());
        key.adopt();

        assertEquals(fresh, KeyFile.read(target).key());
        assertFalse(key.hasNext());
    }

    @Test
    void aKeyThatAGroupReadsIsReplacedByOneThatItCanRead() throws IOException {
        var mounted = PosixFilePermissions.fromString("r--r-----");
        Files.setPosixFilePermissions(file, mounted);
        assumeTrue(isTaken(), "this process's group has other users");

        key.next();
        key.adoptOnTrial();
        assertEquals(mounted, Files.getPosixFilePermissions(file));
        key.undo();
        SaltFile.keep("Alder", file);
        SaltFile.attach("Alder", file);

        assertEquals(mounted, Files.getPosixFilePermissions(file));
        assertEquals(mounted, Files.getPosixFilePermissions(file.resolveSibling("Alder.salt")));
    }

    @Test
    void aKeyThatRootReplacesStaysItsOwners() throws IOException {
        assumeTrue(Files.getAttribute(file, "unix:uid").equals(0), "only root can give a file away");
        Files.setAttribute(file, "unix:uid", 4321);

        key.next();
        key.adopt();

        assertEquals(4321, Files.getAttribute(file, "unix:uid"));
    }

    @Test
    void aKeyThatWasExposedIsReplacedByOneThatIsNot() throws IOException {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

        key.next();
        key.adopt();

        assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
    }

    private boolean isTaken() {
        try {
            return !key.isLost();
        } catch (StartupException exposed) {
            return false;
        }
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
