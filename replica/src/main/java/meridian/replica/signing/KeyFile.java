package meridian.replica.signing;

import java.nio.ByteBuffer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// The voting key's secret seed on disk: a version, the seed, and a checksum.
final class KeyFile {
    private static final String NAME = SigningRecord.KEY_FILE;
    private static final String PARTIAL = "voting.key.new";
    private static final int VERSION = 1;
    private static final int BYTES = 1 + SignatureScheme.SEED_BYTES + Hash.BYTES;

    private KeyFile() {}

    /// The seed, or null if the file is missing or damaged.
    static byte @Nullable [] load(Disk folder) {
        if (!folder.list().contains(NAME)) return null;
        var content = ByteBuffer.allocate(BYTES);
        try (var file = folder.open(NAME)) {
            file.read(0, content);
        }
        var in = new Reader(content.array());
        int version = in.u8();
        byte[] seed = in.raw(SignatureScheme.SEED_BYTES);
        if (!Hash.read(in).equals(checksum(version, seed))) return null;
        if (version != VERSION) throw new IllegalStateException("the voting key has the unknown version " + version);
        return seed;
    }

    static void store(Disk folder, byte[] seed) {
        try (var file = folder.open(PARTIAL)) {
            file.write(
                    0,
                    new Writer()
                            .u8(VERSION)
                            .raw(seed)
                            .put(checksum(VERSION, seed))
                            .view());
            file.sync();
        }
        folder.rename(PARTIAL, NAME);
        folder.sync();
    }

    /// The file may have a second name, so it is emptied first.
    static void destroy(Disk folder) {
        if (folder.list().contains(NAME)) {
            try (var file = folder.open(NAME)) {
                file.truncate(0);
                file.sync();
            }
        }
        folder.delete(NAME);
        folder.sync();
    }

    private static Hash checksum(int version, byte[] seed) {
        return Sha256.of("voting key file", out -> out.u8(version).raw(seed));
    }
}
