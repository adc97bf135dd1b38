package meridian.testkit.evidence;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.evidence.Offence;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.EvidenceMessage.Dispute;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

class LateVoteTest {
    private final Scene scene = Scene.start(4);
    private final Consortium consortium = scene.consortium();

    @Test
    void aConflictingVoteIsProvedAfterEveryWitnessHasForgottenItsCounterpartAndAReplayedTrueOneIsNot() {
        SimNode cheat = consortium.members().get(3);
        List<Signed<Vote>> votes = new ArrayList<>();
        consortium.network().tap((machine, message) -> {
            if (machine.equals(cheat.name()) && message instanceof Voted(var vote)) votes.add(vote);
        });
        consortium.runFor(ofSeconds(1));
        scene.traffic().stop();
        Signed<Vote> old = votes.get(votes.size() / 2);
        Signed<Vote> older = votes.getFirst();
        consortium.runFor(ofSeconds(65));
        consortium.nodes().forEach(SimNode::cutPower);
        consortium.startAll();
        consortium.runFor(ofSeconds(5));

        showTheWatcher(cheat, older, older.statement().block());
        consortium.runFor(ofSeconds(5));
        assertEquals(List.of(), Scene.accusedBy(scene.watcher()));

        showTheWatcher(cheat, old, new Hash(6, 6, 6, 6));
        assertEquals(Offence.TWO_BRANCHES, scene.awaitProofAgainst(cheat));
    }

    private void showTheWatcher(SimNode cheat, Signed<Vote> old, Hash block) {
        Vote real = old.statement();
        var vote = new Vote(real.kind(), real.epoch(), real.view(), real.height(), block, real.lineage());
        cheat.corrupt(new Adversary() {
            @Override
            public void start(Hands hands) {
                hands.send(scene.watcher().peer(), new Dispute(List.of(hands.sign(old, vote))));
            }
        });
    }
}
