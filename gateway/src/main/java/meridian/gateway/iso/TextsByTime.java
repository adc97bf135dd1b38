package meridian.gateway.iso;

import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import meridian.client.day.Statement;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Writer;

/// Spools the texts of a statement's entries. A statement goes by account, but texts are deflated together by time. So
/// it fetches those of many entries in the ledger's order, and puts them back in the statement's through a file.
final class TextsByTime implements Statement.Visitor {
    /// They take about the heap that sorting the statement has given back.
    static final int ENTRIES_AT_ONCE = 50_000;

    private static final byte[] NO_TEXT = EntryText.NONE.encoded();

    private static final class Slot {
        static final Comparator<Slot> BY_TIME = Comparator.<Slot>comparingLong(slot -> slot.entry.height())
                .thenComparingInt(slot -> slot.entry.index());

        final FeedEntry entry;
        long position;
        /// It stays 0 if there is no text.
        int length;

        Slot(FeedEntry entry) {
            this.entry = entry;
        }
    }

    private final Function<FeedEntry, EntryText> source;
    private final FileChannel scratch;
    private final ReportSpool texts;
    private final int atOnce;
    private final List<Slot> waiting = new ArrayList<>();

    TextsByTime(Function<FeedEntry, EntryText> source, FileChannel scratch, ReportSpool texts, int atOnce) {
        this.source = source;
        this.scratch = scratch;
        this.texts = texts;
        this.atOnce = atOnce;
    }

    @Override
    public void begin(AccountId account, long opening, long closing) {}

    @Override
    public void entry(FeedEntry entry) throws IOException {
        waiting.add(new Slot(entry));
        if (waiting.size() == atOnce) flush();
    }

    @Override
    public void end(AccountId account, long closing) {}

    /// Call it after the last entry.
    void flush() throws IOException {
        OutputStream out = new BufferedOutputStream(Channels.newOutputStream(scratch.position(0)));
        var buffer = new Writer();
        long position = 0;
        for (Slot slot : waiting.stream().sorted(Slot.BY_TIME).toList()) {
            EntryText text = source.apply(slot.entry);
            if (text.equals(EntryText.NONE)) continue;
            byte[] bytes = buffer.clear().put(text).toBytes();
            out.write(bytes);
            slot.position = position;
            slot.length = bytes.length;
            position += bytes.length;
        }
        out.flush();
        for (Slot slot : waiting) texts.add(slot.length == 0 ? NO_TEXT : textIn(slot));
        waiting.clear();
    }

    private byte[] textIn(Slot slot) throws IOException {
        var text = ByteBuffer.allocate(slot.length);
        while (text.hasRemaining()) {
            if (scratch.read(text, slot.position + text.position()) < 0)
                throw new EOFException("a temporary file was cut short");
        }
        return text.array();
    }
}
