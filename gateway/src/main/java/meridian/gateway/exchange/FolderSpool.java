package meridian.gateway.exchange;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.store.Chores;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// The [Spool] in a gateway's data folder, with a file for each message. A failing disk is logged, and its callers try
/// again.
final class FolderSpool implements Spool {
    private static final System.Logger LOG = System.getLogger(FolderSpool.class.getName());
    private static final Pattern NAME =
            Pattern.compile("(TO|PAID|FROM)-([0-9]{1,5})-([0-9]{1,18})-MRD([0-9a-f]{16})([0-9a-f]{16})");

    /// So that no loop waits for a sync, and no other bank for this one's disk. One item always has the same.
    private final List<Chores> writers = Stream.generate(Chores::new).limit(8).toList();

    private final Path folder;
    private final Path markFile;
    private final LetterShelf shelf;
    private final Consumer<Side> runOut;
    private final IntPredicate isNeighbour;
    private final LongSupplier disk;

    FolderSpool(
            Path folder,
            Path markFile,
            LetterShelf shelf,
            Consumer<Side> runOut,
            IntPredicate isNeighbour,
            LongSupplier disk) {
        this.folder = folder;
        this.markFile = markFile;
        this.shelf = shelf;
        this.runOut = runOut;
        this.isNeighbour = isNeighbour;
        this.disk = disk;
    }

    @Override
    public List<Item> items(Side side) {
        if (!Files.exists(folder)) return List.of();
        var items = new ArrayList<Item>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Item item = itemNamed(
                        String.valueOf(file.getFileName()), (int) file.toFile().length());
                if (item != null && item.side() == side) items.add(item);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the waiting messages in " + folder, e);
        }
        items.sort(Comparator.comparingLong(Item::madeMs));
        return items;
    }

    @Override
    public CompletableFuture<Boolean> put(Item item, byte[] letter) {
        return CompletableFuture.supplyAsync(() -> write(fileOf(item), letter), writerOf(item));
    }

    @Override
    public CompletableFuture<Boolean> shelve(Item item, byte[] letter) {
        return shelf.put(item, letter);
    }

    @Override
    public byte @Nullable [] read(Item item) {
        try {
            return Files.readAllBytes(fileOf(item));
        } catch (NoSuchFileException _) {
            return new byte[0];
        } catch (IOException e) {
            report("read from", e);
            return null;
        }
    }

    @Override
    public void remove(Item item) {
        shelf.remove(item);
        writerOf(item).execute(() -> {
            try {
                Files.deleteIfExists(fileOf(item));
            } catch (IOException e) {
                report("delete from", e);
            }
        });
    }

    @Override
    public boolean isSharedWith(int bank) {
        return isNeighbour.test(bank);
    }

    @Override
    public long disk() {
        return disk.getAsLong();
    }

    @Override
    public void countRunOut(Side side) {
        runOut.accept(side);
    }

    @Override
    public @Nullable Mark mark() {
        try {
            byte[] stored = Files.readAllBytes(markFile);
            var in = new Reader(stored);
            var mark = new Mark(Math.max(1, in.u64()), in.u32(), in.u32());
            MalformedException.require(Arrays.equals(stored, encode(mark)), "it is damaged");
            return mark;
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException | MalformedException e) {
            LOG.log(Level.ERROR, "cannot read " + markFile + ", so the inbox may omit older credits of the feed: " + e);
            return null;
        }
    }

    @Override
    public CompletableFuture<Boolean> putMark(Mark mark) {
        return CompletableFuture.supplyAsync(() -> write(markFile, encode(mark)), writers.getFirst());
    }

    private static byte[] encode(Mark mark) {
        Writable place = out -> out.u64(mark.height()).u32(mark.index()).u32(mark.restarts());
        return new Writer().put(place).put(Sha256.of("inbox-mark/1", place)).toBytes();
    }

    private boolean write(Path file, byte[] content) {
        try {
            if (file.startsWith(folder) && !Files.exists(folder)) SecretFiles.createFolder(folder);
            DurableFiles.replace(file, content);
            return true;
        } catch (IOException e) {
            report("write to", e);
            return false;
        }
    }

    private Path fileOf(Item item) {
        return folder.resolve(nameOf(item));
    }

    static String nameOf(Item item) {
        return item.side() + "-" + item.bank() + "-" + item.madeMs() + "-" + item.ref();
    }

    /// Null if that is no message's name.
    static @Nullable Item itemNamed(String text, int bytes) {
        Matcher name = NAME.matcher(text);
        if (!name.matches()) return null;
        var ref = new Ticket.Ref(
                HexFormat.fromHexDigitsToLong(name.group(4)), HexFormat.fromHexDigitsToLong(name.group(5)));
        return new Item(
                Side.valueOf(name.group(1)),
                Integer.parseInt(name.group(2)),
                ref,
                Long.parseLong(name.group(3)),
                bytes);
    }

    private Executor writerOf(Item item) {
        return writers.get(Math.floorMod(item.ref().low(), writers.size()));
    }

    private void report(String verb, IOException failure) {
        LOG.log(Level.ERROR, "cannot " + verb + " the waiting messages in " + folder + ": " + failure);
    }
}
