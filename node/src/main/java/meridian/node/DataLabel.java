package meridian.node;

import java.nio.file.Path;
import meridian.protocol.crypto.Hash;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.follower.FollowerListener;
import meridian.replica.port.Disk;
import meridian.transport.process.StartupException;

/// An empty file whose name says which ledger a data folder belongs to. Without it, a node that was given the wrong
/// genesis would take all that it has stored for damage, and replace it. The first certificate writes the label, so a
/// first start with the wrong genesis leaves none behind.
final class DataLabel implements FollowerListener {
    private static final String PREFIX = "ledger-";

    private final Disk disk;
    private final String name;
    private boolean written;

    DataLabel(Disk disk, Path folder, Hash ledger) {
        this.disk = disk;
        this.name = PREFIX + ledger;
        for (String file : disk.list()) {
            if (file.equals(name)) written = true;
            else if (file.startsWith(PREFIX)) {
                throw new StartupException(
                        "wrong_genesis",
                        folder + " holds the ledger " + file.substring(PREFIX.length()) + ", not " + ledger);
            }
        }
    }

    /// Whether the folder has held a certificate.
    boolean exists() {
        return written;
    }

    @Override
    public void certified(Certificate<Commit> certificate, EpochChain epochs) {
        if (written) return;
        written = true;
        disk.open(name).close();
    }
}
