package meridian.testkit.simulation.search.fork;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Trail;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Nullify;
import meridian.replica.consensus.Candidates;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.network.Envelope;
import meridian.testkit.simulation.network.Interference;
import org.jspecify.annotations.Nullable;

/// A voted certificate is dropped although two of its honest signers are in the next opening. Two liars name a higher
/// tip on a rival branch, and the leader, who signed both branches, stays out of the opening.
///
/// That opening shows both PROPOSEs, so an honest opener orders the leader's conviction at once, and no OUTCOME is
/// signed above an act that is not final. For a second certificate that is early, a liar must open the view.
final class Desertion {
    private final Scene scene;

    private final Reach second;
    private final Set<Long> viewsDoubted = new HashSet<>();
    private final Set<Long> viewsLeft = new HashSet<>();
    private final Set<Long> viewsOpened = new HashSet<>();
    private final Map<Long, Map<Integer, Nullified>> nullifies = new HashMap<>();
    private @Nullable Batch batch;

    Desertion(Scene scene, Reach second) {
        this.scene = scene;
        this.second = second;
    }

    void play() {
        Consortium consortium = scene.consortium();
        scene.await("a pause", scene::isPaused);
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
            if (message instanceof ClientMessage.Submit(var sent) && batch == null) batch = sent;
            if (message instanceof Nullified nullified) {
                leaveWith(nullified, deserters, root, puppets);
                if (note(nullified) && second != Reach.COMMIT) open(viewOf(nullified), deserters, root, puppets);
            }
            if (message instanceof ConsensusMessage.Heartbeat beat && beat.suspects() && viewsDoubted.add(beat.view()))
                puppets.forEach(puppet -> deserters.tell(puppet, beat));
        });
        Interference later = consortium.network().drop(sent -> isOfAnHonestOpener(sent) || !deserters.takes(sent));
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
            var vote = new Nullified(puppet.sign(lie), honest.lock(), trail);
            note(vote);
            side.tell(puppet, vote);
        }
    }

    /// The liars must not second its own vote either, or it would lock on its block.
    private boolean isOfAnHonestOpener(Envelope sent) {
        if (second == Reach.COMMIT || !scene.consortium().checker().trusts(sent.from())) return false;
        return sent.carries(ConsensusMessage.Proposal.class)
                || (sent.message() instanceof ConsensusMessage.Voted(var vote)
                        && !viewsOpened.contains(vote.statement().view()));
    }

    /// Says whether this vote has completed its view's quorum.
    private boolean note(Nullified vote) {
        var ofView = nullifies.computeIfAbsent(viewOf(vote), _ -> new TreeMap<>());
        return ofView.putIfAbsent(vote.vote().seat(), vote) == null
                && ofView.size() == scene.consortium().committee().quorum();
    }

    /// Begins the view after `left`, if a liar opens it whom the opening does not expose.
    private void open(long left, Side side, BlockHeader root, List<Puppet> puppets) {
        Committee committee = scene.consortium().committee();
        int opener = committee.leaderSeat(left + 1);
        Map<Integer, Nullified> votes = requireNonNull(nullifies.get(left));
        Puppet puppet = puppets.stream()
                .filter(each -> each.seat() == opener)
                .findFirst()
                .orElse(null);
        if (puppet == null || batch == null || !votes.containsKey(opener)) return;
        Opening opening = Candidates.among(votes.values(), committee.quorum()).getFirst();
        Block first = ChainEnd.opened(opening, committee, Hash.ZERO)
                .childBlock(root.timeMillis(), List.of(batch), List.of(), opener, opening);
        viewsDoubted.add(left + 1);
        viewsOpened.add(left + 1);
        side.tell(puppet, puppet.propose(first.header()));
    }

    private static long viewOf(Nullified vote) {
        return vote.vote().statement().view();
    }
}
