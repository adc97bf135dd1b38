package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Whom a gateway asks for balances, with a member and a standby in each of four sites.
class NearReadsTest {
    private final Consortium consortium =
            Simulation.withSeed(173).standbys(4).sites(4).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimGateway gateway = alice.bank().gateway();

    /// One entry for each balance.
    private final List<SimNode> provers = new ArrayList<>();

    NearReadsTest() {
        read(1, 1);
        consortium.runFor(ofSeconds(2));
        consortium.network().tap((machine, message) -> {
            if (message instanceof ClientMessage.Reply reply && reply.finding() instanceof Finding.Balance(var proofs))
                proofs.forEach(_ -> provers.add(consortium.node(machine)));
        });
    }

    @Test
    void aCertifiedHeightIsReadFromTheStandbyOfItsOwnSite() {
        for (int i = 0; i < 8; i++) read(1, 1);
        assertTrue(provers.stream().allMatch(node -> node.site() == gateway.site() && !node.isVoting()), "" + provers);
    }

    @Test
    void aHeightThatIsOnlyCertifiedEarlyIsReadFromTheMemberOfItsOwnSite() {
        read(consortium.awaitCertificate(alice.pay(bob, 1)).answer().height(), 1);
        assertEquals(1, provers.size());
        assertTrue(provers.getFirst().site() == gateway.site()
                && provers.getFirst().isVoting());
    }

    @Test
    void membersAreSparedMostOfABurstOfReads() {
        read(consortium.awaitCertificate(alice.pay(bob, 1)).answer().height(), 2000);
        assertTrue(provers.stream().filter(SimNode::isVoting).count() < 400);
    }

    private void read(long minHeight, int times) {
        var reads = new ArrayList<CompletableFuture<?>>();
        for (int i = 0; i < times; i++) reads.add(gateway.balance(alice.id(), minHeight, true));
        consortium.await("the balances", () -> reads.stream().allMatch(CompletableFuture::isDone));
        reads.forEach(CompletableFuture::join);
        consortium.runFor(ofMillis(50));
    }
}
