package meridian.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.OpeningBalances;
import meridian.transport.process.DurableFiles;

/// The files that banks pass to each other. None holds a secret, and any may come from a hostile bank.
public final class PublicFiles {
    private static final long MAX_BYTES = 2_000_000_000;

    private PublicFiles() {}

    /// A refusal names the file.
    public static <T> T read(Path file, Function<byte[], T> parser) {
        try {
            if (Files.size(file) > MAX_BYTES) throw new CommandFailure(file + " is too large");
            return parser.apply(Files.readAllBytes(file));
        } catch (MalformedException e) {
            throw new CommandFailure(file + ": " + e.getMessage(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// These may be of any size, and stay in the file.
    public static OpeningBalances openingBalances(Path file) {
        try {
            return OpeningBalances.read(() -> Files.newInputStream(file));
        } catch (MalformedException e) {
            throw new CommandFailure(file + ": " + e.getMessage(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> List<T> readAll(List<Path> files, Function<byte[], T> parser) {
        return files.stream().map(file -> read(file, parser)).toList();
    }

    /// Replaces the file in one durable step, and prints its path as the command's result.
    public static void publish(Path file, byte[] content) throws IOException {
        DurableFiles.replaceAmongOthers(file, content);
        Terminal.out().println(file);
    }
}
