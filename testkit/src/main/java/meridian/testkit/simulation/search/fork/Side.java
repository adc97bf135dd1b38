package meridian.testkit.simulation.search.fork;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.network.Envelope;

/// Some honest members and one bank, who hear only each other and the liars. The liars sign whatever they sign.
final class Side {
    private final Scene scene;
    private final List<Puppet> puppets;
    private final List<SimNode> members;
    private final Customer customer;
    private final Reach reach;
    private final Set<String> machines = new HashSet<>();
    private final Set<Signed<?>> seconded = new HashSet<>();
    private Consumer<Message> listener = _ -> {};

    Side(Scene scene, List<Puppet> puppets, List<SimNode> members, Customer customer, Reach reach) {
        this.scene = scene;
        this.puppets = puppets;
        this.members = members;
        this.customer = customer;
        this.reach = reach;
        members.forEach(member -> machines.add(member.name()));
        machines.add(customer.gateway().name());
    }

    /// It hears all that this side sends.
    void listen(Consumer<Message> to) {
        listener = to;
    }

    /// Has the leader propose the bank's next batch, above this many empty children of `root`.
    void offerBranch(BlockHeader root, int emptyBlocks) {
        listen(message -> {
            if (!(message instanceof ClientMessage.Submit(var batch))) return;
            listen(_ -> {});
            BlockHeader block = root;
            for (int left = emptyBlocks; left >= 0; left--) {
                block = ChainEnd.at(block)
                        .child(root.timeMillis(), left == 0 ? List.of(batch.hash()) : List.of(), List.of());
                Puppet leader = Puppet.proposerOf(block, puppets);
                tell(leader, leader.propose(block));
            }
        });
    }

    boolean isCertifiedAbove(BlockHeader root) {
        return customer.heightOf(reach) > root.height();
    }

    /// Lets the liars answer what this side says, and returns whether the message reaches it or a liar.
    boolean takes(Envelope sent) {
        Message message = sent.message();
        boolean isOwn = machines.contains(sent.from());
        if (isOwn) listener.accept(message);
        if (isOwn && (message instanceof Voted || message instanceof Committed || message instanceof Executed))
            message.statements().forEach(this::second);
        return isLiar(sent.to())
                || (machines.contains(sent.to()) && (isOwn || isLiar(sent.from())) && !reach.isPassedBy(message));
    }

    void tell(Puppet puppet, Message message) {
        members.forEach(member -> puppet.send(member.peer(), message));
    }

    /// Once for each signer, since a member that has yet to enter the view drops what comes with the first.
    private void second(Signed<?> honest) {
        if (!seconded.add(honest)) return;
        for (Puppet puppet : puppets) {
            if (honest.statement() instanceof Vote vote) tell(puppet, new Voted(puppet.sign(vote)));
            if (honest.statement() instanceof Commit commit) tell(puppet, new Committed(puppet.sign(commit)));
            if (honest.statement() instanceof Result result)
                puppet.sendToBank(customer.bank(), new Executed(puppet.sign(result), List.of()));
        }
    }

    private boolean isLiar(String machine) {
        return !scene.consortium().checker().trusts(machine);
    }
}
