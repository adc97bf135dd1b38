package meridian.client.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// The manifest of the last whole backup that a data folder made or came from. Without it, the next backup hashes every
/// file and reads every piece back.
record LastBackup(Path file) {
    static LastBackup in(Path data) {
        return new LastBackup(data.resolve("last-backup"));
    }

    static LastBackup in(Path data, BackupSeries series) {
        return series == BackupSeries.IDS ? in(data) : new LastBackup(data.resolve("last-backup-" + series.label()));
    }

    @Nullable
    Manifest read() {
        try {
            return Reader.decode(Files.readAllBytes(file), in -> {
                Hash stored = Hash.read(in);
                Manifest manifest = Manifest.read(in);
                MalformedException.require(stored.equals(checksum(manifest)), "wrong checksum");
                return manifest;
            });
        } catch (IOException | MalformedException _) {
            return null;
        }
    }

    void write(Manifest manifest) throws IOException {
        DurableFiles.replace(
                file, new Writer().put(checksum(manifest)).put(manifest).toBytes());
    }

    private static Hash checksum(Manifest manifest) {
        return Sha256.of("gateway-last-backup/1", manifest);
    }
}
