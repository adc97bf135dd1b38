package meridian.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderTest {
    private static final String TEXT = "M\u00fcller \ufffd \ud83d\ude00";
    private static final byte[] ALL = Writer.encode(out -> out.version(2)
            .u8(200)
            .u16(60_000)
            .u32(7)
            .i64(-2)
            .text("")
            .text(TEXT)
            .bytes(new byte[] {1, 2}));

    @Test
    void everyKindOfBufferGivesTheSameValues() {
        for (Reader in : readersOf(ALL, ALL.length)) {
            readAll(in);
            assertEquals(0, in.remaining());
        }
    }

    @Test
    void nothingIsReadBeyondTheLimitThoughTheArrayGoesOn() {
        for (int length = 0; length < ALL.length; length++) {
            for (Reader in : readersOf(ALL, length)) assertThrows(MalformedException.class, () -> readAll(in));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"80", "61c3", "c080", "eda080", "f4908080", "efbfbdff"})
    void aTextThatIsNotUtf8IsRefused(String hex) {
        byte[] text = new Bytes(HexFormat.of().parseHex(hex)).encoded();
        for (Reader in : readersOf(text, text.length)) assertThrows(MalformedException.class, () -> in.text(100));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 100_000})
    void anEncodingSharesNothingWithOneBeforeOrInsideIt(int length) {
        var inner = new Bytes(new byte[length]);
        byte[] outer = Writer.encode(out -> out.u8(1).raw(inner.encoded()).u8(2));
        var _ = Writer.encode(out -> out.i64(-1));
        assertArrayEquals(new Writer().u8(1).put(inner).u8(2).toBytes(), outer);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "0g", "+1", "-1", " 1", "\u0661\u0661", "0000"})
    void onlyTheRightNumberOfHexDigitsIsTaken(String hex) {
        assertThrows(MalformedException.class, () -> Bytes.fromHex(hex, 1));
    }

    private static void readAll(Reader in) {
        assertEquals(List.of(2, 200, 60_000, 7), List.of(in.version(2), in.u8(), in.u16(), in.u32()));
        assertEquals(-2, in.i64());
        assertEquals(List.of("", TEXT), List.of(in.text(0), in.text(100)));
        assertArrayEquals(new byte[] {1, 2}, in.bytes(2));
    }

    /// Each has the first so many bytes, in the middle of a larger buffer.
    private static List<Reader> readersOf(byte[] bytes, int length) {
        ByteBuffer heap = ByteBuffer.allocate(bytes.length + 9).position(2).slice();
        ByteBuffer direct = ByteBuffer.allocateDirect(bytes.length + 9);
        for (ByteBuffer each : List.of(heap, direct))
            each.put(3, bytes).limit(3 + length).position(3);
        return List.of(new Reader(heap), new Reader(heap.asReadOnlyBuffer()), new Reader(direct));
    }
}
