package meridian.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.UUID;
import meridian.client.post.Post;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Seal;
import meridian.gateway.letter.Note;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A receiver that has a credit and cannot read its letter hands the bytes to its system, but never as what was sealed.
class UnreadLettersTest {
    private final Correspondents banks = new Correspondents();
    private final Consortium consortium = banks.consortium;

    /// From a gateway of the payer's bank that writes its letters by hand.
    private void writeAbout(UUID transfer, String xml) {
        SimGateway writer = consortium.bank(0).addSpare();
        consortium.runFor(ofSeconds(3));
        Loop loop = writer.loop("post");
        var post = new Post(writer.core(), loop, consortium.newDice(), (_, _) -> {});
        post.start();
        var paid = new Note.Paid(transfer, 0, new Bytes(new byte[Seal.SALT_BYTES]), null);
        loop.post(() -> {
            var _ = requireNonNull(
                    post.send(PAYEE, Note.encode(new Note.Notice(paid, new Bytes(xml.getBytes(UTF_8))))));
        });
        consortium.runFor(ofSeconds(3));
        writer.kill();
    }

    private List<String> unreadLetters() {
        return banks.peek(banks.payee).messages().stream()
                .filter(each -> each instanceof Delivery.Told told && told.isUnread())
                .map(each -> new String(((Delivery.Told) each).xml().array(), UTF_8))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsKeptUntilItIsAcknowledged(boolean isWellFormed) {
        Offer transfer = banks.paid(10);
        String letter = isWellFormed ? banks.systems.pacs009(transfer, PAYEE, 11) : "<Document";
        writeAbout(transfer.id(), letter);
        assertEquals(List.of(letter), unreadLetters());

        banks.restart(banks.payee);
        assertEquals(List.of("ACSC 10", "pacs.002 10", "pacs.009 10"), banks.take(banks.payee));
        assertEquals(0, banks.payee.spool().size());
    }

    @Test
    void itDoesNotEndTheLetterThatWasSealed() {
        banks.payee.spool().shareWith(0);
        Offer transfer = Correspondents.offerOf(10);
        String sealed = banks.systems.pacs009(transfer, PAYEE, 10);
        banks.systems.resume(banks.payee);
        banks.systems.send(banks.payer, transfer, sealed, Correspondents.LONG, _ -> {});
        consortium.await("its message", () -> banks.payer.spool().size() > 0);
        banks.payee.kill();
        consortium.await("the payment", () -> banks.systems.agreement().isPaid(transfer));
        banks.payer.kill();
        banks.restart(banks.payee);
        writeAbout(transfer.id(), "<Document");
        assertEquals(List.of("ACSC 10", "pacs.002 10"), banks.take(banks.payee));

        banks.restart(banks.payer);
        assertEquals(List.of("pacs.009 10"), banks.take(banks.payee));
    }

    @Test
    void oneAboutACreditThatAnnouncesNoMessageIsDropped() {
        banks.systems.judge(banks.payee, banks.offered(5), "");
        assertEquals(List.of("ACSC 5"), banks.take(banks.payee));
        writeAbout(Correspondents.offerOf(5).id(), "<Document");

        assertEquals(List.of(), banks.take(banks.payee));
    }
}
