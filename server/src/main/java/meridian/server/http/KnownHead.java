package meridian.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The bytes of a request's head that has been decoded and found sound. Another that differs only in the digits of its
/// `Content-Length` says the same, and needs no decoding.
final class KnownHead {
    static final int MAX_BYTES = 1024;

    private static final int MAX_DIGITS = 5;
    private static final Pattern LENGTH = Pattern.compile("\r\ncontent-length: ?([0-9]+)\r\n");

    /// A whole request with such a head.
    record Repeat(Head head, byte[] body) {}

    private final Head meaning;
    private final byte[] head;
    private final int digitsFrom;
    private final int digitsUntil;

    private KnownHead(Head meaning, byte[] head, int digitsFrom, int digitsUntil) {
        this.meaning = meaning;
        this.head = head;
        this.digitsFrom = digitsFrom;
        this.digitsUntil = digitsUntil;
    }

    /// Null unless that length alone says where its body ends, and its caller sends that unasked.
    static @Nullable KnownHead of(byte[] head, Head meaning) {
        String text = new String(head, ISO_8859_1).toLowerCase(Locale.ROOT);
        if (text.contains("transfer-encoding") || text.contains("expect")) return null;
        Matcher length = LENGTH.matcher(text);
        boolean hasOne = length.find() && text.indexOf("content-length") == text.lastIndexOf("content-length");
        return hasOne ? new KnownHead(meaning, head, length.start(1), length.end(1)) : null;
    }

    /// Null unless the buffer begins with one. Only then does it take anything from the buffer.
    @Nullable
    Repeat takeFrom(ByteBuf in) {
        var first = new byte[Math.min(in.readableBytes(), head.length + MAX_DIGITS)];
        in.getBytes(in.readerIndex(), first);
        if (first.length < digitsFrom || !Arrays.equals(first, 0, digitsFrom, head, 0, digitsFrom)) return null;
        int length = 0;
        int at = digitsFrom;
        for (; at < Math.min(first.length, digitsFrom + MAX_DIGITS) && first[at] >= '0' && first[at] <= '9'; at++)
            length = 10 * length + first[at] - '0';
        int end = at + head.length - digitsUntil;
        if (length == 0 || end + length > in.readableBytes()) return null;
        if (!Arrays.equals(first, at, end, head, digitsUntil, head.length)) return null;
        var body = new byte[length];
        in.skipBytes(end).readBytes(body);
        return new Repeat(meaning, body);
    }
}
