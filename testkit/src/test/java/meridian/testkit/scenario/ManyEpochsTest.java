package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.IntSummaryStatistics;
import java.util.List;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage.Epochs;
import meridian.protocol.message.ClientMessage.Reply;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Parameter;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

class ManyEpochsTest {
    /// `-Dmeridian.epochs=1000` takes some minutes, and leaves the sleepers short of more handovers than one message
    /// holds.
    private static final int EPOCHS = Integer.getInteger("meridian.epochs", 15);

    @Test
    void lateMessagesNeverActInALaterEpochAndSleepersFollowFromTheGenesis() {
        var consortium = Simulation.withSeed(10)
                .cores(4)
                .standbys(2)
                .banks(6)
                .watchers(0)
                .parameter(Parameter.SILENCE_MILLIS, 500)
                .start();
        var alice = consortium.accountHolding(100);
        List<Host> sleepers = List.of(consortium.node("standby-2"), alice.bank().gateway());
        sleepers.forEach(Host::kill);
        var dice = consortium.newDice();
        consortium
                .network()
                .delay(envelope -> !envelope.message().statements().isEmpty() && dice.nextInt(50) == 0, ofSeconds(3));

        while (consortium.committee().epoch() <= EPOCHS) {
            SimNode victim = consortium.leader();
            victim.pause();
            consortium.await("its seat is filled", () -> !consortium.roster().isSeated(victim.name()));
            victim.resume();
            consortium.awaitCaughtUp(victim);
        }

        alice.bank().gateway().wipe();
        sleepers.forEach(Host::start);
        consortium.awaitCaughtUp(consortium.node("standby-2"));
        var payment = alice.pay(consortium.bank(0).account(0), 1);
        assertEquals(Status.APPLIED, consortium.awaitCertificate(payment).status());
    }

    /// A gateway starts from the genesis each time, and one message cannot hold every handover for ever.
    @Test
    void aGatewayIsSentTheHandoversInPagesAndNotOnceForEachEpoch() {
        var consortium = Simulation.withSeed(1).standbys(1).start();
        Host gateway = consortium.bank(0).gateway();
        consortium.banks().forEach(bank -> bank.gateway().kill());
        while (consortium.committee().epoch() <= EpochChain.PAGE + 1) {
            EpochsTest.restoreAllowances(consortium);
            EpochsTest.handOver(consortium, consortium.voters().getFirst());
        }
        var sent = new IntSummaryStatistics();
        consortium.network().tap((_, message) -> {
            if (message instanceof Epochs(var handovers)) sent.accept(handovers.size());
            if (message instanceof Reply reply) sent.accept(reply.handovers().size());
        });

        gateway.start();
        consortium.awaitCertificate(
                consortium.bank(0).account(0).pay(consortium.bank(0).account(1), 1));

        assertTrue(sent.getMax() <= EpochChain.PAGE && sent.getSum() < 10 * EpochChain.PAGE, sent::toString);
    }
}
