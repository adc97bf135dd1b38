package meridian.testkit.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.replica.port.Disk;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.storage.SealingTest.Released;
import org.junit.jupiter.api.Test;

/// This build seals a log into the very bytes that the previous release did, so each reads the other's segments.
/// With `-Dmeridian.record=true` the test first records an archive that is missing.
class SealedBytesTest {
    private static final Path RECORDED = Path.of("src/test/fixtures/3.0.0-sealed.zip");

    @Test
    void segmentsTheirIndexAndTheirObjectsAreThoseOfThePreviousRelease() throws IOException {
        Map<String, byte[]> sealed = seal();
        boolean isToRecord = System.getProperty("meridian.record") != null && !Files.exists(RECORDED);
        try (var zip = FileSystems.newFileSystem(RECORDED, Map.of("create", isToRecord))) {
            for (var file : sealed.entrySet()) {
                Path recorded = zip.getPath(file.getKey());
                if (isToRecord)
                    Files.write(
                            Files.createDirectories(requireNonNull(recorded.getParent()))
                                    .resolve(recorded.getFileName()),
                            file.getValue());
                assertArrayEquals(Files.readAllBytes(recorded), file.getValue(), file.getKey() + " has changed");
            }
            try (var files = Files.walk(zip.getPath("/"))) {
                assertEquals(files.filter(Files::isRegularFile).count(), sealed.size());
            }
        }
    }

    private static Map<String, byte[]> seal() throws IOException {
        var files = new TreeMap<String, byte[]>();
        Released node = SealingTest.released("3.0.0", new Dice(1));
        node.open(null).run(3).assertHolds(node.records());
        for (String name : List.of("sealed", "sealed-index")) {
            Disk folder = node.volume().disk().folder(name);
            folder.list().forEach(file -> files.put(name + "/" + file, bytesOf(folder, file)));
        }
        var bucket = new SimBucket(new Dice(1));
        node.open(bucket.clientOf(null)).run(3).assertHolds(node.records());
        bucket.objects().forEach((name, bytes) -> files.put("objects/" + name, bytes));
        return files;
    }

    private static byte[] bytesOf(Disk folder, String name) {
        try (Disk.File file = folder.open(name)) {
            var bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
            file.read(0, bytes);
            return bytes.array();
        }
    }
}
