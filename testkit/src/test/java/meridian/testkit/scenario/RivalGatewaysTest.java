package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Two gateways that are both alive do not go on taking the bank from each other.
class RivalGatewaysTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).banks(1).start();
    private final SimBank bank = consortium.bank(0);
    private final List<SimGateway> gateways = List.of(bank.gateway(), bank.addSpare());

    @Test
    void aBanksGatewaysDoNotDeposeEachOtherOnStarvedHosts() {
        consortium.runFor(ofSeconds(2));
        int before = takeovers();

        // Each in turn gets no CPU for a while.
        for (int turn = 0; turn < 12; turn++) {
            SimGateway starved = gateways.get(turn % 2);
            starved.pause();
            var _ = payAt(gateways.get(1 - turn % 2));
            consortium.runFor(ofSeconds(1));
            starved.resume();
        }

        int takeovers = takeovers() - before;
        assertTrue(takeovers <= 2, () -> takeovers + " takeovers");
    }

    /// Both find the last writer gone, and both open. The openings name the same one before them, so only one applies.
    @Test
    void aSpareThatOpensBesideAStartingPrimaryDeposesNobody() {
        consortium.runFor(ofSeconds(2));
        int before = takeovers();

        gateways.forEach(SimGateway::restart);
        gateways.stream().map(this::payAt).toList().forEach(consortium::awaitCertificate);
        consortium.runFor(ofSeconds(2));

        assertEquals(before + 1, takeovers());
    }

    /// It cannot check the writer's letters until it has a proven roster.
    @Test
    void aGatewayThatStartsDeposesNoWriterWhoseRepliesItCannotReadYet() {
        SimGateway starting = gateways.getLast();
        consortium.runFor(ofSeconds(2));
        int before = takeovers();
        var slow = consortium
                .network()
                .hold(sent -> sent.isTo(starting)
                        && sent.message() instanceof ClientMessage.Reply reply
                        && reply.finding() instanceof Finding.RosterChanges);

        starting.restart();
        Payment payment = payAt(starting);
        consortium.runFor(ofSeconds(1));
        slow.end();
        consortium.awaitCertificate(payment);

        assertEquals(before, takeovers());
    }

    private Payment payAt(SimGateway gateway) {
        Payment payment = bank.account(0).pay(bank.account(1), 1);
        payment.retryAt(gateway);
        return payment;
    }

    private int takeovers() {
        return gateways.stream().mapToInt(SimGateway::takeovers).sum();
    }
}
