package meridian.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;

/// What changes whenever one of some files is written, replaced or removed, also behind a symbolic link.
public record FileStamps(List<List<?>> stamps) {
    /// Equal to those of no files.
    public static final FileStamps UNREAD = new FileStamps(List.of(List.of()));

    /// Take them before reading the files, so that a change in between is seen the next time.
    public static FileStamps of(List<Path> files) {
        return new FileStamps(files.stream().<List<?>>map(FileStamps::stampOf).toList());
    }

    private static List<?> stampOf(Path file) {
        try {
            var seen = Files.readAttributes(file, BasicFileAttributes.class);
            return Arrays.asList(file, seen.fileKey(), seen.lastModifiedTime(), seen.size());
        } catch (IOException _) {
            return List.of(file);
        }
    }
}
