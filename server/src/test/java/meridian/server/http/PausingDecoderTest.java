package meridian.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static meridian.server.http.PausingDecoder.BODY_READ_BYTES;
import static meridian.server.http.RequestReader.READ_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PausingDecoderTest {
    private final PausingDecoder decoder = new PausingDecoder();
    private final EmbeddedChannel channel = new EmbeddedChannel(decoder);

    @AfterEach
    void close() {
        channel.finishAndReleaseAll();
    }

    @Test
    void onlyABodyOfKnownLengthIsReadInLargePieces() {
        assertEquals(READ_BYTES, nextRead());
        receive(Wire.head("POST /", "good", BODY_READ_BYTES + 2 * READ_BYTES));
        assertEquals(BODY_READ_BYTES, nextRead());
        receive("x".repeat(BODY_READ_BYTES));
        assertEquals(2 * READ_BYTES, nextRead());

        receive("x".repeat(2 * READ_BYTES) + "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nfffff\r\n");
        assertEquals(READ_BYTES, nextRead());
    }

    @Test
    void aPauseStopsTheReadingAndHoldsOnlyWhatFollowsTheBody() {
        receive(Wire.head("POST /", "good", 2 * BODY_READ_BYTES));
        decoder.pause();
        assertEquals(READ_BYTES, nextRead());

        receive("x".repeat(BODY_READ_BYTES));
        assertFalse(channel.config().isAutoRead());
        assertEquals(0, decoder.heldBytes());

        String next = Wire.head("GET /", "good", 0);
        receive("x".repeat(BODY_READ_BYTES) + next);
        assertEquals(next.length(), decoder.heldBytes());
    }

    /// Nothing will resume it, and a caller may not read its refusal until it has sent everything.
    @Test
    void theRestOfALastRequestIsDiscardedInSpiteOfAPause() {
        receive(Wire.head("POST /", "good", BODY_READ_BYTES));
        decoder.pause();
        decoder.discardTheRest();
        receive("x");

        assertTrue(channel.config().isAutoRead());
    }

    @SuppressWarnings("deprecation") // Netty has deprecated the type that it returns here.
    private int nextRead() {
        return decoder.readSizes().newHandle().guess();
    }

    private void receive(String bytes) {
        channel.writeInbound(Unpooled.copiedBuffer(bytes, US_ASCII));
    }
}
