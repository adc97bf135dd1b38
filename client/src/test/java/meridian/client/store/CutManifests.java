package meridian.client.store;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Copies a RocksDB's folder with the end of its list of files lost.
public final class CutManifests {
    private static final int STEP_BYTES = 23;

    private CutManifests() {}

    /// One copy for each of many lengths, from the whole list down.
    public static List<Path> of(Path database, Path scratch) throws IOException {
        String manifest = Files.readString(database.resolve("CURRENT")).strip();
        byte[] whole = Files.readAllBytes(database.resolve(manifest));
        var copies = new ArrayList<Path>();
        for (int length = whole.length; length > 0; length -= STEP_BYTES) {
            Path copy = Files.createDirectories(scratch.resolve("cut-" + length).resolve(database.getFileName()));
            try (DirectoryStream<Path> files = Files.newDirectoryStream(database)) {
                for (Path file : files) Files.copy(file, copy.resolve(file.getFileName()));
            }
            Files.write(copy.resolve(manifest), Arrays.copyOf(whole, length));
            copies.add(copy);
        }
        return copies;
    }
}
