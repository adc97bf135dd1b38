package meridian.gateway.iso;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import meridian.protocol.roster.Roster;

/// The [Directory] that a process uses. It is read again only on request: a file that was caught half written could
/// name `B07-12` where `B07-123` is meant.
public final class DirectoryFile {
    private static final System.Logger LOG = System.getLogger(DirectoryFile.class.getName());

    private final Path file;
    private final AtomicReference<Directory> current;

    /// A process starts from a roster that may be older than the file, so a bank that it lacks is no mistake yet.
    /// Nor does a column too many keep its banks from paying.
    public DirectoryFile(Path file, Roster atStart) {
        this.file = file;
        var unknown = new TreeSet<String>();
        var columns = DirectoryRows.COLUMNS.warningOfOthers(warning -> LOG.log(Level.WARNING, warning));
        current =
                new AtomicReference<>(new Directory(DirectoryRows.read(file, columns, atStart, unknown::add), atStart));
        if (!unknown.isEmpty()) {
            LOG.log(Level.WARNING, file + " names " + unknown + "; those rows count once the ledger lists that bank");
        }
    }

    public Directory under(Roster roster) {
        return current.updateAndGet(directory -> directory.under(roster));
    }

    /// If it throws, the earlier table stays in use.
    public synchronized Directory reload(Roster roster) {
        Directory read = Directory.read(file, roster);
        current.set(read);
        return read;
    }
}
