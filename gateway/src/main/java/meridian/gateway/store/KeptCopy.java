package meridian.gateway.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import meridian.client.post.Letter;
import meridian.gateway.store.KeptRows.NumberedMark;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Mark;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// The [KeptRows] as the files of a backup. The messages of each few minutes have a file of their own, so that those
/// which go on waiting are stored only once.
record KeptCopy(Path folder) {
    private static final String MARK = "mark";
    private static final String LETTERS = "letters-";
    private static final long SPAN_MS = Duration.ofMinutes(10).toMillis();
    private static final int WRITTEN_AT_ONCE_BYTES = 1 << 20;

    /// More than an item has.
    private static final int ITEM_BYTES = 128;

    /// What a copy has beside its messages.
    ///
    /// @param unusable the names of the files that are not what they should be
    record Contents(@Nullable NumberedMark mark, List<String> unusable) {}

    /// Says whether there is anything.
    boolean write(KeptRows rows) throws IOException {
        SecretFiles.createFolder(folder);
        var spans = new Spans();
        try {
            rows.forEachLetter(spans::add);
            spans.flush();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getCause());
        }
        NumberedMark mark = rows.mark();
        if (mark != null)
            Files.write(
                    folder.resolve(MARK),
                    new Writer().put(mark.mark()).u64(mark.number()).toBytes());
        return spans.span >= 0 || mark != null;
    }

    /// Shows each message in turn, since a file may be larger than the heap. A file of an unknown name may have
    /// messages too.
    Contents read(BiConsumer<Item, byte[]> each) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.list(folder)) {
            files = all.sorted().toList();
        }
        NumberedMark mark = null;
        var unusable = new ArrayList<String>();
        for (Path file : files) {
            try (var in = new BufferedInputStream(Files.newInputStream(file))) {
                if (file.endsWith(MARK)) mark = Reader.decode(in.readNBytes(ITEM_BYTES), KeptCopy::readMark);
                else readLetters(in, each);
            } catch (MalformedException _) {
                unusable.add(file.getFileName().toString());
            }
        }
        return new Contents(mark, unusable);
    }

    private static NumberedMark readMark(Reader in) {
        var mark = new Mark(in.u64(), in.u32(), in.u32());
        return new NumberedMark(in.u64(), mark);
    }

    private static void readLetters(BufferedInputStream in, BiConsumer<Item, byte[]> each) throws IOException {
        for (byte[] head = in.readNBytes(Integer.BYTES); head.length > 0; head = in.readNBytes(Integer.BYTES)) {
            int length = new Reader(head).u32();
            MalformedException.require(length <= Letter.MAX_BYTES, "a message is too long");
            byte[] letter = in.readNBytes(length);
            in.mark(ITEM_BYTES);
            byte[] ahead = in.readNBytes(ITEM_BYTES);
            var rest = new Reader(ahead);
            Item item = KeptRows.readItem(rest, letter.length);
            in.reset();
            in.skipNBytes(ahead.length - rest.remaining());
            each.accept(item, letter);
        }
    }

    /// It is given the messages in the order of their times.
    private final class Spans {
        private final Writer unwritten = new Writer();
        private long span = -1;

        void add(Item item, byte[] letter) {
            if (item.madeMs() / SPAN_MS != span || unwritten.size() > WRITTEN_AT_ONCE_BYTES) flush();
            span = item.madeMs() / SPAN_MS;
            KeptRows.writeItem(unwritten.bytes(letter), item);
        }

        void flush() {
            if (unwritten.size() == 0) return;
            try {
                Files.write(folder.resolve(LETTERS + span), unwritten.toBytes(), CREATE, APPEND);
                unwritten.clear();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
