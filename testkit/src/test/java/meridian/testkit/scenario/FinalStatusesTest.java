package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import meridian.gateway.iso.Verdict;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Batch;
import meridian.protocol.message.ClientMessage;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.Restitution.Part;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A message gets a final status only for a cause that holds, and a request for one always gets an answer.
class FinalStatusesTest {
    private static final int PAYEE = OfferTraffic.PAYEE;
    private static final Duration LONG = Duration.ofSeconds(25);

    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(2).watchers(0).banks(6).start();
    private final BankSystems systems = new BankSystems(consortium, consortium.newDice());
    private final SimGateway payer = consortium.bank(0).gateway();
    private final SimGateway payee = consortium.bank(PAYEE).gateway();
    private final List<Verdict> heard = new ArrayList<>();

    private Offer send(long amount) {
        var offer = new Offer(0, consortium.bank(0).newId());
        systems.poll(payee, 0, Duration.ZERO, _ -> {});
        systems.send(payer, offer, systems.pacs009(offer, PAYEE, amount), LONG, status -> heard.add(status.verdict()));
        return offer;
    }

    private Verdict next() {
        consortium.await("a status", () -> !heard.isEmpty());
        return heard.removeFirst();
    }

    @Test
    void aBankThatHasJustBeenReinstatedIsNotCalledSuspended() {
        String name = consortium.roster().nameOfBank(PAYEE);
        var others = consortium.roster().banks().stream()
                .filter(bank -> !bank.name().equals(name))
                .toList();
        var _ = send(1);
        assertEquals(Verdict.PAID, next());
        Plots.enact(consortium, consortium.node("standby-1"), new Change.SuspendBank(name, true), others);
        consortium.runFor(Duration.ofSeconds(3));
        var _ = send(1);
        assertEquals("AG11", next().code());

        Plots.enact(consortium, consortium.node("standby-1"), new Change.SuspendBank(name, false), others);
        long enacted = consortium.chain().height();
        consortium.await("its certificate", () -> consortium.checker().certifiedHeight() >= enacted);
        assertTrue(payer.core().roster().bank(PAYEE).suspended(), "the payer has yet to learn of it");
        var _ = send(1);

        assertEquals(Verdict.PAID, next());
    }

    @Test
    void returnsThatWaitBehindALostOneDoNotCancelEachOther() {
        SimGateway spare = consortium.bank(PAYEE).addSpare();
        systems.poll(spare, 0, Duration.ZERO, _ -> {});
        Offer original = send(10);
        assertEquals(Verdict.PAID, next());
        var claims = new ArrayList<Batch>();
        consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Submit(Batch batch)
                    && batch.header().bank() == PAYEE) claims.add(batch);
        });
        var _ = systems.giveBack(payee, new Part(PAYEE, original, "lost", 6), LONG, _ -> {});
        consortium.await("its claim", () -> !claims.isEmpty());
        consortium.runFor(Duration.ofMillis(1));
        payee.wipe();

        consortium.bank(PAYEE).switchTo(spare);
        SimGateway slow = consortium.bank(PAYEE).addSpare();
        consortium.runFor(Duration.ofSeconds(10));

        var _ = systems.giveBack(slow, new Part(PAYEE, original, "first", 6), LONG, heard::add);
        consortium.runFor(Duration.ofMillis(500));
        var _ = systems.giveBack(spare, new Part(PAYEE, original, "second", 6), LONG, heard::add);
        consortium.runFor(Duration.ofSeconds(5));
        slow.pause();
        consortium.runFor(Duration.ofSeconds(4));
        slow.resume();

        assertEquals(
                List.of("", "AM09"),
                Stream.of(next(), next()).map(Verdict::code).sorted().toList());
    }

    /// The payer's clock is behind, so it is still waiting when the payee's gateway first sees the offer.
    @Test
    void anOfferThatArrivesLateIsNotSaidToBeRejectedByItsPayee() {
        var _ = send(1);
        assertEquals(Verdict.PAID, next());
        payer.setClockError(Duration.ofSeconds(-30));
        var reasons = new TreeSet<String>();
        for (int i = 0; i < 10; i++) {
            var offer = new Offer(0, consortium.bank(0).newId());
            String message = systems.pacs008(offer, PAYEE, 1);
            consortium.runFor(Duration.ofMillis(7000 + 20 * i));
            systems.send(payer, offer, message, LONG, status -> heard.add(status.verdict()));
            reasons.add(next().detail());
        }

        reasons.remove("too_late_to_ask");
        assertEquals(Set.of("payee_silent"), reasons);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void statusesAndConsentHoldWhileBanksMeddleAndGatewaysAreLost(long seed) {
        var dice = new Dice(seed);
        var traffic = new OfferTraffic(consortium, dice.fork());
        traffic.meddle(dice.fork());
        var _ = consortium.bank(0).addSpare();

        for (SimGateway lost :
                dice.some(2, List.of(payer, payee, consortium.bank(2).gateway()))) {
            consortium.runFor(dice.millis(8000, 12_000));
            lost.wipe();
            lost.start();
        }

        assertTrue(traffic.finish() > 10);
    }
}
