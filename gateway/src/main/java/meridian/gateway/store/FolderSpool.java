package meridian.gateway.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.store.Chores;
import meridian.gateway.letter.Ticket;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// The [Spool] in a gateway's data folder, with a file for each message. A failing disk is logged, and its callers try
/// again.
public final class FolderSpool implements Spool {
    private static final System.Logger LOG = System.getLogger(FolderSpool.class.getName());
    private static final Pattern NAME =
            Pattern.compile("(TO|PAID|FROM)-([0-9]{1,5})-([0-9]{1,18})-MRD([0-9a-f]{16})([0-9a-f]{16})");

    /// An empty file that stands for a message that has ended, until the backup store is rid of it too.
    private static final String ENDED = ".ended";

    private static final String RUN_OUT = ".run-out";

    /// So that no loop waits for a sync, and no other bank for this one's disk. One item always has the same.
    private final List<Chores> writers = Stream.generate(Chores::new).limit(8).toList();

    private final Path folder;
    private final InboxMark mark;
    private final LetterShelf shelf;
    private final Consumer<Side> runOut;
    private final IntPredicate isNeighbour;
    private final Disk disk;
    private volatile Runnable needsRestore = () -> {};

    public FolderSpool(
            Path folder, Path markFile, LetterShelf shelf, Consumer<Side> runOut, IntPredicate isNeighbour, Disk disk) {
        this.folder = folder;
        mark = new InboxMark(markFile, shelf);
        this.shelf = shelf;
        this.runOut = runOut;
        this.isNeighbour = isNeighbour;
        this.disk = disk;
    }

    /// Call it once, at the start.
    ///
    /// @param soon is run on any thread whenever a [#restore] would help
    public void onNeedToRestore(Runnable soon) {
        needsRestore = soon;
    }

    @Override
    public List<Item> items(Side side) {
        return itemsEndingIn("").stream().filter(item -> item.side() == side).toList();
    }

    private List<Item> itemsEndingIn(String suffix) {
        var items = new ArrayList<Item>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                String name = String.valueOf(file.getFileName());
                if (!name.endsWith(suffix)) continue;
                Item item = itemNamed(name.substring(0, name.length() - suffix.length()), (int)
                        file.toFile().length());
                if (item != null) items.add(item);
            }
        } catch (NoSuchFileException _) {
            return List.of();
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
            needsRestore.run();
            return null;
        }
    }

    @Override
    public void remove(Item item) {
        onWriter(item, () -> {
            if (!shelf.mayHave(item)) {
                Files.deleteIfExists(fileOf(item));
                return;
            }
            // A full disk still takes a new name.
            rename(item, ENDED);
            if (Files.exists(folder)) Files.write(fileOf(item, ENDED), new byte[0]);
            if (!shelf.isListed()) return;
            var _ = shelf.remove(item).thenAccept(isGone -> {
                if (isGone) forgetEnd(item);
                else needsRestore.run();
            });
        });
    }

    @Override
    public void discard(Item item) {
        onWriter(item, () -> Files.deleteIfExists(fileOf(item)));
        writerOf(item).execute(needsRestore);
    }

    @Override
    public void setAside(Item item) {
        runOut.accept(item.side());
        onWriter(item, () -> rename(item, RUN_OUT));
    }

    /// Deletes from the backup store what has ended, puts back from there what is missing or differs here, and runs
    /// `then` if there was any. It blocks, and says whether nothing is left to try again.
    public boolean restore(Runnable then) {
        List<Item> shelved = shelf.list();
        if (shelved == null) return false;
        boolean isWhole = true;
        boolean hasRestored = false;
        for (Item item : shelved) {
            byte[] letter = shelf.read(item);
            isWhole &= letter != null;
            if (letter == null || letter.length == 0 || has(item, letter)) continue;
            isWhole &= CompletableFuture.supplyAsync(() -> putBack(item, letter), writerOf(item))
                    .join();
            hasRestored = true;
        }
        if (hasRestored) then.run();
        return deleteEnded() && isWhole;
    }

    private boolean has(Item item, byte[] letter) {
        try {
            return Arrays.equals(letter, Files.readAllBytes(fileOf(item)));
        } catch (IOException _) {
            return false;
        }
    }

    /// It may have ended since its copy was read.
    private boolean putBack(Item item, byte[] letter) {
        return !shelf.mayHave(item) || Files.exists(fileOf(item, ENDED)) || write(fileOf(item), letter);
    }

    private boolean deleteEnded() {
        try {
            for (Item item : itemsEndingIn(ENDED)) {
                if (shelf.mayHave(item) && !shelf.delete(item)) return false;
                forgetEnd(item);
            }
            return true;
        } catch (UncheckedIOException e) {
            report("list", e);
            return false;
        }
    }

    private void forgetEnd(Item item) {
        onWriter(item, () -> Files.deleteIfExists(fileOf(item, ENDED)));
    }

    private void rename(Item item, String suffix) throws IOException {
        if (Files.exists(fileOf(item))) Files.move(fileOf(item), fileOf(item, suffix), ATOMIC_MOVE);
    }

    @FunctionalInterface
    private interface Deletion {
        void run() throws IOException;
    }

    private void onWriter(Item item, Deletion deletion) {
        writerOf(item).execute(() -> {
            try {
                deletion.run();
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
        return disk.name();
    }

    @Override
    public boolean mayBeOn(long named) {
        return disk.mayBe(named);
    }

    @Override
    public @Nullable Mark mark() {
        return mark.read();
    }

    @Override
    public CompletableFuture<Boolean> putMark(Mark next) {
        return CompletableFuture.supplyAsync(() -> mark.write(next), writers.getFirst());
    }

    /// See [InboxMark#shelve].
    public void shelveMark() {
        mark.shelve();
    }

    private boolean write(Path file, byte[] content) {
        try {
            if (!Files.exists(folder)) SecretFiles.createFolder(folder);
            DurableFiles.replace(file, content);
            return true;
        } catch (IOException e) {
            report("write to", e);
            return false;
        }
    }

    private Path fileOf(Item item) {
        return fileOf(item, "");
    }

    private Path fileOf(Item item, String suffix) {
        return folder.resolve(nameOf(item) + suffix);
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

    private void report(String verb, Exception failure) {
        LOG.log(Level.ERROR, "cannot " + verb + " the waiting messages in " + folder + ": " + failure);
    }
}
