package meridian.gateway.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/// A file's characters, and the last of them that has been read.
final class Text extends FilterReader {
    private char last;

    private Text(Reader characters) {
        super(characters);
    }

    /// UTF-8, unless a byte order mark says UTF-16, as in Excel's "Unicode Text".
    static Text of(InputStream bytes) throws IOException {
        BOMInputStream marked = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        return new Text(
                new InputStreamReader(marked, marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : UTF_8));
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        if (count > 0) last = buffer[offset + count - 1];
        return count;
    }

    boolean endsWithLineEnd() {
        return last == '\n' || last == '\r';
    }

    boolean endsWithQuote() {
        return last == '"';
    }
}
