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
import meridian.protocol.crypto.Hash;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A ceremony voids a payment together with its payee's reservation. As in [VoidedBatchesTest], the two branches are
/// two
/// runs from one genesis.
class VoidedReservationTest {
    private static final int RIVAL = 2;
    private static final long AMOUNT = 5;
    private static final int ACCOUNT = 20;
    private static final Pattern STAMP = Pattern.compile("(?<=<CreDtTm>)[^<]+");

    private Correspondents abandoned = new Correspondents(4);
    private Correspondents restarted = new Correspondents(4);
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

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void underVersionFiveThePayeeIsCreditedOnce(int foundedOn) {
        abandoned = new Correspondents(foundedOn);
        restarted = new Correspondents(foundedOn);
        if (foundedOn < 5) List.of(abandoned, restarted).forEach(each -> Plots.switchRules(each.consortium, 5));
        List<ClientMessage.Submit> voided = payInAVoidedBlock();
        holdTheCeremony();
        long before = payeesBalance();
        assertEquals(second, restarted.paid(AMOUNT));

        assertEquals(0, creditOf(voided));
        assertEquals(before + AMOUNT, payeesBalance());
    }

    /// It follows the last opening that was kept, so it would open the closed chain again.
    @ParameterizedTest
    @CsvSource({"4, true", "5, false"})
    void aVoidedOpeningAppliesAgainOnlyBeforeVersionFive(int rules, boolean applies) {
        abandoned = new Correspondents(rules);
        restarted = new Correspondents(rules);
        List.of(abandoned, restarted).forEach(each -> each.consortium.runFor(ofSeconds(2)));
        List<ClientMessage.Submit> voided = rivalsBatches();
        abandoned.restart(abandoned.consortium.bank(RIVAL).gateway());
        assertTrue(voided.getFirst().batch().header().isOpening());
        holdTheCeremony();

        creditOf(voided);

        Hash opening = restarted.consortium.chain().headOf(RIVAL).opening();
        assertEquals(applies, opening.equals(voided.getFirst().batch().hash()));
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
        List<ClientMessage.Submit> batches = rivalsBatches();
        String xml = STAMP.matcher(abandoned.systems.pacs009(first, PAYEE, AMOUNT))
                .replaceFirst(
                        stamp -> Instant.parse(stamp.group()).plusSeconds(50).toString());
        abandoned.systems.standBy(abandoned.payee);
        assertEquals(
                Verdict.PAID, abandoned.send(abandoned.consortium.bank(RIVAL).gateway(), first, xml));
        return batches;
    }

    /// Fills with those that it sends from now on.
    private List<ClientMessage.Submit> rivalsBatches() {
        var batches = new ArrayList<ClientMessage.Submit>();
        abandoned.consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Submit submit
                    && submit.batch().header().bank() == RIVAL
                    && !batches.contains(submit)) batches.add(submit);
        });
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
