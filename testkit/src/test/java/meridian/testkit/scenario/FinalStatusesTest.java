package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
import org.junit.jupiter.api.Test;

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

        for (String name : List.of("X", "Y", "Z")) {
            var _ = systems.giveBack(spare, new Part(PAYEE, original, name, 6), LONG, heard::add);
        }

        assertEquals(
                List.of("", "AM09", "AM09"),
                Stream.of(next(), next(), next()).map(Verdict::code).sorted().toList());
    }
}
