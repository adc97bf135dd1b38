package meridian.testkit.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;

/// Finds bytes that a reader accepts, with no knowledge of the format. Wherever the reader runs out of input, its stack
/// shows what it wanted, and a value of that kind is appended. Where it refuses, the last choices are made again.
final class Grower {
    private static final int MOST_STEPS = 4000;
    private static final List<String> TEXTS = List.of("B01", "B02", "core-1", "core-2", "EUR", "COBADEFF", "");

    private final Random random;

    private final Map<String, byte[]> given = new HashMap<>();

    Grower(Random random) {
        this.random = random;
    }

    /// For a type whose fields must agree with each other in ways that chance would not find.
    void give(Writable value) {
        given.put(value.getClass().getName(), value.encoded());
    }

    Optional<byte[]> grow(Function<Reader, Object> read, byte[] start) {
        var prefixes = new ArrayList<>(List.of(start));
        for (int step = 0; step < MOST_STEPS; step++) {
            byte[] bytes = prefixes.getLast();
            var in = new Reader(bytes);
            try {
                in.whole(read);
                return Optional.of(bytes);
            } catch (RuntimeException refusal) {
                byte[] wanted = wanted(refusal);
                if (wanted.length > in.remaining()) {
                    prefixes.add(ByteBuffer.allocate(bytes.length + wanted.length - in.remaining())
                            .put(bytes)
                            .put(wanted, in.remaining(), wanted.length - in.remaining())
                            .array());
                } else if (wanted.length > 0 && isRaw(refusal)) {
                    prefixes.add(withLetter(bytes));
                } else {
                    undo(prefixes);
                }
            }
        }
        return Optional.empty();
    }

    private void undo(List<byte[]> prefixes) {
        int steps = 1 << Integer.numberOfTrailingZeros(random.nextInt() | 1 << 8);
        for (int i = random.nextInt(steps); i >= 0 && prefixes.size() > 1; i--) prefixes.removeLast();
    }

    private byte[] withLetter(byte[] bytes) {
        byte[] longer = Arrays.copyOf(bytes, bytes.length + 1);
        longer[bytes.length] = (byte) ('a' + random.nextInt(26));
        return longer;
    }

    private static boolean isRaw(RuntimeException refusal) {
        return callsOf(refusal).contains("raw");
    }

    /// Empty if the reader refused what it has.
    private byte[] wanted(RuntimeException refusal) {
        List<String> calls = callsOf(refusal);
        if (!calls.contains("holding")) return new byte[0];
        for (var frame : List.of(refusal.getStackTrace()).reversed()) {
            if (given.containsKey(frame.getClassName())) return given.get(frame.getClassName());
        }
        if (calls.contains("raw")) return withLetter(new byte[0]);
        if (calls.contains("text")) {
            byte[] text = TEXTS.get(random.nextInt(TEXTS.size())).getBytes(UTF_8);
            return ByteBuffer.allocate(4 + text.length)
                    .putInt(text.length)
                    .put(text)
                    .array();
        }
        if (calls.contains("version")) return number(1, random.nextBoolean() ? 0 : 0x82 + random.nextInt(3));
        if (calls.contains("bool")) return number(1, random.nextInt(2));
        if (calls.contains("list")) return number(4, random.nextInt(8) == 0 ? 0 : 1);
        if (calls.contains("count")) return number(4, random.nextInt(4));
        if (calls.contains("u8")) return number(1, random.nextInt(random.nextBoolean() ? 4 : 40));
        int width = calls.contains("u16") ? 2 : calls.contains("u32") ? 4 : 8;
        return number(width, random.nextInt(random.nextBoolean() ? 4 : 200));
    }

    private static byte[] number(int width, int value) {
        byte[] bytes = new byte[width];
        bytes[width - 1] = (byte) value;
        return bytes;
    }

    /// The innermost run of calls within [Reader].
    private static List<String> callsOf(RuntimeException refusal) {
        return Arrays.stream(refusal.getStackTrace())
                .skip(1)
                .takeWhile(frame -> frame.getClassName().equals(Reader.class.getName()))
                .map(StackTraceElement::getMethodName)
                .toList();
    }
}
