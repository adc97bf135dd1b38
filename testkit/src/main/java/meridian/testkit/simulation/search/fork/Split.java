package meridian.testkit.simulation.search.fork;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.network.Envelope;
import meridian.testkit.simulation.network.Interference;

/// A fork within one view. The leader offers each side a branch of its own, and the liars sign whatever that side
/// signs.
/// The two certificates are for different heights, so the proofs need a path under the higher block.
final class Split {
    private static final int EMPTY_BLOCKS_BELOW = 2;

    private final Scene scene;
    private final Reach lower;
    private final Reach higher;
    private final BlockHeader root;
    private final List<Puppet> puppets = new ArrayList<>();

    Split(Scene scene, Reach lower, Reach higher) {
        this.scene = scene;
        this.lower = lower;
        this.higher = higher;
        root = scene.overheard().newest();
    }

    void play() {
        for (SimNode liar : scene.liars()) {
            puppets.add(new Puppet(scene.overheard().voteOf(liar)));
            liar.corrupt(puppets.getLast());
        }
        int voters = 5 - puppets.size();
        var low = new Side(scene.honest().subList(0, voters), scene.low(), lower, 0);
        var high = new Side(scene.honest().subList(2, 2 + voters), scene.high(), higher, EMPTY_BLOCKS_BELOW);
        Interference split = scene.consortium()
                .network()
                .alter(sent -> low.takes(sent) || high.takes(sent) ? List.of(sent.message()) : List.of());
        scene.low().start();
        scene.high().start();
        scene.await("both certificates", () -> low.isCertified() && high.isCertified());
        scene.end();
        split.end();
    }

    private final class Side {
        private final List<SimNode> members;
        private final Customer customer;
        private final Reach reach;
        private final int emptyBlocks;
        private final Set<String> machines = new HashSet<>();
        private final Set<Statement> seconded = new HashSet<>();
        private boolean proposed;

        Side(List<SimNode> members, Customer customer, Reach reach, int emptyBlocks) {
            this.members = members;
            this.customer = customer;
            this.reach = reach;
            this.emptyBlocks = emptyBlocks;
            members.forEach(member -> machines.add(member.name()));
            machines.add(customer.gateway().name());
        }

        boolean isCertified() {
            return customer.heightOf(reach) > root.height();
        }

        /// Lets the liars answer what this side says, and returns whether the message reaches it or a liar.
        boolean takes(Envelope sent) {
            boolean isOwn = machines.contains(sent.from());
            if (isOwn) answer(sent.message());
            if (!scene.consortium().checker().trusts(sent.to())) return true;
            return machines.contains(sent.to())
                    && (isOwn || !scene.consortium().checker().trusts(sent.from()))
                    && !reach.isPassedBy(sent.message());
        }

        private void answer(Message message) {
            switch (message) {
                case ClientMessage.Submit(var batch) when !proposed -> propose(batch);
                case Voted _, Committed _, Executed _ -> message.statements().forEach(this::second);
                default -> {}
            }
        }

        private void propose(Batch batch) {
            proposed = true;
            BlockHeader block = root;
            for (int left = emptyBlocks; left >= 0; left--) {
                block = ChainEnd.at(block)
                        .child(root.timeMillis(), left == 0 ? List.of(batch.hash()) : List.of(), List.of());
                for (Puppet puppet : puppets) {
                    if (puppet.seat() == block.descent().proposer())
                        tell(
                                puppet,
                                new Proposal(
                                        block,
                                        puppet.sign(block.vote(Vote.Kind.PROPOSE))
                                                .signature()));
                }
            }
        }

        private void second(Signed<?> honest) {
            if (!seconded.add(honest.statement())) return;
            for (Puppet puppet : puppets) {
                if (honest.statement() instanceof Vote vote) tell(puppet, new Voted(puppet.sign(vote)));
                if (honest.statement() instanceof Commit commit) tell(puppet, new Committed(puppet.sign(commit)));
                if (honest.statement() instanceof Result result)
                    puppet.sendToBank(customer.bank(), new Executed(puppet.sign(result), List.of()));
            }
        }

        private void tell(Puppet puppet, Message message) {
            members.forEach(member -> puppet.send(member.peer(), message));
        }
    }
}
