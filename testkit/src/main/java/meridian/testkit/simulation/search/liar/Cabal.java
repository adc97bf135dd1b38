package meridian.testkit.simulation.search.liar;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.vote.Outcome;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.machine.Dice;

/// Liars that share their keys and all that they hear, and perhaps a strategy and a bank.
public final class Cabal {
    /// What they may send of their own making. More would mostly make seeds slow.
    private static final int BYTES_PER_SECOND = 24 << 20;

    /// What a message counts for at least.
    private static final int MESSAGE_BYTES = 1 << 10;

    final Notebook notebook = new Notebook();
    final Keys keys = new Keys();

    /// Only for composed blocks: their replicas never get to order these.
    final List<Batch> ownBatches = new ArrayList<>();

    private final Consortium consortium;
    private final Dice dice;
    private final TokenBucket line;
    private final RivalProposals rivals = new RivalProposals();
    private final Map<String, Taste> tastes = new LinkedHashMap<>();

    public Cabal(Consortium consortium, Dice dice) {
        this.consortium = consortium;
        this.dice = dice;
        this.line = new TokenBucket(BYTES_PER_SECOND, Duration.ofMillis(250), nowNanos());
    }

    /// Takes a bank's payment key, and signs some batches with it for the liars to list.
    public void own(SimBank bank) {
        RogueGateway gateway = consortium.turnRogue(bank);
        int count = dice.chance(0.7) ? Limits.BATCH_OPERATIONS : (int) dice.scale(1, Limits.BATCH_OPERATIONS);
        var operations = new OperationsBuilder(bank.index(), count);
        for (int i = 0; i < count; i++) operations.transfer(1, i, 1, 2, 1);
        ChainHead head = consortium.chain().headOf(bank.index());
        for (int left = 1 + dice.nextInt(3); left > 0; left--) {
            var batch = Batch.after(head, consortium.domain(), gateway.key(), bank.index(), operations.bytes(), count);
            ownBatches.add(batch);
            notebook.stock(batch);
            head = requireNonNull(head.after(batch));
        }
    }

    /// Corrupts the nodes for the rest of the run.
    public void recruit(List<SimNode> liars) {
        long strategy = dice.nextLong();
        double whims = dice.pick(List.of(0.0, 0.0, 0.0, 0.002, 0.05));
        for (SimNode liar : liars) {
            var taste = new Taste(strategy, whims, dice.fork());
            tastes.put(liar.name(), taste);
            var composer = new Composer(this, liar.name(), taste);
            liar.corrupt(composer);
            consortium.network().tap((machine, message) -> overhear(composer, machine, message));
            if (dice.nextBoolean()) strategy = dice.nextLong();
        }
    }

    /// The liars that have shown honest members proposals on rival branches, each with the first that gave it away.
    public SortedMap<String, String> exposed() {
        return rivals.culprits();
    }

    /// The strategies, as far as they have come into play.
    @Override
    public String toString() {
        return tastes.entrySet().stream().map(Object::toString).collect(joining("\n"));
    }

    private void overhear(Composer liar, String machine, Message message) {
        if (!(message instanceof ClientMessage.Executed(var pushes)) || tastes.containsKey(machine)) return;
        for (ClientMessage.Executed.Push push : pushes) {
            if (push.signed().statement() instanceof Outcome outcome) liar.outcomes.overheard(outcome, push.batches());
        }
    }

    boolean mayAfford(Message message) {
        if (!line.hasTokens(nowNanos())) return false;
        line.take(Math.max(MESSAGE_BYTES, Messages.encode(message).length), nowNanos());
        return true;
    }

    /// @param unasked whether it went as a proposal, and not in an answer that its receiver may not have wanted
    void showed(String liar, Peer to, Proposal proposal, boolean unasked) {
        notebook.signatures.put(proposal.header().hash(), proposal.signature());
        var committee = consortium.committee();
        boolean toHonestMember = to instanceof Peer.Node(String name)
                && consortium.roster().isSeated(name)
                && consortium.checker().trusts(name);
        if (toHonestMember
                && unasked
                && committee.seatOf(liar) == proposal.seat()
                && proposal.signed().isValid(consortium.domain(), committee)) rivals.shown(liar, proposal.header());
    }

    private long nowNanos() {
        return consortium.now().toNanos();
    }
}
