package meridian.testkit.simulation.search;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.machine.Dice;

/// Changes a share of what its replica sends, a little: a byte of any message, a field of a vote or proposal that it
/// then signs again, or the moment, by repeating something old that it sent or heard.
public final class Tamperer implements Adversary {
    private static final int MEMORY = 200;

    private final Dice dice;
    private final double share;
    private final List<Message> remembered = new ArrayList<>();
    private final List<BlockHeader> blocks = new ArrayList<>();

    public Tamperer(Dice dice) {
        this.dice = dice;
        this.share = dice.scale(2, 60) / 100.0;
    }

    @Override
    public boolean admits(Peer from, Message message, Hands hands) {
        remember(message);
        return true;
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        remember(message);
        if (!dice.chance(message instanceof Proposal ? Math.max(share, 0.3) : share)) {
            hands.send(to, message);
            return;
        }
        Message changed = switch (dice.nextInt(6)) {
            case 0 -> dice.pick(remembered);
            case 1 -> withChangedByte(message);
            default -> signedAgain(message, hands);
        };
        // A forgery that comes first must not take the place of the real thing.
        hands.send(to, changed);
        if (dice.nextBoolean()) hands.send(to, message);
    }

    private void remember(Message message) {
        if (remembered.size() < MEMORY) remembered.add(message);
        else if (dice.chance(0.1)) remembered.set(dice.nextInt(MEMORY), message);
        if (message instanceof Proposal proposal
                && isSane(proposal.header())
                && !blocks.reversed().contains(proposal.header())) {
            blocks.add(proposal.header());
        }
    }

    private Message withChangedByte(Message message) {
        try {
            return Messages.decode(ByteBuffer.wrap(Mutations.of(Messages.encode(message), dice)));
        } catch (MalformedException _) {
            return message;
        }
    }

    private Message signedAgain(Message message, Hands hands) {
        return switch (message) {
            case Proposal proposal -> changed(proposal, hands);
            case Voted(var own) when !blocks.isEmpty() && dice.chance(0.2) -> usurp(own, hands);
            case Voted(var own) -> new Voted(hands.sign(own, changed(own.statement())));
            case Nullified(var own, var lock, var _, var _) -> {
                Nullify was = own.statement();
                var lie = new Nullify(
                        was.epoch(),
                        near(was.view()),
                        new Rank(near(was.lock().view()), near(was.lock().height())));
                yield new Nullified(hands.sign(own, lie), dice.nextBoolean() ? lock : null);
            }
            default -> withChangedByte(message);
        };
    }

    private Vote changed(Vote vote) {
        Vote.Kind kind = dice.pick(List.of(Vote.Kind.values()));
        Hash block = blocks.isEmpty() || dice.nextBoolean()
                ? vote.block()
                : recentBlock().hash();
        return new Vote(kind, vote.epoch(), near(vote.view()), near(vote.height()), block, vote.lineage());
    }

    /// Builds beside or on top of another recent block, its own forgeries included, or claims another view or height.
    private Proposal changed(Proposal proposal, Hands hands) {
        BlockHeader was = proposal.header();
        BlockHeader other = recentBlock();
        BlockHeader header = switch (dice.nextInt(4)) {
            case 0 -> moved(was, was.view(), other.height(), other.parent(), other.descent());
            case 1, 2 -> moved(was, was.view(), other.height() + 1, other.hash(), descentAfter(other, proposal.seat()));
            default -> moved(was, near(was.view()), near(was.height()), was.parent(), was.descent());
        };
        return propose(header, proposal.signed(), hands);
    }

    /// Proposes the next block in a view that another member leads.
    private Proposal usurp(Signed<Vote> own, Hands hands) {
        BlockHeader last = blocks.getLast();
        return propose(
                moved(last, last.view(), last.height() + 1, last.hash(), descentAfter(last, own.seat())), own, hands);
    }

    /// Now and then its ancestors leave out its parent.
    private Descent descentAfter(BlockHeader parent, int seat) {
        Peaks ancestors = parent.descent().ancestors().with(Descent.leaf(dice.chance(0.2) ? Hash.ZERO : parent.hash()));
        return new Descent(seat, seat, ancestors, parent.descent().lineage(), null);
    }

    private BlockHeader moved(BlockHeader was, long view, long height, Hash parent, Descent descent) {
        List<Hash> batches = dice.nextBoolean() ? was.batches() : List.of();
        return new BlockHeader(
                was.epoch(), view, height, parent, was.timeMillis() + dice.nextInt(2), batches, was.acts(), descent);
    }

    private Proposal propose(BlockHeader header, Signed<?> own, Hands hands) {
        if (isSane(header)) blocks.add(header);
        return hands.propose(own, header);
    }

    private static boolean isSane(BlockHeader header) {
        return header.height() < Long.MAX_VALUE && header.timeMillis() < Long.MAX_VALUE;
    }

    private BlockHeader recentBlock() {
        return blocks.get(blocks.size() - (int) dice.scale(1, Math.min(blocks.size(), 10)));
    }

    private long near(long value) {
        return switch (dice.nextInt(12)) {
            case 0, 1 -> value == Long.MAX_VALUE ? value : value + 1;
            case 2, 3 -> Math.max(0, value - 1);
            case 4 -> dice.pick(List.of(0L, Long.MAX_VALUE));
            default -> value;
        };
    }
}
