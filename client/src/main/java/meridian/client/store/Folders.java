package meridian.client.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/// Lists and deletes whole folders.
final class Folders {
    private Folders() {}

    /// By name; none if the folder is missing.
    static List<Path> list(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) return List.of();
        try (var files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    /// The files in a folder and in all below it.
    static List<Path> filesUnder(Path folder) throws IOException {
        try (var files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    static void delete(Path folder) throws IOException {
        for (Path file : list(folder)) {
            if (Files.isDirectory(file, NOFOLLOW_LINKS)) delete(file);
            else Files.delete(file);
        }
        Files.deleteIfExists(folder);
    }
}
