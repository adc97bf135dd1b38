package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import meridian.client.Await;
import meridian.gateway.iso.Verdict;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;

/// A ceremony voids a payment together with its payee's reservation. As in [VoidedBatchesTest], the two branches are
/// two
/// runs from one genesis.
class VoidedReservationTest {
    private static final int RIVAL = 2;
    private static final long AMOUNT = 5;
    private static final int ACCOUNT = 20;
    private static final Pattern STAMP = Pattern.compile("(?<=<CreDtTm>)[^<]+");

    private final Correspondents abandoned = new Correspondents();
    private final Correspondents restarted = new Correspondents();
    private final Offer second = Correspondents.offerOf(AMOUNT);
    private final Offer first = new Offer(RIVAL, second.id());

    @Test
    @KnownBug("the voided payment is credited")
    void aVoidedPaymentThatNobodyResendsIsNotCredited() {
        List<ClientMessage.Submit> voided = payInAVoidedBlock();
        holdTheCeremony();

        long credited = creditOf(voided);
        ExpectedFailure.promise(() -> assertEquals(0, credited, "the voided payment is credited"));
    }

    @Test
    @KnownBug("the payee is credited twice")
    void norBesideItsRival() {
        List<ClientMessage.Submit> voided = payInAVoidedBlock();
        holdTheCeremony();
        long before = payeesBalance();
        assertEquals(second, restarted.paid(AMOUNT));
        assertEquals(before + AMOUNT, payeesBalance());

        long credited = creditOf(voided);
        ExpectedFailure.promise(() -> assertEquals(0, credited, "the payee is credited twice"));
    }

    /// The first payer's gateway stays down.
    private void holdTheCeremony() {
        Consortium consortium = restarted.consortium;
        consortium.hosts().forEach(Host::kill);
        assertTrue(new Ceremony(consortium, consortium.newDice()).hold());
        consortium.bank(RIVAL).gateway().kill();
        consortium.runFor(ofSeconds(5));
    }

    private long creditOf(List<ClientMessage.Submit> voided) {
        long before = payeesBalance();
        voided.forEach(this::orderAgain);
        restarted.consortium.runFor(ofSeconds(3));
        return payeesBalance() - before;
    }

    /// Its deadline outlasts the ceremony.
    private List<ClientMessage.Submit> payInAVoidedBlock() {
        List.of(abandoned, restarted).forEach(each -> each.consortium.runFor(ofSeconds(2)));
        var batches = new ArrayList<ClientMessage.Submit>();
        abandoned.consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Submit submit
                    && submit.batch().header().bank() == RIVAL
                    && !batches.contains(submit)) batches.add(submit);
        });
        String xml = STAMP.matcher(abandoned.systems.pacs009(first, PAYEE, AMOUNT))
                .replaceFirst(
                        stamp -> Instant.parse(stamp.group()).plusSeconds(50).toString());
        abandoned.systems.standBy(abandoned.payee);
        assertEquals(
                Verdict.PAID, abandoned.send(abandoned.consortium.bank(RIVAL).gateway(), first, xml));
        return batches;
    }

    private void orderAgain(ClientMessage.Submit submit) {
        Consortium consortium = restarted.consortium;
        String sender = consortium.bank(RIVAL).gateway().name();
        // The checker must know that the bank once asked for it.
        for (Operation each : Operations.unpack(RIVAL, submit.batch().operations())) {
            var _ = consortium.checker().banks().submitted(RIVAL, sender, each, Await.DEFAULT);
        }
        consortium.checker().sent(sender, submit);
        consortium.members().forEach(node -> node.replica().receive(new Peer.Gateway(RIVAL, 1), submit));
    }

    private long payeesBalance() {
        var read = restarted.payee.balance(new AccountId(PAYEE, ACCOUNT), 0);
        restarted.consortium.await("a balance", read::isDone);
        return read.join().state().orElseThrow().balance();
    }
}
