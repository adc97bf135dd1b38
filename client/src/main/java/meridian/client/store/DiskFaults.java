package meridian.client.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.transport.process.DurableFiles;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/// Tells damage from a passing error, for all of a gateway's files. Only what is damaged may be replaced. After any
/// other error, such as a full disk or too many open files, the files stay as they are and are tried again.
public final class DiskFaults {
    /// These are RocksDB's own words. The cause that follows them is in the language of the host's locale.
    private static final Pattern FAILED_READ =
            Pattern.compile("While (?:pread|reading)[^:]*: (.+?(?:\\d\\.sst|\\d\\.log|MANIFEST-\\d+|CURRENT)): ");

    private static final String MISSING_FILE = "No such file";

    /// RocksDB reports a table that it cannot open at its start as a corruption, and quotes the cause.
    private static final String WRAPPED_IO_ERROR = "IO error: ";

    private static final Set<Status.Code> PASSING = Set.of(
            Status.Code.Busy,
            Status.Code.TimedOut,
            Status.Code.TryAgain,
            Status.Code.Aborted,
            Status.Code.ShutdownInProgress);

    private DiskFaults() {}

    /// It may read a file again to find out.
    public static boolean isDamage(RocksDBException failure) {
        Status status = failure.getStatus();
        if (status == null) return true;
        String message = String.valueOf(failure.getMessage());
        if (status.getCode() != Status.Code.IOError && !message.contains(WRAPPED_IO_ERROR))
            return !PASSING.contains(status.getCode());
        Matcher read = FAILED_READ.matcher(message);
        return message.contains(MISSING_FILE) || (read.find() && isLost(Path.of(read.group(1))));
    }

    static boolean isMissingFile(RocksDBException failure) {
        return String.valueOf(failure.getMessage()).contains(MISSING_FILE);
    }

    /// Whether the disk gave no bytes, and not wrong ones.
    public static boolean isFailedRead(RocksDBException failure) {
        return FAILED_READ.matcher(String.valueOf(failure.getMessage())).find();
    }

    /// The bytes of a small file, for its reader to check. There are none if it is missing or has a bad sector.
    ///
    /// @throws IOException if the error may pass
    public static byte[] read(Path file) throws IOException {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            if (e instanceof NoSuchFileException || isLost(file)) return new byte[0];
            throw e;
        }
    }

    /// Whether it is missing, or opens and still cannot be read while its disk works for another file.
    private static boolean isLost(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            return !canBeRead(in) && worksBeside(file);
        } catch (IOException e) {
            return e instanceof NoSuchFileException;
        }
    }

    private static boolean canBeRead(InputStream in) {
        try {
            in.transferTo(OutputStream.nullOutputStream());
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean worksBeside(Path file) throws IOException {
        Path probe = file.resolveSibling("probe-" + UUID.randomUUID());
        try {
            DurableFiles.write(probe, new byte[1]);
            return Files.readAllBytes(probe).length == 1;
        } finally {
            Files.deleteIfExists(probe);
        }
    }
}
