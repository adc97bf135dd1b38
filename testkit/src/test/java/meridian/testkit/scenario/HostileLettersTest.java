package meridian.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import meridian.client.core.port.Heap;
import meridian.client.post.Post;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Question;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Writer;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What other banks write costs the payee nothing of its payments with an honest one.
class HostileLettersTest {
    private final Correspondents banks = new Correspondents();
    private final Consortium consortium = banks.consortium;

    /// A bank that writes its offers by hand.
    private final class Pen {
        final int bank;
        final Loop loop;
        final Post post;
        int payee = PAYEE;
        Duration life = Duration.ofMinutes(50);
        long salts;
        int replies;

        Pen(int bank) {
            this.bank = bank;
            SimGateway gateway = consortium.bank(bank).gateway();
            loop = gateway.loop("post");
            post = new Post(gateway.core(), loop, consortium.newDice(), (_, _) -> replies++);
            post.start();
        }

        /// With a new salt.
        void offer(UUID id, String xml) {
            byte[] letter = new Writer()
                    .u8(1)
                    .i64(id.getMostSignificantBits())
                    .i64(id.getLeastSignificantBits())
                    .u32(0)
                    .i64(salts++)
                    .raw(new byte[Seal.SALT_BYTES - Long.BYTES])
                    .u64(loop.wallMillis() + life.toMillis())
                    .raw(new byte[16])
                    .bytes(xml.getBytes(UTF_8))
                    .toBytes();
            loop.post(() -> {
                var standing = post.send(payee, letter);
                if (standing != null) loop.after(ofSeconds(1), () -> post.withdraw(payee, standing));
            });
        }

        void offer(long number, String padding) {
            var offer = new Offer(bank, new UUID(0x4000L + bank, Long.MIN_VALUE + number));
            offer(offer.id(), banks.systems.pacs008(offer, payee, 1) + padding);
        }
    }

    private void assertIsPaid(Ticket ticket) {
        banks.systems.judge(banks.payee, ticket, "");
        consortium
                .within(ofSeconds(1))
                .await("its transfer", () -> banks.systems.agreement().isPaid(new Offer(0, ticket.id())));
    }

    @ParameterizedTest
    @ValueSource(strings = {"<Document/>", "<FICdtTrf/>", "<FIToFIPmtCxlReq/>", "<a><FIToFIPmtStsRpt/></a>", ""})
    void aLetterThatCannotBeReadCostsOnlyItself(String xml) {
        Ticket open = banks.offered(5);
        new Pen(2).offer(new UUID(1, 1), xml);
        consortium.runFor(ofSeconds(1));

        assertIsPaid(open);
    }

    /// An outcome that cannot be written would fail each page that it is on.
    @Test
    void noOfferIsShownWhoseStatusCannotBeWritten() {
        banks.systems.resume(banks.payee);
        var offer = new Offer(2, Correspondents.offerOf(1).id());
        String xml =
                banks.systems.pacs008(offer, PAYEE, 1).replace("<PmtId>", "<PmtId><EndToEndId>a&#1;b</EndToEndId>");
        new Pen(2).offer(offer.id(), "<?xml version='1.1'?>" + xml);
        consortium.runFor(ofSeconds(2));

        assertEquals(List.of(), banks.peek(banks.payee).messages());
    }

    @Test
    void anOfferForAnotherBanksAgentIsRefusedOnlyByARegisterThatIsNoOlderThanIt() {
        banks.systems.resume(banks.payee);
        consortium.runFor(ofSeconds(2));
        var stale = consortium
                .network()
                .drop(sent -> sent.isFrom(banks.payee)
                        && sent.message() instanceof ClientMessage.Query query
                        && !(query.question() instanceof Question.Feed));
        var pen = new Pen(2);
        Offer anothers = Correspondents.offerOf(1);
        pen.offer(anothers.id(), banks.systems.pacs008(anothers, PAYEE, 1));
        consortium.runFor(ofSeconds(4));
        assertEquals(0, pen.replies);

        stale.end();
        consortium.await("its refusal", () -> pen.replies > 0);
    }

    @Test
    void anOfferUnderAUsedIdEndsThoughItIsRejectedBeforeTheFeedIsRead() {
        var used = new Offer(2, Correspondents.offerOf(1).id());
        banks.systems.resume(banks.payee);
        assertEquals(
                Verdict.PAID, banks.send(consortium.bank(2).gateway(), used, banks.systems.pacs009(used, PAYEE, 1)));
        consortium.runFor(ofSeconds(10));
        var unread = consortium
                .network()
                .drop(sent -> sent.isFrom(banks.payee)
                        && sent.message() instanceof ClientMessage.Query query
                        && query.question() instanceof Question.Feed);
        banks.restart(banks.payee);
        new Pen(2).offer(used.id(), banks.systems.pacs008(used, PAYEE, 2));
        consortium.runFor(ofSeconds(2));
        assertEquals(Verdict.pending("rejected"), reject(used));

        unread.end();
        consortium.runFor(ofSeconds(7));
        assertEquals(Verdict.rejected("AM05", "id_reused"), reject(used));
    }

