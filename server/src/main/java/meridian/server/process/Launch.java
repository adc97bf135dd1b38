package meridian.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Function;
import meridian.transport.device.RefusedPins;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.Fatal;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// The command line of a node or gateway: `SETTINGS [--data DIR]`.
///
/// @param data replaces the data folder that the settings name
public record Launch(Path settings, @Nullable Path data) {
    /// The whole life of a server's `main`. It never returns: the process ends by a [PlannedStop] or through [Fatal].
    ///
    /// @param start returns the certificate with which it now takes calls, or no bytes
    public static void serve(String[] arguments, Function<Launch, byte[]> start) throws InterruptedException {
        Locale.setDefault(Locale.ROOT);
        JsonLog.install("starting");
        JsonLog.takeOverStandardStreams();
        PlannedStop.install();
        Thread.setDefaultUncaughtExceptionHandler(Fatal::stop);
        announceListening(start.apply(parse(arguments)));
        HeapToucher.start();
        LateNiceness.start();
        LateOptimising.start();
        Thread.currentThread().join();
    }

    /// Creates the file that `-Dmeridian.listening` names, for a launcher that waits. It holds the certificate that
    /// the process serves, since the file that the settings name may be renewed while it runs.
    public static void announceListening(byte[] certificate) {
        String file = System.getProperty("meridian.listening");
        try {
            if (file != null) Files.write(Path.of(file), certificate);
        } catch (IOException e) {
            throw new StartupException("disk_failed", "cannot create " + file + ": " + e.getMessage());
        }
    }

    /// Keeps the key of that certificate beside it, for a process that demands one of its callers. Its own files may
    /// be halfway through a renewal when a command needs the pair.
    ///
    /// @param pem null if no caller needs one
    public static void keepKeyForCommands(byte @Nullable [] pem) {
        String file = System.getProperty("meridian.listening");
        if (file == null) return;
        Path key = keyBeside(Path.of(file));
        try {
            if (pem == null) Files.deleteIfExists(key);
            else DurableFiles.replace(key, pem, SecretFiles.ownerOnly());
        } catch (IOException e) {
            throw new StartupException("disk_failed", "cannot create " + key + ": " + e.getMessage());
        }
    }

    public static Path keyBeside(Path listening) {
        return listening.resolveSibling(listening.getFileName() + ".key");
    }

    static Launch parse(String[] arguments) {
        if (arguments.length == 1) return new Launch(Path.of(arguments[0]), null);
        if (arguments.length == 3 && arguments[1].equals("--data")) {
            return new Launch(Path.of(arguments[0]), Path.of(arguments[2]));
        }
        throw new StartupException("usage", "the arguments are SETTINGS_FILE [--data DIR]");
    }

    /// Settles which folder holds the process's data, and returns it.
    public Path useData(Path configured) {
        Path folder = data == null ? configured : data;
        RefusedPins.keepIn(folder);
        return folder;
    }
}
