package meridian.gateway.letter;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import meridian.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;

class RefTextTest {
    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

    @Test
    void aLongRefIsItsNumberInBase62() {
        var random = new Random(1);
        var bytes = new byte[25];
        check(bytes);
        Arrays.fill(bytes, (byte) -1);
        check(bytes);
        for (int i = 0; i < 10_000; i++) {
            random.nextBytes(bytes);
            Arrays.fill(bytes, 0, i % bytes.length, (byte) 0);
            check(bytes);
        }
    }

    private static void check(byte[] bytes) {
        var words = ByteBuffer.wrap(bytes);
        String text = new Ticket.Ref(words.getLong(), words.getLong(), new Bytes(Arrays.copyOfRange(bytes, 16, 25)))
                .toString();
        var number = BigInteger.ZERO;
        for (char digit : text.substring(1).toCharArray())
            number = number.multiply(BigInteger.valueOf(62)).add(BigInteger.valueOf(DIGITS.indexOf(digit)));

        assertEquals(new BigInteger(1, bytes), number);
        assertEquals("m 35", text.charAt(0) + " " + text.length());
    }
}
