package meridian.gateway.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;

class ChunkTest {
    private static final byte[] TEXT = "<Nm>A customer</Nm>".repeat(100).getBytes(UTF_8);

    @Test
    void rowsOfAnySizeComeBackFromTheStoredFormAndFromThatOfTheLine() {
        var dice = new Random(1);
        for (int size : new int[] {0, 1, 247, 248, 249, 32_760, 49_143, 49_144, 65_536, Mirror.MAX_ROW_BYTES}) {
            var noise = new byte[size];
            dice.nextBytes(noise);
            for (byte[] row : List.of(noise, new byte[size])) {
                Chunk stored = Chunk.of(7, List.of(row));
                for (Chunk form :
                        List.of(stored, stored.deflated(), stored.deflated().deflated())) {
                    assertEquals(7, form.number());
                    assertArrayEquals(new byte[][] {row}, form.rows().toArray());
                }
            }
        }
    }

    @Test
    void aFewRowsAreDeflatedOnlyForTheLine() {
        Chunk few = Chunk.of(1, List.of(TEXT, TEXT));

        assertTrue(few.packed().length > 2 * TEXT.length);
        assertTrue(few.deflated().packed().length < TEXT.length);
    }

    @Test
    void aFullChunkIsDeflatedOnce() {
        Chunk full = Chunk.of(1, Collections.nCopies(32, TEXT));

        assertTrue(full.packed().length < TEXT.length);
        assertSame(full, full.deflated());
    }

    @Test
    void damageToAPlainChunkShowsAlsoOnTheLine() {
        Chunk few = Chunk.of(1, List.of(TEXT));
        few.packed()[100] ^= 1;

        assertThrows(MalformedException.class, few::rows);
        assertThrows(MalformedException.class, few::deflated);
    }
}
