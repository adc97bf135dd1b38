package meridian.testkit.evidence;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.client.GatewayState.HALTED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Three founding members cheat one after another, and each is replaced before the next begins. No committee in office
/// ever has more than one liar, and nothing forks. They only date their double votes to epoch 1.
class SerialCheatsTest {
    private final Consortium consortium =
            Simulation.withSeed(3).cores(7).standbys(3).banks(2).start();

    @Test
    void cheatsThatWereReplacedOneByOneDoNotHaltTheLedgerEvenAfterARestart() {
        List<SimNode> cheats = consortium.voters().subList(3, 6);
        SimNode witness = consortium.voters().getFirst();
        var firstVotes = new HashMap<String, Signed<Vote>>();
        consortium.network().tap((machine, message) -> {
            if (message instanceof Voted(var vote)) firstVotes.putIfAbsent(machine, vote);
        });
        consortium.runFor(ofSeconds(1));
        for (SimNode cheat : cheats) {
            cheat.corrupt(votingTwiceInEpochOne(requireNonNull(firstVotes.get(cheat.name())), witness));
            consortium.runUntil(ofSeconds(10), () -> !consortium.members().contains(cheat));
            consortium.runFor(ofSeconds(3));
        }
        assertEquals(3, Scene.accusedBy(witness).size());
        assertServesFor15Seconds(witness);

        consortium.members().forEach(SimNode::cutPower);
        consortium.banks().forEach(bank -> bank.gateway().restart());
        consortium.startAll();
        assertNull(Scene.reportOf(witness).halt());
        for (int i = 0; i < 100; i++) {
            consortium
                    .banks()
                    .forEach(bank -> assertNotEquals(
                            HALTED, bank.gateway().core().status().state()));
            consortium.runFor(ofMillis(10));
        }
        assertServesFor15Seconds(witness);
    }

    @Test
    void aGatewayStaysHaltedAfterARestartThoughAnEarlierCheatWasReplaced() {
        List<SimNode> cheats = consortium.voters().subList(2, 6);
        SimNode witness = consortium.voters().getFirst();
        var firstVotes = new HashMap<String, Signed<Vote>>();
        consortium.network().tap((machine, message) -> {
            if (message instanceof Voted(var vote)) firstVotes.putIfAbsent(machine, vote);
        });
        consortium.runFor(ofSeconds(1));
        Consumer<SimNode> cheating =
                cheat -> cheat.corrupt(votingTwiceInEpochOne(requireNonNull(firstVotes.get(cheat.name())), witness));
        cheating.accept(cheats.getFirst());
        consortium.awaitNextCommittee();
        consortium.runFor(ofSeconds(3));
        consortium.nodes(Role.STANDBY).forEach(SimNode::kill);
        var gateway = consortium.bank(0).gateway();
        gateway.expectToStop();
        cheats.subList(1, 4).forEach(cheating);
        consortium.await("the halt", () -> gateway.core().status().state() == HALTED);

        consortium.nodes().forEach(SimNode::kill);
        gateway.restart();
        consortium.runFor(ofSeconds(1));

        assertEquals(HALTED, gateway.core().status().state());
    }

    private void assertServesFor15Seconds(SimNode witness) {
        long height = consortium.height();
        consortium.runFor(ofSeconds(15));
        assertNull(Scene.reportOf(witness).halt());
        assertTrue(consortium.height() > height + 10);
        consortium.banks().forEach(bank -> assertTrue(bank.gateway().isServing()));
    }

    private static Adversary votingTwiceInEpochOne(Signed<Vote> own, SimNode before) {
        return new Adversary() {
            @Override
            public void start(Hands hands) {
                for (long block = 1; block <= 2; block++) {
                    var vote = new Vote(Vote.Kind.NOTARIZE, 1, 1, 1, new Hash(block, 0, 0, 0));
                    hands.send(before.peer(), new Voted(hands.sign(own, vote)));
                }
            }
        };
    }
}
