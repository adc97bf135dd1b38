package meridian.gateway.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import meridian.client.store.RocksResources;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.LRUCache;

/// Harms single files at random.
record StoreHarms(Random random) {
    /// Returns what it has done.
    ///
    /// @param others from which one of the same kind may take its place
    String harm(Path file, List<Path> others) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int at = random.nextInt(Math.max(1, bytes.length));
        List<Path> alike = others.stream()
                .filter(other -> kindOf(other).equals(kindOf(file)))
                .toList();
        String name = file.getFileName().toString();
        return switch (bytes.length == 0 ? 0 : random.nextInt(alike.isEmpty() ? 4 : 6)) {
            case 0 -> {
                Files.delete(file);
                yield name + " is deleted";
            }
            case 1 -> flip(file);
            case 2 -> {
                Files.write(file, Arrays.copyOf(bytes, at));
                yield name + " is cut to " + at;
            }
            case 3 -> {
                Arrays.fill(bytes, at, Math.min(bytes.length, at + 512), (byte) 0);
                Files.write(file, bytes);
                yield name + " is zeroed from " + at;
            }
            default -> {
                Path other = anyOf(alike);
                Files.write(file, Files.readAllBytes(other));
                yield name + " gets the bytes of " + other;
            }
        };
    }

    /// In place, so that a process that has the file open sees it.
    String flip(Path file) throws IOException {
        if (Files.size(file) == 0) return "nothing is flipped";
        try (var open = new RandomAccessFile(file.toFile(), "rw")) {
            long at = random.nextLong(Math.max(1, open.length()));
            open.seek(at);
            int flipped = open.read() ^ (1 << random.nextInt(Byte.SIZE));
            open.seek(at);
            open.write(flipped);
            return file.getFileName() + " is flipped at " + at;
        }
    }

    /// Each kind is as likely as any other, however few files it has.
    Path anyOfAnyKind(List<Path> files) {
        String kind = anyOf(files.stream().map(StoreHarms::kindOf).distinct().toList());
        return anyOf(files.stream().filter(file -> kindOf(file).equals(kind)).toList());
    }

    <T> T anyOf(List<T> all) {
        return all.get(random.nextInt(all.size()));
    }

    /// Gives the stores that are opened from now on an empty cache, as a new process has. RocksDB knows a block by the
    /// file's own id, so it would otherwise never read a harmed one again. No store may be opening meanwhile.
    static void emptyTheCache() {
        RocksResources.requireLibrary();
        try (var cache = new LRUCache(96 << 20)) {
            for (Field field :
                    Class.forName("meridian.client.table.TableOptions").getDeclaredFields()) {
                if (field.getType() != ColumnFamilyOptions.class) continue;
                field.setAccessible(true);
                var family = (ColumnFamilyOptions) field.get(null);
                family.setTableFormatConfig(((BlockBasedTableConfig) family.tableFormatConfig()).setBlockCache(cache));
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the store's options have moved", e);
        }
    }

    static boolean hasBytes(Path file, byte[] bytes) {
        try {
            return Arrays.equals(bytes, Files.readAllBytes(file));
        } catch (IOException _) {
            return false;
        }
    }

    /// None if the folder is missing. Nothing may be changing it.
    static List<Path> filesUnder(Path folder, String pattern) throws IOException {
        if (Files.notExists(folder)) return List.of();
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile)
                    .filter(file -> file.getFileName().toString().matches(pattern))
                    .sorted()
                    .toList();
        }
    }

    private static String kindOf(Path file) {
        return file.getFileName().toString().replaceAll("[-0-9a-f]", "");
    }
}
