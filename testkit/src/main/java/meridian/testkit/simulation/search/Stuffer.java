package meridian.testkit.simulation.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.Message;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.machine.Dice;

/// A leader that shows everyone the same chain, so that it gets finalized, but fills it as no honest one would: with
/// batches that are old, repeated, out of order or forged, and with acts that are old or altered.
public final class Stuffer implements Adversary {
    private final Dice dice;
    private final List<Batch> batches = new ArrayList<>();
    private final List<Bytes> acts = new ArrayList<>();
    private final Map<Hash, Stuffed> replacements = new HashMap<>();

    private record Stuffed(BlockHeader header, List<Batch> extra) {}

    public Stuffer(Dice dice) {
        this.dice = dice;
    }

    @Override
    public boolean admits(Peer from, Message message, Hands hands) {
        if (message instanceof Submit submit) batches.add(submit.batch());
        if (message instanceof Proposal proposal) acts.addAll(proposal.header().acts());
        return true;
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        if (!(message instanceof Proposal real)) {
            hands.send(to, message);
            return;
        }
        Hash realHash = real.header().hash();
        if (!replacements.containsKey(realHash)) replacements.put(realHash, stuff(real.header()));
        Stuffed stuffed = requireNonNull(replacements.get(realHash));
        hands.send(to, hands.propose(real.signed(), stuffed.header));
        stuffed.extra.forEach(batch -> hands.send(to, new RelayedBatch(batch)));
    }

    private Stuffed stuff(BlockHeader real) {
        var extra = new ArrayList<Batch>();
        while (!batches.isEmpty() && dice.nextBoolean()) {
            Batch seen = batches.get(batches.size() - (int) dice.scale(1, batches.size()));
            extra.add(dice.chance(0.05) ? forged(seen) : seen);
        }
        var listed = new ArrayList<>(real.batches());
        extra.forEach(batch -> listed.add(dice.nextInt(listed.size() + 1), batch.hash()));
        var carried = new ArrayList<>(real.acts());
        if (!acts.isEmpty() && carried.size() < Limits.BLOCK_ACTS && dice.nextBoolean()) {
            Bytes old = dice.pick(acts);
            carried.add(dice.nextBoolean() ? old : new Bytes(Mutations.of(old.array(), dice)));
        }
        Stuffed parent = replacements.get(real.parent());
        List<Hash> order = dice.chance(0.2) ? listed.reversed() : listed;
        BlockHeader beside = real.with(real.timeMillis(), order, carried);
        BlockHeader header = parent == null || real.descent().beginsView()
                ? beside
                : ChainEnd.at(parent.header).childLike(beside);
        return new Stuffed(header, extra);
    }

    private static Batch forged(Batch genuine) {
        byte[] bytes = genuine.encoded();
        bytes[bytes.length - 1]++;
        return Reader.decode(bytes, Batch::read);
    }
}
