package meridian.client.store;

import static java.util.stream.Collectors.toCollection;
import static meridian.protocol.wire.MalformedException.require;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What one automatic backup consists of: the files of a store's copy, each as the hashes of its pieces.
///
/// @param restartEpoch see [BackupOwner]
/// @param timeMillis when a gateway last showed that it needs these pieces
record Manifest(BackupSummary summary, long restartEpoch, long timeMillis, List<File> files) implements Signable {
    static final int PIECE_BYTES = 32 << 20;

    /// An empty file in the backup of an index that was known to be whole.
    static final String WHOLE = "whole";

    /// The first is of an index of ids.
    private static final int SEALED_VERSION = 2;

    private static final int MAX_LISTED = ObjectStore.MAX_LISTED;
    private static final int MAX_NAME_BYTES = 200;
    private static final Pattern NAME = Pattern.compile("(\\w+/)?\\w[\\w.-]*");

    /// @param name within the copy
    /// @param modifiedNanos with the name and the size, tells its gateway that a file need not be hashed again
    record File(String name, long size, long modifiedNanos, List<Hash> hashes) implements Writable {
        File {
            require(NAME.matcher(name).matches(), "a backup's file has a bad name");
            require(hashes.size() == Math.ceilDiv(size, PIECE_BYTES), "a backup's file has too few or many pieces");
        }

        Stream<Piece> pieces() {
            return IntStream.range(0, hashes.size()).mapToObj(i -> {
                long offset = (long) i * PIECE_BYTES;
                return new Piece(name, offset, (int) Math.min(PIECE_BYTES, size - offset), hashes.get(i));
            });
        }

        static File read(Reader in) {
            return new File(in.text(MAX_NAME_BYTES), in.u64(), in.i64(), in.list(MAX_LISTED, Hash::read));
        }

        @Override
        public void write(Writer out) {
            out.text(name).u64(size).i64(modifiedNanos).list(hashes);
        }
    }

    record Piece(String file, long offset, int size, Hash hash) {}

    record Signed(Manifest manifest, Signature signature) implements Writable {
        static Signed read(Reader in) {
            return new Signed(Manifest.read(in), Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(manifest).put(signature);
        }
    }

    List<Piece> pieces() {
        return files.stream().flatMap(File::pieces).toList();
    }

    Set<Hash> hashes() {
        return files.stream().flatMap(file -> file.hashes().stream()).collect(toCollection(HashSet::new));
    }

    /// Of a backup of [BackupSeries#IDS].
    IndexSummary ids() {
        return (IndexSummary) summary;
    }

    /// How far along the bank's chain or feed it is.
    long reach() {
        return summary instanceof SealedSummary sealed ? sealed.reach() : ids().chainLength();
    }

    boolean isOf(BackupSeries series) {
        return (series == BackupSeries.IDS) == (summary instanceof IndexSummary);
    }

    /// False if [IndexAudit] would say that it cannot tell, which is worth knowing before a terabyte is fetched.
    boolean canBeChecked() {
        return ids().forgotten().ids() == 0 || files.stream().anyMatch(file -> file.name.equals(WHOLE));
    }

    long sizeBytes() {
        return files.stream().mapToLong(File::size).sum();
    }

    Manifest at(long laterMillis) {
        return new Manifest(summary, restartEpoch, laterMillis, files);
    }

    Manifest with(List<File> others) {
        return new Manifest(summary, restartEpoch, timeMillis, others);
    }

    @Override
    public String purpose() {
        return "gateway-backup/1";
    }

    static Manifest read(Reader in) {
        BackupSummary summary =
                in.version(SEALED_VERSION) == SEALED_VERSION ? SealedSummary.read(in) : IndexSummary.read(in);
        return new Manifest(summary, in.u64(), in.u64(), in.list(MAX_LISTED, File::read));
    }

    @Override
    public void write(Writer out) {
        out.version(summary instanceof SealedSummary ? SEALED_VERSION : 1)
                .put(summary)
                .u64(restartEpoch)
                .u64(timeMillis)
                .list(files);
    }
}
