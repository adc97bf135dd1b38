package meridian.gateway.payee;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An offer as its payee reads it, on a ledger that was founded before version 4 of the rules.
class OfferTermsTest {
    private static final UUID ID = new UUID(0x4000, Long.MIN_VALUE);
    private static final Genesis GENESIS = Simulation.withSeed(1)
            .rules(3)
            .cores(4)
            .standbys(0)
            .watchers(0)
            .banks(2)
            .start()
            .genesis();

    private static OfferTerms offer(String messageId, boolean hasLongRef) {
        String xml = """
                <FIToFICstmrCdtTrf><GrpHdr><MsgId>%s</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
                <PmtId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="%s">1</IntrBkSttlmAmt></CdtTrfTxInf></FIToFICstmrCdtTrf>
                """.formatted(messageId, ID, GENESIS.currency());
        var zeros = new Bytes(new byte[16]);
        var letter = new Note.Offer(ID, 1, zeros, 1, zeros, new Bytes(xml.getBytes(UTF_8)), hasLongRef);
        return OfferTerms.of(0, 0, letter, OfferTerms.messageIn(letter), GENESIS);
    }

    @Test
    void aLongRefFitsNoSealThatDiffersInAnyByteOfItsHash() {
        OfferTerms offer = offer("M", true);
        Ticket ticket = offer.ticket();
        assertTrue(ticket.ref().isOf(0, ID, ticket.seal(), offer.amount()));
        for (int at = Short.BYTES; at < Reference.MAX_BYTES; at++) {
            byte[] spoilt = ticket.seal().bytes();
            spoilt[at]++;
            assertFalse(ticket.ref().isOf(0, ID, Reference.of(spoilt), offer.amount()), "byte " + at);
        }
    }

    /// TypeScript's client of 4.0.0 looks for it there.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherKindOfTicketIsReadAgainAndHasItsSealFromByte42(boolean hasLongRef) {
        Ticket ticket = offer("M", hasLongRef).ticket();
        assertEquals(ticket, Ticket.parse(ticket.toString()));
        assertEquals(2 * 42, ticket.toString().indexOf(ticket.seal().hex()));
    }

    /// The bank's system may have stored any of them, and quotes that in a return.
    @Test
    void theMsgIdsOfItsEarlierCopiesAreKept() {
        OfferTerms second = offer("SECOND", true).after(offer("FIRST", true));
        assertEquals(List.of("FIRST", "SECOND"), second.gist().messageIds());
    }
}
