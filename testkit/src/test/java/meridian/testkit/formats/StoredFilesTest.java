package meridian.testkit.formats;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import meridian.node.platform.FileDisk;
import meridian.protocol.genesis.Genesis;
import meridian.replica.port.Disk;
import meridian.replica.storage.RecordLog;
import meridian.replica.storage.SnapshotFile;
import meridian.replica.storage.StoredBlock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// What the last four releases stored is read, and written again byte for byte, so a process can go back.
/// `FourthReleaseTest` looks for files that it would not know, and `SealedBytesTest` at sealed segments.
@ParameterizedClass
@ValueSource(strings = {"3.0.0", "4.0.0", "5.0.0", "6.0.0-preview"})
class StoredFilesTest {
    private static final Map<String, Codec> CODECS = Codec.all();

    @TempDir
    Path dir;

    private final String release;

    StoredFilesTest(String release) {
        this.release = release;
    }

    @BeforeEach
    void unpack() throws IOException {
        try (var zip = FileSystems.newFileSystem(Path.of("src/test/fixtures", release + ".zip"));
                var entries = Files.walk(zip.getPath(""))) {
            for (Path entry : entries.skip(1).toList()) Files.copy(entry, dir.resolve(entry.toString()));
        }
    }

    @ParameterizedTest
    @CsvSource({"block-index, replica.Extent", "epochs, protocol.Handover"})
    void theRecordsOfALog(String log, String type) throws Exception {
        assertAllSame(recordsOf(log), through(type));
    }

    @Test
    void blocks() throws Exception {
        assertAllSame(recordsOf("blocks"), record -> StoredBlock.decode(record).encoded());
    }

    @ParameterizedTest
    @CsvSource({"**/manifests/*, client.Manifest.Signed", "**.evidence, client.Forks.KEPT"})
    void aGatewaysFiles(String glob, String type) throws IOException {
        assertAllSame(contentsOf(glob), through(type));
    }

    @Test
    void theGenesis() throws IOException {
        assertAllSame(
                contentsOf("**/genesis.json"), json -> Genesis.fromJson(json).toJson());
    }

    @Test
    void snapshots() throws IOException {
        assertAllSame(contentsOf("**/snapshots/state-*"), this::copyOfSnapshot);
    }

    /// The frames after the first are chunks, in any order, and the label of each has its index in the low bits.
    private byte[] copyOfSnapshot(byte[] bytes) {
        Disk disk = FileDisk.at(dir);
        try (Disk.File original = disk.open("original");
                Disk.File copy = disk.open("copy")) {
            original.truncate(0);
            original.write(0, ByteBuffer.wrap(bytes));
            var read = SnapshotFile.open(original);
            var written = SnapshotFile.create(copy, read.manifest());
            var frames = ByteBuffer.wrap(bytes);
            for (int at = 8 + frames.getInt(4); at < bytes.length; at += 8 + frames.getInt(at + 4)) {
                int index = frames.getInt(at) & 0xFF_FFFF;
                byte[] chunk = read.chunk(index).orElseThrow();
                if (index == frames.getInt(at)) written.addUnpacked(index, chunk);
                else written.add(index, chunk);
            }
            var copied = ByteBuffer.allocate(Math.toIntExact(copy.size()));
            copy.read(0, copied);
            return copied.array();
        }
    }

    private static UnaryOperator<byte[]> through(String type) {
        Codec codec = requireNonNull(CODECS.get(type), type);
        return bytes -> codec.write().apply(codec.decode(bytes));
    }

    private static void assertAllSame(List<byte[]> stored, UnaryOperator<byte[]> rewrite) {
        assertFalse(stored.isEmpty());
        for (byte[] bytes : stored)
            assertArrayEquals(
                    bytes, rewrite.apply(bytes), "A released layout never changes. Give the new form a new name.");
    }

    private List<byte[]> recordsOf(String log) throws Exception {
        var records = new ArrayList<byte[]>();
        Disk folder = FileDisk.at(dir.resolve("cluster/core-1/data")).folder(log);
        try (var opened = RecordLog.open(folder, 1 << 20, new Random(1))) {
            opened.replay(opened.start(), (_, record) -> records.add(record));
        }
        return records;
    }

    private List<byte[]> contentsOf(String glob) throws IOException {
        var contents = new ArrayList<byte[]>();
        try (var files = Files.walk(dir)) {
            for (Path file : files.filter(dir.getFileSystem().getPathMatcher("glob:" + glob)::matches)
                    .toList()) contents.add(Files.readAllBytes(file));
        }
        return contents;
    }
}
