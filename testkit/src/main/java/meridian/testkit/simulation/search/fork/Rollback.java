package meridian.testkit.simulation.search.fork;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Vote;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.network.Interference;

/// A fork between views. The liars help one side to a certificate, put back their disks, and open a later view with the
/// other side as if they had never voted. Their replicas are honest throughout.
record Rollback(Scene scene, Reach first, Reach second, boolean endsEpoch) {
    void play() {
        Consortium consortium = scene.consortium();
        List<SimNode> honest = scene.honest();
        // Both sides would hold what a liar signs for a block under way, and its fence would notice that it is lost.
        scene.await("a pause", () -> scene.isPaused() && scene.liars().stream().allMatch(scene.overheard()::isDone));
        Map<SimNode, Volume> images = new LinkedHashMap<>();
        scene.liars().forEach(liar -> images.put(liar, liar.disk().copy()));
        // Whatever was proposed so far may be in both sides' chains.
        long shared = scene.overheard().newest().height();

        int voters = (first == Reach.VOTED ? 6 : 5) - scene.liars().size();
        Interference one = scene.confine(sideOf(honest.subList(0, voters), scene.low()), first::isPassedBy);
        scene.low().start();
        scene.await("the first certificate", () -> scene.low().heightOf(first) > shared);
        scene.low().stop();
        images.forEach(SimNode::restore);
        one.end();

        List<Host> side = sideOf(
                honest.subList(2, honest.size()).subList(0, 5 - scene.liars().size()), scene.high());
        var ending = new Ending();
        Interference other = scene.confine(side, endsEpoch ? ending::withholds : second::isPassedBy);
        Interference amnesia = consortium.network().alter(envelope -> List.of(withoutSightings(envelope.message())));
        scene.liars().forEach(Host::start);
        scene.high().start();
        scene.await("the second certificate", () -> scene.high().heightOf(second) > shared);
        if (endsEpoch) ending.await();
        scene.end();
        other.end();
        amnesia.end();
    }

    private List<Host> sideOf(List<SimNode> members, Customer customer) {
        var side = new ArrayList<Host>(scene.liars());
        side.addAll(members);
        side.add(customer.gateway());
        if (endsEpoch && customer.equals(scene.high()))
            side.addAll(scene.consortium().nodes(Role.STANDBY));
        return side;
    }

    /// A liar's replica would fence its key if it heard of what it has forgotten.
    private static Message withoutSightings(Message message) {
        return message instanceof RestartAnswer answer
                ? new RestartAnswer(answer.nonce(), answer.epoch(), List.of())
                : message;
    }

    /// Ends the epoch with a block that gets no finalization in its own view. A later view's first block makes it
    /// final, so the epoch's last finalization is for a void block, and only that block has the last opening.
    private final class Ending {
        private long swapView = Long.MAX_VALUE;

        void await() {
            Consortium consortium = scene.consortium();
            SimNode asked = scene.honest().get(2);
            long epoch = consortium.committee().epoch();
            long nowMillis = scene.overheard().newest().timeMillis();
            var rest = new meridian.protocol.act.Proposal(
                    1,
                    nowMillis + 60_000,
                    new Change.RestNode(scene.liars().getLast().name(), true));
            var _ = asked.replica()
                    .membership()
                    .submit(consortium.approved(rest, consortium.roster().governors()));
            scene.await(
                    "the epoch's end",
                    () -> asked.replica().accountability().report().epochs().epoch() > epoch);
        }

        boolean withholds(Message message) {
            if (message instanceof Proposal proposal
                    && proposal.header().acts().stream().anyMatch(act -> Act.fromBytes(act) instanceof Act.OfSeats)) {
                swapView = Math.min(swapView, proposal.header().view());
            }
            return Reach.decides(message)
                    || (Reach.LOCKED.isPassedBy(message)
                            && message.statements().getFirst().statement() instanceof Vote vote
                            && vote.view() == swapView);
        }
    }
}
