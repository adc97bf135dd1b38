package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.protocol.act.Change;
import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Role;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;

/// Neither liars nor their banks can have an honest member deposed for its acts, or kept from its turns.
class FramedMembersTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).watchers(9).sites(4).banks(3).start();
    private final List<SimNode> members = consortium.members();
    private long nonce;

    /// The successor asks both liars for the block before it asks anyone else.
    @Test
    void aSuccessorFromWhichTheHandoverWasKeptIsNotSkipped() {
        consortium.startTraffic(50);
        consortium.await("the second turn", () -> consortium.leader().equals(members.get(2)));
        var liars = Plots.fromAnyOf(List.of(members.get(2), members.get(4)));
        consortium
                .network()
                .drop(liars.and(sent -> sent.isTo(members.get(3))
                        && (sent.carries(FoundBlock.class)
                                || (sent.message() instanceof Proposal last
                                        && last.header().descent().endsTurn()))));
        consortium.within(ofSeconds(2)).await("another view", () -> consortium.view() > 1);
        consortium.runFor(ofMillis(600));

        assertEquals(Set.of(), Plots.skippedBy(consortium, members.getLast()));
    }

    /// Two liars join the doubt of one honest voter, which they can raise by showing it a handover early.
    @Test
    void aLeaderWhoseViewLiarsEndIsNotSkipped() {
        consortium.startTraffic(50);
        consortium.await("the second turn", () -> consortium.leader().equals(members.get(2)));
        consortium.await("the third turn", () -> consortium.leader().equals(members.get(3)));
        consortium.runFor(ofMillis(100));
        var doubts = consortium
                .network()
                .spreadDoubt(Plots.fromAnyOf(List.of(members.get(0), members.get(2), members.get(4))));
        consortium.await("another view", () -> consortium.view() > 1);
        doubts.end();
        consortium.runFor(ofMillis(600));

        assertEquals(Set.of(), Plots.skippedBy(consortium, members.getLast()));
    }

    @Test
    void twoBanksThatSendTheLeaderEverythingLateDoNotHaveItSkipped() {
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(consortium.banks().subList(0, 3), 100);
        consortium
                .network()
                .delay(
                        sent -> sent.isTo(members.getFirst())
                                && sent.message() instanceof Submit(var batch)
                                && batch.bank() != consortium.bank(0).index(),
                        ofMillis(60));
        consortium.runFor(ofSeconds(1));

        assertEquals(Set.of(), Plots.skippedBy(consortium, members.getLast()));
    }

    /// All the acts that remove one watcher hold when they are offered, and only the first takes effect.
    @Test
    void actsThatExcludeEachOtherDeposeNobody() {
        for (SimNode watcher : consortium.nodes(Role.WATCHER)) {
            Bank owner = consortium
                    .roster()
                    .bank(consortium.roster().requireNode(watcher.name()).bank());
            for (int round = 0; round < 4; round++) {
                consortium.nodes().forEach(sender -> offer(new Change.RemoveNode(watcher.name()), owner, sender));
                consortium.runFor(ofMillis(2));
            }
            consortium.runFor(ofMillis(80));
        }
        consortium.runFor(ofMillis(200));
        assertEquals(9, SwapTest.acts(consortium).size());

        assertEquals(Map.of(), Plots.viewChanges(members.getLast()));
    }

    private void offer(Change change, Bank owner, SimNode sender) {
        long expiryMillis = consortium.chain().commitAt(1).timeMillis() + 60_000;
        var act =
                consortium.approved(new meridian.protocol.act.Proposal(++nonce, expiryMillis, change), List.of(owner));
        consortium.leader().replica().receive(sender.peer(), new OfferAct(act));
    }
}
