package meridian.replica.seat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.message.ClientMessage.Inquiry;
import meridian.protocol.message.ClientMessage.Lacking;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.CommitCertified;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.protocol.message.ConsensusMessage.ViewEnded;
import meridian.protocol.message.ConsensusMessage.WantBatches;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Writable;
import meridian.replica.flow.LogShares;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Pooled;
import org.jspecify.annotations.Nullable;

/// The door to the ordering loop. It runs on the network's threads, has batches' signatures checked, and bounds what
/// each peer can have waiting, so that no peer can delay the others' votes for long.
final class Intake {
    private static final int MEMBER_SHARE_BYTES = 16 << 20;
    /// For a node without a seat, which offers acts, or is a block or two into an epoch that this node has yet to see.
    private static final int GUEST_SHARE_BYTES = 1 << 20;

    private static final int VOTE_WEIGHT_BYTES = 16 << 10;

    /// How far a proposal may take its sender ahead of its fair share. Banks wait for it, and seldom for older votes.
    private static final int PROPOSAL_LEAD_BYTES = 32 * VOTE_WEIGHT_BYTES;

    private static final Duration MAX_WAIT = Duration.ofSeconds(5);
    static final Duration MUTE = Duration.ofSeconds(2);

    /// Receives on the ordering loop.
    interface Handler {
        void message(Peer.Node from, ConsensusMessage message, long arrivedNanos);
    }

    private final Loop loop;
    private final BatchPool pool;
    private final LogShares shares;
    private final BatchChecks checks;
    private final Handler handler;
    private final Mailbox<Peer.Node> mailbox;
    private final Map<Peer.Node, Long> mutedNanos = new ConcurrentHashMap<>();
    private volatile @Nullable Roster roster;

    Intake(Loop loop, BatchPool pool, LogShares shares, BatchChecks checks, Handler handler) {
        this.checks = checks;
        this.loop = loop;
        this.mailbox = new Mailbox<>(loop, this::shareOf, MAX_WAIT);
        this.pool = pool;
        this.shares = shares;
        this.handler = handler;
    }

    void follow(Roster next) {
        roster = next;
    }

    void submit(Peer.Gateway from, Batch batch) {
        long arrivedNanos = loop.nanoTime();
        checks.read(from.bank(), batch, arrivedNanos);
        Roster known = roster;
        if (known == null
                || batch.bank() != from.bank()
                || !known.mayPay(batch.bank(), batch.header().key())) return;
        if (hasRoomFor(batch.bank())) checks.check(new Pooled(batch, arrivedNanos));
    }

    /// Gives `reply` the first of the batches in question that the pool lacks, if there is one.
    void inquire(Peer.Gateway from, Inquiry inquiry, Consumer<Lacking> reply) {
        Roster known = roster;
        if (known == null || !known.hasBank(from.bank())) return;
        checks.afterBatchesOf(from.bank(), () -> {
            long reach = pool.reachFrom(from.bank(), inquiry.after());
            if (reach < inquiry.last() && hasRoomFor(from.bank()))
                reply.accept(new Lacking(inquiry.number(), reach + 1, inquiry.last()));
        });
    }

    private boolean hasRoomFor(int bank) {
        return !pool.isFull(bank) && !shares.isUsedUp(bank);
    }

    void receive(Peer.Node from, ConsensusMessage message) {
        long arrivedNanos = loop.nanoTime();
        if (isMuted(from) || (isWatcher(from) && !(message instanceof OfferAct))) return;
        if (message instanceof RelayedBatch(var batch) && !checks.isSigned(batch)) {
            mute(from);
            return;
        }
        mailbox.post(from, weightOf(message), () -> {
            if (!isMuted(from)) handler.message(from, message, arrivedNanos);
        });
        if (message instanceof Proposal) mailbox.hurry(from, PROPOSAL_LEAD_BYTES);
    }

    /// The memory that a message holds, or more where its checks cost more.
    static int weightOf(ConsensusMessage message) {
        return switch (message) {
            case RelayedBatch(var batch) -> Math.max(batch.sizeBytes(), VOTE_WEIGHT_BYTES / 4);
            case Proposal proposal -> weightOf(proposal.header());
            case FoundBlock found -> weightOf(found.header());
            case WantBatches want -> VOTE_WEIGHT_BYTES + want.batches().size() * Hash.BYTES;
            case OfferAct(var act) -> VOTE_WEIGHT_BYTES + act.array().length;
            case Nullified _, ViewEnded _, CommitCertified _, RestartAnswer _ -> VOTE_WEIGHT_BYTES + heapOf(message);
            default -> VOTE_WEIGHT_BYTES;
        };
    }

    private static int weightOf(BlockHeader header) {
        Opening opening = header.version() == 1 ? null : header.descent().opening();
        return VOTE_WEIGHT_BYTES + header.listBytes() + (opening == null ? 0 : heapOf(opening));
    }

    /// Signatures and hashes take about twice as much on the heap as on the wire.
    private static int heapOf(Writable value) {
        return 2 * value.encoded().length;
    }

    private long shareOf(Peer.Node peer) {
        Roster known = roster;
        boolean seated = known != null && known.committee().seatOf(peer.name()) != Committee.NO_SEAT;
        return seated ? MEMBER_SHARE_BYTES : GUEST_SHARE_BYTES;
    }

    /// Runs the task after the messages that this peer sent before.
    void afterMessagesOf(Peer.Node peer, Runnable task) {
        mailbox.post(peer, 0, task);
    }

    /// Ignores a peer for a while because it sent a forgery, which an honest one never does.
    void mute(Peer.Node peer) {
        mutedNanos.put(peer, loop.nanoTime());
    }

    /// Any number of watchers may lie, and all that an honest one sends here is a conviction.
    private boolean isWatcher(Peer.Node peer) {
        Roster known = roster;
        Node node = known == null ? null : known.node(peer.name());
        return node != null && node.isWatcher();
    }

    private boolean isMuted(Peer.Node peer) {
        Long since = mutedNanos.get(peer);
        return since != null && loop.nanoTime() - since < MUTE.toNanos();
    }
}
