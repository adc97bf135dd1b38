package meridian.client.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import meridian.transport.process.DurableFiles;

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

    /// The files of an index. The root of a file system also has a folder of its own.
    static List<Path> indexFiles(Path index) throws IOException {
        return list(index).stream().filter(file -> !file.endsWith("lost+found")).toList();
    }

    /// Its folder stays if it is a link or a mount point, since the operator has put the index there.
    static void deleteIndex(Path index) throws IOException {
        for (Path file : indexFiles(index)) DurableFiles.deleteTree(file);
        if (!Files.isSymbolicLink(index)) {
            var _ = index.toFile().delete();
        }
    }

    /// Puts one index in the place of another. If a crash cuts it short, the target has no `CURRENT`, and so no index.
    static void moveIndex(Path from, Path to) throws IOException {
        deleteIndex(to);
        if (Files.notExists(to) && !Files.isSymbolicLink(from) && from.toFile().renameTo(to.toFile())) {
            DurableFiles.keep(to);
            return;
        }
        DurableFiles.createFolder(to);
        var files = new ArrayList<>(indexFiles(from));
        files.sort(Comparator.comparing(file -> file.endsWith("CURRENT")));
        for (Path file : files) DurableFiles.copy(file, to.resolve(file.getFileName()));
        deleteIndex(from);
    }
}
