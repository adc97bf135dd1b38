package meridian.gateway.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.post.Letter;
import meridian.client.store.DiskFaults;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// The messages that earlier releases kept, each in a file or in an object of the backup store. One that has run out
/// is still left as such a file, so that the operator can give it back. Every call may block.
///
/// @param folder of the files
/// @param shelf the folder of the objects
/// @param isSound checks a message against its ref, since a file has no checksum
record FormerLetters(Path folder, ObjectStore store, String shelf, SaltKeys keys, BiPredicate<Item, byte[]> isSound) {
    private static final System.Logger LOG = System.getLogger(FormerLetters.class.getName());
    private static final Pattern NAME =
            Pattern.compile("(TO|PAID|FROM)-([0-9]{1,5})-([0-9]{1,18})-MRD([0-9a-f]{16})([0-9a-f]{16})(\\.ended)?");

    /// Moves the files into the store, and says whether there were any.
    boolean moveFilesInto(Supplier<KeptRows> store, long nowMs) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.list(folder)) {
            files = all.filter(file -> itemNamed(file.getFileName().toString(), 0) != null)
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return false;
        }
        if (files.isEmpty()) return false;
        KeptRows rows = store.get();
        for (Path file : files) {
            byte[] letter = DiskFaults.read(file);
            Item item = itemNamed(file.getFileName().toString(), letter.length);
            if (item == null) continue;
            if (file.toString().endsWith(".ended")) {
                rows.end(item, nowMs);
            } else if (rows.letterOf(item) == null) {
                if (!isSound.test(item, letter)) leaveToOperator(file);
                else if (rows.has(nameOf(item))) rows.put(item, letter);
                // A stop may have left the file of a message that ended a moment later.
                else rows.putBack(item, letter);
            }
        }
        if (!rows.tables().sync().join()) throw new IOException("cannot save the messages of " + folder);
        for (Path file : files) Files.deleteIfExists(file);
        DurableFiles.sync(folder);
        return true;
    }

    private static void leaveToOperator(Path file) throws IOException {
        LOG.log(Level.ERROR, file + " is damaged, so its message takes another copy or a resend");
        Files.move(file, file.resolveSibling(file.getFileName() + ".unreadable"), ATOMIC_MOVE);
    }

    /// Copies the objects into the store, and returns the names of those that may go once a backup has them.
    List<String> copyObjectsInto(Supplier<KeptRows> rows) throws ObjectStoreException {
        var copied = new ArrayList<String>();
        for (String name : store.list(shelf)) {
            byte[] sealed = store.get(name, 0, Letter.MAX_BYTES + SealedObjects.TAG_BYTES);
            byte[] letter = sealed == null ? null : SealedObjects.open(keys, name, sealed);
            Item item = letter == null ? null : itemNamed(name.substring(shelf.length() + 1), letter.length);
            if (letter != null && item != null) {
                rows.get().putBack(item, letter);
                copied.add(name);
            } else if (sealed != null) {
                LOG.log(Level.ERROR, name + " in the backup store is damaged, or its salt secret is missing here");
            }
        }
        return copied;
    }

    /// Leaves a file of each waiting message at a stop, so that release 5.0.0 delivers them if the gateway goes back
    /// to it. They stay in the store too, so this syncs nothing, and gives up when its time is over.
    void leaveFiles(KeptRows rows, Duration patience) throws IOException {
        long startNanos = System.nanoTime();
        for (Item item : rows.items()) {
            byte[] letter = rows.letterOf(item);
            if (System.nanoTime() - startNanos > patience.toNanos()) throw new IOException("too many messages wait");
            if (Files.notExists(folder)) SecretFiles.createFolder(folder);
            Path file = folder.resolve(nameOf(item));
            if (letter != null && Files.notExists(file)) Files.write(file, letter);
        }
    }

    /// The store notes its name, so that it takes the file back although the message has ended.
    void setAside(Item item, byte[] letter, KeptRows rows, long nowMs) throws IOException {
        rows.note(nameOf(item), nowMs);
        if (Files.notExists(folder)) SecretFiles.createFolder(folder);
        DurableFiles.replace(folder.resolve(nameOf(item) + ".run-out"), letter);
    }

    static String nameOf(Item item) {
        return item.side() + "-" + item.bank() + "-" + item.madeMs() + "-" + item.ref();
    }

    private static @Nullable Item itemNamed(String text, int bytes) {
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
}
