package meridian.cli.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import meridian.node.platform.FileDisk;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StorageSettings;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;

/// A node that is catching up stores blocks before the certificate that follows them. A backup may be another bank's,
/// so a restored node does not take its word for those, and fetches them again.
final class UnprovenBlocks {
    private UnprovenBlocks() {}

    /// Writes the block log of an unfinished restore anew, without these heights.
    static void drop(List<HeightRange> unproven, Path data) throws IOException {
        Path whole = data.resolve("whole-log");
        SecretFiles.createFolder(whole);
        for (String folder : BlockLog.FOLDERS) Files.move(data.resolve(folder), whole.resolve(folder));
        FileDisk from = FileDisk.at(whole);
        FileDisk to = FileDisk.at(data);
        try {
            copy(logOn(from), logOn(to), unproven);
        } finally {
            from.files().closeAll();
            to.files().closeAll();
        }
        DurableFiles.deleteTree(whole);
    }

    private static void copy(BlockLog from, BlockLog to, List<HeightRange> unproven) {
        for (HeightRange held : from.ranges()) {
            for (HeightRange kept : held.without(unproven)) {
                for (long height = kept.first(); height <= kept.last(); height++)
                    to.append(requireNonNull(from.read(height)));
            }
        }
        to.sync();
    }

    private static BlockLog logOn(FileDisk disk) {
        return new BlockLog(disk, StorageSettings.defaults().segmentBytes(), new SecureRandom());
    }
}
