package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A bank signs acts that hold as of the last executed block and have expired by the next. Those use up none of its
/// allowance, so watchers could offer them for ever, and each would count as its leader's waste.
class ExpiringActsTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).watchers(3).sites(4).banks(2).start();
    private long nonce;

    @Test
    void watchersCannotHaveAnHonestLeaderDeposedForPadding() {
        consortium.runFor(ofMillis(100));
        for (int round = 0; round < 200; round++) {
            consortium.nodes(Role.WATCHER).forEach(this::offerAnExpiringAct);
            consortium.runFor(ofMillis(6));
        }

        assertEquals(Map.of(), Plots.viewChanges(consortium.members().getLast()));
    }

    private void offerAnExpiringAct(SimNode watcher) {
        SimNode leader = consortium.leader();
        long lastMillis = requireNonNull(leader.replica().membership().current())
                .executed()
                .timeMillis();
        Node own = consortium.roster().requireNode(watcher.name());
        Bank bank = consortium.roster().bank(own.bank());
        var change = new Change.MoveNode(own.name(), own.address());
        Bytes act = consortium.approved(new Proposal(++nonce, lastMillis + 5, change), List.of(bank));
        leader.replica().receive(watcher.peer(), new OfferAct(act));
    }
}
