package meridian.transport;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/// Harms each file of a folder in every way that a disk or an operator might, and has each result checked.
public final class Harms {
    private static final int CUT_STEP_BYTES = 59;
    private static final int MIXTURES = 10;

    /// It may change the folder.
    public interface Check {
        void accept(Path harmed) throws Exception;
    }

    private interface Deed {
        void on(Path folder) throws IOException;
    }

    private record Harm(String name, Deed deed) {}

    private final long seed;
    private final Random random;
    private final Path whole;
    private final List<Harm> harms = new ArrayList<>();

    /// @param others older or foreign copies, whose files are swapped in
    public Harms(long seed, Path whole, List<Path> others) throws IOException {
        this.seed = seed;
        this.whole = whole;
        random = new Random(seed);
        for (Path file : filesOf(whole)) {
            damage(file, Files.readAllBytes(whole.resolve(file)));
            Path other = others.get(random.nextInt(others.size()));
            var alike = filesOf(other).stream()
                    .filter(each -> kindOf(each).equals(kindOf(file)))
                    .toList();
            if (!alike.isEmpty()) swapIn(other.resolve(alike.get(random.nextInt(alike.size()))), file);
        }
        for (Path other : others) mixWith(other);
        List<Harm> single = List.copyOf(harms);
        for (int i = 0; i < MIXTURES; i++) {
            Harm first = single.get(random.nextInt(single.size()));
            Harm second = single.get(random.nextInt(single.size()));
            add(first.name + ", and " + second.name, folder -> {
                first.deed.on(folder);
                second.deed.on(folder);
            });
        }
    }

    /// Each harmed copy has the name of the whole folder, and lies in `scratch`.
    public void checkEach(Path scratch, Check check) throws IOException {
        Path copy = scratch.resolve(whole.getFileName());
        for (Harm harm : harms) {
            harm.deed.on(copy(whole, copy));
            try {
                check.accept(copy);
            } catch (Exception | AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + harm.name + ": " + e, e);
            }
            try (var left = Files.walk(copy)) {
                for (Path file : left.toList().reversed()) Files.delete(file);
            }
        }
    }

    /// As `cp -a` does, also onto a folder that exists. It takes the files as they are at one moment, so a copy of a
    /// folder that is in use is what a killed process leaves.
    public static Path copy(Path from, Path onto) throws IOException {
        Map<Path, byte[]> files = null;
        while (files == null) files = readUnlessChanging(from);
        for (Map.Entry<Path, byte[]> file : files.entrySet()) {
            Path place = onto.resolve(file.getKey());
            Files.createDirectories(requireNonNull(place.getParent()));
            Files.deleteIfExists(place);
            Files.write(place, file.getValue());
        }
        return onto;
    }

    private static @Nullable Map<Path, byte[]> readUnlessChanging(Path folder) throws IOException {
        try {
            List<List<Object>> before = stateOf(folder);
            var files = new HashMap<Path, byte[]>();
            for (Path file : filesOf(folder)) files.put(file, Files.readAllBytes(folder.resolve(file)));
            return files.size() == before.size() && before.equals(stateOf(folder)) ? files : null;
        } catch (UncheckedIOException | NoSuchFileException e) {
            if (Files.notExists(folder) || !(requireNonNullElse(e.getCause(), e) instanceof NoSuchFileException))
                throw e;
            return null;
        }
    }

    private static List<List<Object>> stateOf(Path folder) throws IOException {
        var state = new ArrayList<List<Object>>();
        for (Path file : filesOf(folder)) {
            var now = Files.readAttributes(folder.resolve(file), BasicFileAttributes.class);
            state.add(List.of(file, now.size(), now.lastModifiedTime()));
        }
        return state;
    }

    private void damage(Path file, byte[] bytes) {
        add(file + " is deleted", folder -> Files.deleteIfExists(folder.resolve(file)));
        if (bytes.length == 0) return;
        int step = kindOf(file).contains("MANIFEST") ? CUT_STEP_BYTES : bytes.length;
        for (int length = random.nextInt(step); length < bytes.length; length += step)
            replace(file, "is cut to " + length, Arrays.copyOf(bytes, length));

        int at = random.nextInt(bytes.length);
        byte[] flipped = bytes.clone();
        flipped[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        replace(file, "is flipped at " + at, flipped);

        int from = random.nextInt(bytes.length);
        byte[] zeroed = bytes.clone();
        Arrays.fill(zeroed, from, Math.min(bytes.length, from + 512), (byte) 0);
        replace(file, "is zeroed from " + from, zeroed);
    }

    private void mixWith(Path other) throws IOException {
        for (Path file : filesOf(other)) {
            boolean isSame =
                    Files.exists(whole.resolve(file)) && Files.mismatch(whole.resolve(file), other.resolve(file)) < 0;
            if (!isSame) swapIn(other.resolve(file), file);
        }
        add(other + " is copied onto it", folder -> copy(other, folder));
        add("it is copied onto " + other, folder -> copy(whole, copy(other, folder)));
    }

    private void swapIn(Path source, Path file) throws IOException {
        replace(file, "comes from " + source, Files.readAllBytes(source));
    }

    private void replace(Path file, String how, byte[] content) {
        add(file + " " + how, folder -> Files.write(folder.resolve(file), content));
    }

    private void add(String name, Deed deed) {
        harms.add(new Harm(name, deed));
    }

    private static String kindOf(Path file) {
        return file.toString().replaceAll("\\d+", "#");
    }

    /// But for those that RocksDB writes only for people to read.
    private static List<Path> filesOf(Path folder) throws IOException {
        try (var files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile)
                    .filter(file -> !file.getFileName().toString().matches("(LOG|OPTIONS).*"))
                    .map(folder::relativize)
                    .sorted()
                    .toList();
        }
    }
}
