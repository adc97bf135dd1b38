package meridian.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterTextTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "a", "\0\u007f", "a\u0080", "M\u00fcller", "\u0100", "a\ud83d\ude00", "\ud83d"})
    void aTextIsItsUtf8WhateverItsLengthAndTheRoomLeft(String piece) {
        for (int times = 0; times < 50; times++) {
            String text = piece.repeat(times);
            assertArrayEquals(
                    new Writer().u8(1).bytes(text.getBytes(UTF_8)).u8(2).toBytes(),
                    new Writer(6).u8(1).text(text).u8(2).finish());
        }
    }
}
