package meridian.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Writer;
import org.jspecify.annotations.Nullable;

/// Buffers text for standard output. Once a write has failed it writes nothing more, so the output has no gap, and
/// every later write throws [OutputFailure]. That is unchecked, since a `PrintWriter` would hide an `IOException`.
final class Results extends Writer {
    private static final int BUFFERED_CHARS = 1 << 16;
    private static final int QUOTED_CHARS = 200;

    private final StringBuilder buffer = new StringBuilder();
    private long wholeLines;
    private @Nullable OutputFailure failure;

    @Override
    public synchronized void write(char[] chars, int offset, int length) {
        if (failure != null) throw failure;
        buffer.append(chars, offset, length);
        if (buffer.length() >= BUFFERED_CHARS) send(buffer.lastIndexOf("\n") + 1);
    }

    @Override
    public synchronized void flush() {
        if (failure != null) throw failure;
        send(buffer.length());
    }

    /// Flushes, and is then ready for another command.
    @Override
    public synchronized void close() {
        try {
            flush();
        } finally {
            buffer.setLength(0);
            wholeLines = 0;
            failure = null;
        }
    }

    private void send(int chars) {
        if (chars == 0) return;
        String text = buffer.substring(0, chars);
        buffer.delete(0, chars);
        byte[] bytes = text.getBytes(UTF_8);
        System.out.write(bytes, 0, bytes.length);
        if (System.out.checkError()) {
            String line = text.substring(0, Math.min(chars, QUOTED_CHARS)).split("\n", -1)[0];
            failure = new OutputFailure("from line " + (wholeLines + 1) + " on (" + line + ")");
            throw failure;
        }
        for (byte next : bytes) {
            if (next == '\n') wholeLines++;
        }
    }
}