    private Verdict reject(Offer offer) {
        String pacs002 = """
                <FIToFIPmtStsRpt><TxInfAndSts><OrgnlUETR>%s</OrgnlUETR><TxSts>RJCT</TxSts>
                <OrgnlTxRef><IntrBkSttlmAmt>0.02</IntrBkSttlmAmt></OrgnlTxRef></TxInfAndSts></FIToFIPmtStsRpt>
                """.formatted(offer.id());
        List<Pacs002.Entry> rows = banks.await(then -> banks.systems.judge(banks.payee, pacs002, then));
        return rows.getFirst().verdict();
    }

    @Test
    void banksThatFillTheRoomLeaveEveryOtherItsShare() {
        banks.systems.resume(banks.payee);
        for (int bank = 2; bank < 7; bank++) {
            var pen = new Pen(bank);
            for (int i = 0; i < 300; i++) {
                pen.offer(i, " ".repeat(240_000));
                consortium.runFor(ofMillis(20));
            }
        }
        Offer honest = Correspondents.offerOf(5);
        banks.systems.send(banks.payer, honest, banks.systems.pacs008(honest, PAYEE, 5), ofMillis(1), _ -> {});
        consortium.runFor(ofSeconds(2));

        assertIsPaid(banks.peek(banks.payee).messages().stream()
                .map(each -> ((Delivery.Offered) each).ticket())
                .filter(ticket -> ticket.payer() == 0)
                .findFirst()
                .orElseThrow(() -> new AssertionError("the honest offer is not on the first page")));
    }

    @Test
    void lettersLeftWithIdleNeighboursKeepNoOfferFromABankThatPolls() {
        var process = Heap.Budgets.of(16 << 20);
        var pen = new Pen(2);
        for (int bank : List.of(PAYEE, 3, 4, 5, 6)) moveInto(process, bank);
        for (int idle = 3; idle < 7; idle++) {
            pen.payee = idle;
            for (int i = 0; i < 150; i++) pen.offer(i, "");
            consortium.runFor(ofSeconds(3));
        }
        for (int amount = 1; amount <= 50; amount++) {
            Offer honest = Correspondents.offerOf(amount);
            if (amount == 1) {
                var _ = banks.peek(banks.payee);
            }
            banks.systems.send(banks.payer, honest, banks.systems.pacs008(honest, PAYEE, amount), ofMillis(1), _ -> {});
        }
        consortium.runFor(ofSeconds(2));
        assertEquals(50, banks.peek(banks.payee).messages().size());
    }

    @Test
    void offersThatHaveLapsedStillCountAgainstTheHeap() {
        var process = Heap.Budgets.of(16 << 20);
        moveInto(process, PAYEE);
        var pen = new Pen(2);
        pen.life = ofSeconds(2);
        for (int i = 0; i < 1000; i++) {
            pen.offer(i, "");
            consortium.runFor(ofMillis(20));
        }
        consortium.runFor(ofSeconds(4));
        long held = process.letters().heldBytes();
        assertTrue(held > 0 && held < process.letters().totalBytes() / 4, held + " bytes are counted");
    }

    @Test
    void soDoThoseThatHaveEndedAndTheirOutcomesAndNoCreditIsLostToThat() {
        var process = Heap.Budgets.of(16 << 20);
        moveInto(process, PAYEE);
        for (int amount = 1; amount <= 400; amount++) assertIsPaid(banks.offered(amount));
        consortium.runFor(ofSeconds(30));
        long withOutcomes = process.letters().heldBytes();

        assertEquals(400, banks.take(banks.payee).size());
        long held = process.letters().heldBytes();
        assertTrue(0 < held && held < withOutcomes, held + " bytes are counted, and before " + withOutcomes);
        assertTrue(withOutcomes <= process.letters().totalBytes() / 2, withOutcomes + " bytes are counted");
    }

    private void moveInto(Heap.Budgets process, int bank) {
        consortium.bank(bank).gateway().shareHeap(process);
        banks.restart(consortium.bank(bank).gateway());
    }

    @Test
    void offersUnderOneIdCostNoWorkWhileTheyWait() {
        banks.systems.resume(banks.payee);
        var pen = new Pen(2);
        for (int i = 0; i < 600; i++) pen.offer(i % 3, "");
        consortium.runFor(ofSeconds(3));
        long before = banks.payee.spool().lookUps();
        consortium.runFor(ofSeconds(3));

        assertEquals(before, banks.payee.spool().lookUps());
        assertEquals(3, banks.peek(banks.payee).messages().size());
    }
}
