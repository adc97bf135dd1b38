package meridian.gateway.letter;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.UUID;
import meridian.gateway.iso.Seal;
import meridian.gateway.letter.SignedVerdict.Sight;
import meridian.gateway.letter.SignedVerdict.Word;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.junit.jupiter.api.Test;

class FifthLettersTest {
    private static final Ticket.Ref REF = new Ticket.Ref(1, 2);

    @Test
    void anAcceptanceKeepsItsSightAndOneWithoutKeepsItsBytes() {
        var sighted = new Word(REF, "", 7, 9, new Sight(11, -3));
        assertEquals(sighted, Reader.decode(sighted.encoded(), Word::read));
        byte[] released = new Writer().put(REF).text("").u64(7).u64(9).finish();
        assertArrayEquals(released, new Word(REF, "", 7, 9).encoded());
        assertEquals(new Word(REF, "", 7, 9), Reader.decode(released, Word::read));
    }

    @Test
    void anOfferThatMayWaitDiffersOnlyInItsLastByte() {
        byte[] usual = Note.encode(offer(false));
        byte[] waiting = Note.encode(offer(true));
        assertEquals(usual.length - 1, Arrays.mismatch(usual, waiting));
        assertEquals(1, usual[usual.length - 1]);
        assertEquals(offer(false), Reader.decode(usual, Note.VARIANTS::read));
        assertEquals(offer(true), Reader.decode(waiting, Note.VARIANTS::read));
        waiting[waiting.length - 1] = 3;
        assertThrows(MalformedException.class, () -> Reader.decode(waiting, Note.VARIANTS::read));
    }

    private static Note.Offer offer(boolean mayWait) {
        var salt = new Bytes(new byte[Seal.SALT_BYTES]);
        var voucher = new Bytes(new byte[Ticket.VOUCHER_BYTES]);
        return new Note.Offer(new UUID(1, 2), 3, salt, 4, voucher, new Bytes(new byte[] {5}), true, mayWait);
    }
}
