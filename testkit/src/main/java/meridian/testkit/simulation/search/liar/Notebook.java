package meridian.testkit.simulation.search.liar;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.machine.Dice;
import org.jspecify.annotations.Nullable;

/// All that the accomplices have heard, or their replicas have said. It is the stuff that lies are made of.
final class Notebook {
    private static final int NOTARIZES_KEPT = 16;

    final List<Batch> batches = new ArrayList<>();
    final List<Bytes> acts = new ArrayList<>();
    final SequencedSet<Batch> unorderedBatches = new LinkedHashSet<>();
    final SequencedSet<Bytes> unorderedActs = new LinkedHashSet<>();
    final Set<Peer> gateways = new LinkedHashSet<>();

    /// The blocks that replicas proposed, and those that the liars composed, each in the order of their making.
    final List<BlockHeader> proposed = new ArrayList<>();

    final List<BlockHeader> composed = new ArrayList<>();

    /// The PROPOSEs that are no secret.
    final Map<Hash, Signature> signatures = new HashMap<>();

    long epoch = 1;
    long view = 1;
    long executedHeight;
    long wallMillis;

    private final Map<Hash, BlockHeader> headerByHash = new HashMap<>();
    private final Map<Hash, Batch> batchByHash = new HashMap<>();
    private final Map<Class<?>, List<Message>> messages = new HashMap<>();
    private final Map<Vote, Map<Integer, Certificate.SeatSignature>> votes = new HashMap<>();
    private final List<Vote> notarizes = new ArrayList<>();

    void heard(Peer from, Message message) {
        if (from instanceof Peer.Gateway) gateways.add(from);
        if (message instanceof Proposal it) signatures.put(it.header().hash(), it.signature());
        note(message);
    }

    /// From a liar's own replica, so it is true.
    void said(Message message) {
        if (message instanceof Heartbeat beat) {
            epoch = beat.epoch();
            view = beat.view();
            wallMillis = beat.wallMillis();
        }
        if (message instanceof Committed(var own)) executed(own.statement());
        note(message);
    }

    void composed(BlockHeader header) {
        if (headerByHash.putIfAbsent(header.hash(), header) == null) composed.add(header);
    }

    /// Makes a batch of the liars' own available to those who ask.
    void stock(Batch batch) {
        batchByHash.put(batch.hash(), batch);
    }

    @Nullable
    BlockHeader header(Hash hash) {
        return headerByHash.get(hash);
    }

    @Nullable
    Batch batch(Hash hash) {
        return batchByHash.get(hash);
    }

    List<Message> messagesOf(Class<?> kind) {
        return messages.getOrDefault(kind, List.of());
    }

    void count(Signed<Vote> vote) {
        var signers = votes.computeIfAbsent(vote.statement(), _ -> new LinkedHashMap<>());
        if (signers.isEmpty() && vote.statement().kind() == Vote.Kind.NOTARIZE) notarizes.add(vote.statement());
        signers.put(vote.seat(), new Certificate.SeatSignature(vote.seat(), vote.signature()));
    }

    /// All the signatures that are known on a recent vote of this kind, be they a quorum or not.
    @Nullable
    Certificate<Vote> gathered(Vote.Kind kind, Dice dice) {
        if (notarizes.isEmpty()) return null;
        Vote vote = recent(notarizes.subList(Math.max(0, notarizes.size() - NOTARIZES_KEPT), notarizes.size()), dice)
                .as(kind);
        return new Certificate<>(
                vote, List.copyOf(votes.getOrDefault(vote, Map.of()).values()));
    }

    /// One of any age, and mostly of the last few.
    static <T> T recent(List<T> oldestFirst, Dice dice) {
        return oldestFirst.get(oldestFirst.size() - (int) dice.scale(1, oldestFirst.size()));
    }

    private void note(Message message) {
        List<Message> ofItsKind = messages.computeIfAbsent(message.getClass(), _ -> new ArrayList<>());
        ofItsKind.add(message);
        switch (message) {
            case Proposal it
            when headerByHash.putIfAbsent(it.header().hash(), it.header()) == null -> proposed.add(it.header());
            case Submit(var batch) -> note(batch);
            case RelayedBatch(var batch) -> note(batch);
            case OfferAct(var act)
            when !acts.contains(act) -> {
                acts.add(act);
                unorderedActs.add(act);
            }
            case Voted(var vote) -> count(vote);
            default -> {}
        }
    }

    private void note(Batch batch) {
        if (batchByHash.putIfAbsent(batch.hash(), batch) != null) return;
        batches.add(batch);
        unorderedBatches.add(batch);
    }

    private void executed(Commit commit) {
        for (BlockHeader at = header(commit.block());
                at != null && at.height() > executedHeight;
                at = header(at.parent())) {
            at.batches().stream().map(batchByHash::get).forEach(unorderedBatches::remove);
            at.acts().forEach(unorderedActs::remove);
        }
        executedHeight = Math.max(executedHeight, commit.height());
    }
}
