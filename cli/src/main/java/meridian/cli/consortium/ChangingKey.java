package meridian.cli.consortium;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.node.FormerKeyFiles;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// A key file that is being replaced. The new key is on disk, in a file ending in `.next`, before the ledger hears of
/// it. So an interruption never loses a key that is in force, and running the command again finishes the job.
///
/// If the file is a symbolic link into a vault, the link stays, and every secret is written beside its target.
public record ChangingKey(Path file) {
    Signer next() throws IOException {
        return next(new KeyPlace());
    }

    Signer next(KeyPlace place) throws IOException {
        Path next = sibling(".next");
        if (!hasNext()) {
            DurableFiles.delete(next);
            return place.create(next, present());
        }
        DurableFiles.keep(next);
        Signer left = KeyFile.read(next);
        place.requireHere(left, next);
        return left;
    }

    /// Null if the file is of no use, which is a good reason to replace it. One that names a device is mended instead.
    private @Nullable Signer present() throws IOException {
        try {
            return KeyFile.read(file);
        } catch (StartupException e) {
            if (e.code().equals("exposed_secret")
                    && Files.readString(file, ISO_8859_1).contains("pkcs11:")) throw e;
            return null;
        }
    }

    /// A full disk could make an earlier release leave an empty one, of which the ledger cannot have heard.
    boolean hasNext() throws IOException {
        return Files.exists(sibling(".next")) && Files.size(sibling(".next")) > 0;
    }

    public boolean hasNext(PublicKey key) throws IOException {
        return hasNext() && next().key().equals(key);
    }

    /// Forgets the new key if it is this one, so that no later rotation puts it in force again.
    public void abandon(PublicKey key) throws IOException {
        if (hasNext(key)) DurableFiles.delete(sibling(".next"));
    }

    /// Adds the new key to those that the file keeps below its own.
    public void keepNext() throws IOException {
        KeyFile.inherit(file, sibling(".next"));
    }

    void adopt() throws IOException {
        putInPlace(sibling(".next"));
    }

    /// The old key stays in the file, below the new one.
    void adoptAndKeepOld() throws IOException {
        if (Files.exists(file) && hasNext()) KeyFile.inherit(sibling(".next"), file);
        adopt();
    }

    /// Keeps the old key until [#confirm] or [#undo]. At every step the node has a key to start with.
    /// With a lost key there is nothing to go back to.
    void adoptOnTrial() throws IOException {
        if (isLost()) {
            if (Files.exists(file)) copyTo(".damaged");
            adopt();
            return;
        }
        noteAsFormer();
        copyTo(".old");
        adoptAndKeepOld();
    }

    /// Whether the file is missing or holds no key. One with the wrong permissions is refused.
    boolean isLost() {
        if (Files.notExists(file)) return true;
        try {
            var _ = KeyFile.read(file);
            return false;
        } catch (StartupException e) {
            if (e.code().equals("exposed_secret") || !Files.isReadable(file)) throw e;
            return true;
        }
    }

    public void confirm() throws IOException {
        DurableFiles.delete(sibling(".old"));
    }

    /// Does nothing unless a key is on trial.
    void undo() throws IOException {
        if (!Files.exists(sibling(".old"))) return;
        if (!isLost()) {
            noteAsFormer();
            if (!hasNext()) copyTo(".next");
        }
        putInPlace(sibling(".old"));
    }

    private void noteAsFormer() throws IOException {
        new FormerKeyFiles(file).add(KeyFile.read(file).key());
    }

    private void copyTo(String suffix) throws IOException {
        DurableFiles.replace(sibling(suffix), Files.readAllBytes(file), SecretFiles.ownerOnly());
    }

    /// A copy where the two lie apart, since they may be on different file systems.
    private void putInPlace(Path other) throws IOException {
        Path target = DurableFiles.targetOf(file);
        if (target.resolveSibling("").equals(other.resolveSibling(""))) {
            SecretFiles.shareLike(target, other);
            DurableFiles.move(other, target);
        } else {
            SecretFiles.replace(target, Files.readAllBytes(other));
            DurableFiles.delete(other);
        }
    }

    Path nextFile() throws IOException {
        return sibling(".next");
    }

    /// One that is beside the link already counts: an earlier release left it there, or an operator brought it.
    private Path sibling(String suffix) throws IOException {
        Path besideLink = file.resolveSibling(file.getFileName() + suffix);
        if (Files.exists(besideLink)) return besideLink;
        Path target = DurableFiles.targetOf(file);
        return target.resolveSibling(target.getFileName() + suffix);
    }
}
