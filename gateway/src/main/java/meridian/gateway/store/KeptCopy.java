package meridian.gateway.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.client.post.Letter;
import meridian.gateway.store.KeptRows.NumberedMark;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Mark;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.SecretFiles;

/// The [KeptRows] as the files of a backup. The messages of each few minutes have a file of their own, so that those
/// which go on waiting are stored only once.
record KeptCopy(Path folder) {
    private static final String MARK = "mark";
    private static final String LETTERS = "letters-";
    private static final long SPAN_MS = Duration.ofMinutes(10).toMillis();
    private static final int WRITTEN_AT_ONCE_BYTES = 1 << 20;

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

    /// Puts back those that are `wanted`, and says whether any was missing.
    boolean readLettersInto(KeptRows rows, Predicate<Item> wanted) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.list(folder)) {
            files = all.filter(file -> file.getFileName().toString().startsWith(LETTERS))
                    .toList();
        }
        boolean wasMissing = false;
        for (Path file : files) {
            for (var in = new Reader(Files.readAllBytes(file)); in.remaining() > 0; ) {
                byte[] letter = in.bytes(Letter.MAX_BYTES);
                Item item = KeptRows.readItem(in, letter.length);
                if (wanted.test(item)) wasMissing |= rows.putBack(item, letter);
            }
        }
        return wasMissing;
    }

    void readMarkInto(KeptRows rows) throws IOException {
        if (Files.notExists(folder.resolve(MARK))) return;
        rows.putBack(Reader.decode(Files.readAllBytes(folder.resolve(MARK)), in -> {
            var mark = new Mark(in.u64(), in.u32(), in.u32());
            return new NumberedMark(in.u64(), mark);
        }));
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
