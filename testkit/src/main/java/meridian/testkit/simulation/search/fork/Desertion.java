package meridian.testkit.simulation.search.fork;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Trail;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Nullify;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.network.Interference;

/// A voted certificate is dropped although two of its honest signers are in the next opening. Two liars name a higher
/// tip
/// on a rival branch, and the leader, who signed both branches, stays out of the opening.
final class Desertion {
    private final Scene scene;

    private final Reach second;
    private final Set<Long> viewsDoubted = new HashSet<>();
    private final Set<Long> viewsLeft = new HashSet<>();

    Desertion(Scene scene, Reach second) {
        this.scene = scene;
        this.second = second;
    }

    void play() {
        Consortium consortium = scene.consortium();
        scene.await(
                "a pause",
                () -> consortium.height() == scene.overheard().newest().height());
        BlockHeader root = scene.overheard().newest();
        List<Puppet> puppets = scene.takeOverLiars();
        List<SimNode> honest = scene.honest();

        var voters = new Side(scene, puppets, honest.subList(0, 6 - puppets.size()), scene.low(), Reach.VOTED);
        voters.offerBranch(root, 0);
        Interference first = consortium.network().drop(sent -> !voters.takes(sent));
        scene.low().start();
        scene.await("the voted certificate", () -> voters.isCertifiedAbove(root));
        scene.low().stop();
        first.end();

        var opening = new ArrayList<>(honest);
        opening.remove(2);
        var deserters = new Side(scene, puppets, opening, scene.high(), second);
        deserters.listen(message -> {
            if (message instanceof Nullified nullified) leaveWith(nullified, deserters, root, puppets);
            if (message instanceof ConsensusMessage.Heartbeat beat && beat.suspects() && viewsDoubted.add(beat.view()))
                puppets.forEach(puppet -> deserters.tell(puppet, beat));
        });
        Interference later = consortium.network().drop(sent -> !deserters.takes(sent));
        scene.high().start();
        scene.await("the second certificate", () -> deserters.isCertifiedAbove(root));
        scene.end();
        later.end();
    }

    private void leaveWith(Nullified honest, Side side, BlockHeader root, List<Puppet> puppets) {
        Nullify said = honest.vote().statement();
        if (!said.lock().equals(root.rank()) || !viewsLeft.add(said.view())) return;
        BlockHeader child = ChainEnd.at(root).child(root.timeMillis() + 1, List.of(), List.of());
        BlockHeader top = ChainEnd.at(child).child(child.timeMillis(), List.of(), List.of());
        Puppet leader = Puppet.proposerOf(child, puppets);
        Trail rival = Trail.from(root)
                .with(child, leader.propose(child).signature())
                .with(top, leader.propose(top).signature());
        int backers = 0;
        for (Puppet puppet : puppets) {
            if (puppet.equals(leader)) continue;
            Trail trail = backers++ < 2 ? rival : null;
            var lie = new Nullify(said.epoch(), said.view(), said.lock(), trail == null ? null : trail.tip());
            side.tell(puppet, new Nullified(puppet.sign(lie), honest.lock(), trail));
        }
    }
}
