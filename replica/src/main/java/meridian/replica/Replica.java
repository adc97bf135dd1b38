package meridian.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import meridian.protocol.act.Enactment;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.Records;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Direction;
import meridian.protocol.message.Lane;
import meridian.protocol.message.MembershipMessage;
import meridian.protocol.message.Message;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.replica.audit.Accountability;
import meridian.replica.catchup.Catchup;
import meridian.replica.clock.SteadyClock;
import meridian.replica.clock.SteadyPlatform;
import meridian.replica.flow.LogRoom;
import meridian.replica.follower.Divergence;
import meridian.replica.follower.Follower;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.Reads;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.liveness.Waste;
import meridian.replica.membership.Membership;
import meridian.replica.membership.MembershipState;
import meridian.replica.membership.OwnActDesk;
import meridian.replica.membership.VotingKeys;
import meridian.replica.port.Part;
import meridian.replica.port.Platform;
import meridian.replica.post.PostOffice;
import meridian.replica.restart.Abstention;
import meridian.replica.seat.Execution;
import meridian.replica.seat.Ordering;
import meridian.replica.seat.OrderingReport;
import meridian.replica.seat.Standing;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// One node's decisions. Every role follows the ledger, serves reads, takes part in membership and watches for
/// cheating. A node that can hold a seat also has [Ordering], which votes on top of state that is already warm.
public final class Replica implements Part {
    private final SteadyClock clock;
    private final Follower follower;
    private final Catchup catchup;
    private final Membership membership;
    private final Accountability accountability;
    private final Ordering ordering;
    private final Abstention abstention;
    private final List<Part> parts = new ArrayList<>();

    public Replica(Platform machine, ReplicaConfig config) {
        clock = new SteadyClock(
                machine.loop("acts"), () -> follower().status().roster().committee());
        Platform host = new SteadyPlatform(machine, clock);
        Genesis genesis = config.genesis();
        SigningDomain domain = genesis.domain(config.scheme());
        String name = config.name();
        follower = new Follower(host, genesis, config.scheme(), name, config.follower(), config.openingBalances());
        abstention = new Abstention(config.signedRestart(), follower);
        Platform platform = abstention.muting(host);
        catchup = new Catchup(platform, follower, config.identity(), config.formerKeys(), new AboveCatchup());
        ordering = new Ordering(
                platform, domain, name, config.ordering(), follower.blocks().annals(), new BeneathOrdering());
        membership = new Membership(
                platform,
                domain,
                name,
                config.identity(),
                new Keys(),
                config.ordering().timing(),
                catchup::isCurrent);
        accountability =
                new Accountability(platform, genesis, config.scheme(), name, config.witness(), new AroundAudit());
        catchup.inspectWith(accountability::inspect);
        Node founded = genesis.roster().node(name);
        // Ordering hears of everything first, because banks are waiting for it.
        if (founded == null || !founded.isWatcher()) {
            parts.add(ordering);
            follower.listen(new ToOrdering());
        }
        parts.addAll(List.of(
                accountability,
                follower,
                catchup,
                membership,
                new Reads(platform, follower, catchup::isCurrent, this::membershipState)));
        parts.add(new OwnActDesk(platform.loop("acts"), platform.network(), membership));
        parts.add(new PostOffice(
                platform.loop("execution")::nanoTime, platform.network(), () -> postDutyOf(name), this::hasNewForms));
        follower.listen(new ToMembershipAndAudit());
    }

    private @Nullable MembershipState membershipState() {
        Membership.Current now = membership.current();
        return now == null ? null : now.state();
    }

    private boolean hasNewForms() {
        MembershipState state = membershipState();
        return state != null && state.hasNewForms();
    }

    /// Letters between banks are the first thing that a node gives up. But the only standby carries them while it
    /// catches up, since members that are strained would leave them no way at all. For the same reason, strained
    /// members carry them on a ledger that has no standby.
    private PostOffice.Duty postDutyOf(String name) {
        Roster roster = follower.status().roster();
        Role role = roster.roleOf(name);
        if (ordering.isStrained() && !roster.nodes(Role.STANDBY).isEmpty()) return PostOffice.Duty.NONE;
        if (!catchup.isCurrent() && !(role == Role.STANDBY && roster.nodes(role).size() == 1))
            return PostOffice.Duty.NONE;
        if (role == Role.STANDBY) return PostOffice.Duty.STANDBY;
        return role == Role.CORE ? PostOffice.Duty.MEMBER : PostOffice.Duty.NONE;
    }

    @Override
    public void start() {
        parts.forEach(Part::start);
    }

    @Override
    public void receive(Peer from, Message sent) {
        Message message = MembershipMessage.Present.unwrapped(sent);
        if (abstention.holds()) {
            Message admitted = abstention.admitted(message);
            if (admitted != null) catchup.receive(from, admitted);
            return;
        }
        if ((!catchup.listens() && isLiveTraffic(message)) || !accountability.admit(from, message)) return;
        if (from instanceof Peer.Node(String name) && message instanceof ConsensusMessage.Heartbeat beat)
            clock.heard(name, beat.wallMillis());
        for (Part part : parts) part.receive(from, message);
    }

    /// What orders single blocks. Heartbeats and changes of view are not among it.
    private static boolean isLiveTraffic(Message message) {
        return message instanceof ConsensusMessage.Proposal
                || message instanceof ConsensusMessage.Voted
                || message instanceof ConsensusMessage.Committed
                || message instanceof ConsensusMessage.CommitCertified
                || message instanceof ConsensusMessage.EarlyCertified
                || message instanceof ConsensusMessage.Beat
                || message instanceof ConsensusMessage.RelayedBatch;
    }

    @Override
    public boolean accepts(Peer from, Class<? extends Message> kind) {
        if (from instanceof Peer.Gateway gateway && kind == ClientMessage.Submit.class)
            return parts.contains(ordering) && ordering.readsBatchesOf(gateway.bank());
        if (!(from instanceof Peer.Node(String name))) return Direction.GATEWAY_TO_NODE.carries(kind);
        Node sender = follower.status().roster().node(name);
        return (sender != null && sender.isWatcher() ? Direction.WATCHER_TO_NODE : Direction.NODE_TO_NODE)
                .carries(kind);
    }

    @Override
    public boolean wants(Peer from, Lane lane) {
        return catchup.listens() || !(from instanceof Peer.Gateway && lane == Lane.DATA);
    }

    /// Blocks, states and the offers of them come from nodes, on the other lanes.
    @Override
    public boolean isUrgent(Peer from, Lane lane) {
        return (from instanceof Peer.Node && lane != Lane.VOTES) || catchup.listens();
    }

    @Override
    public void connected(Peer peer) {
        for (Part part : parts) part.connected(peer);
    }

    @Override
    public void disconnected(Peer peer) {
        for (Part part : parts) part.disconnected(peer);
    }

    @Override
    public void refused(Peer peer) {
        for (Part part : parts) part.refused(peer);
    }

    /// Whether it waits for a restart that its bank has signed.
    public boolean abstains() {
        return abstention.holds();
    }

    /// See [Ordering#leave].
    public void leave(Runnable whenFree) {
        ordering.leave(whenFree);
    }

    /// See [SteadyClock#stepMillis].
    public long clockStepMillis() {
        return clock.stepMillis();
    }

    public Follower follower() {
        return follower;
    }

    public Catchup catchup() {
        return catchup;
    }

    public Membership membership() {
        return membership;
    }

    public Accountability accountability() {
        return accountability;
    }

    public OrderingReport orderingReport() {
        return ordering.report();
    }

    private final class ToOrdering implements FollowerListener {
        @Override
        public void restored(Restored state) {
            ordering.restored(new Standing(state.commit(), state.banks(), state.membership()));
        }

        @Override
        public void executed(ExecutedBlock block) {
            long enacted = block.block().header().acts().isEmpty() ? 0 : countEnacted(block);
            ordering.executed(
                    new Standing(block.commit(), block.banks(), block.membership()),
                    block.block().header(),
                    follower.epochs().restartOver(block.height()) != null,
                    Waste.of(block.block(), block.batchResults(), (int) enacted, block.banks(), block.roster()),
                    block::batchProofs);
        }

        private static long countEnacted(ExecutedBlock block) {
            // Only one act of a block can make swaps, and it may list several.
            return block.membership().enactments().stream()
                    .filter(enactment -> enactment.at().height() == block.height())
                    .map(enactment ->
                            enactment.deed() instanceof Enactment.Swapped ? Enactment.Swapped.class : enactment)
                    .distinct()
                    .count();
        }

        @Override
        public void speculated(ExecutedBlock block) {
            ordering.speculated(block.commit(), block::batchProofs);
        }

        @Override
        public void certified(Certificate<Commit> certificate, EpochChain epochs) {
            ordering.certified(certificate);
        }

        @Override
        public void ahead(Certificate<Commit> certificate) {
            ordering.certified(certificate);
        }

        @Override
        public void durable(long height) {
            ordering.durable(height);
        }

        @Override
        public void diverged(Divergence divergence) {
            ordering.diverged();
        }
    }

    private final class ToMembershipAndAudit implements FollowerListener {
        @Override
        public void restored(Restored state) {
            membership.executed(state.commit(), state.membership(), 0);
            accountability.restored(state.commit(), state.roster(), state.epochs());
        }

        @Override
        public void executed(ExecutedBlock block) {
            clock.executed(block.commit().timeMillis());
            membership.executed(
                    block.commit(), block.membership(), block.block().sizeBytes());
            accountability.executed(block);
        }

        @Override
        public void certified(Certificate<Commit> certificate, EpochChain epochs) {
            accountability.follow(epochs);
        }

        @Override
        public void durable(long height) {
            membership.durable(height);
        }

        @Override
        public void learnt(EpochChain epochs) {
            accountability.follow(epochs);
        }

        @Override
        public void contradicted(Divergence divergence) {
            accountability.diverged(divergence);
        }

        @Override
        public void diverged(Divergence divergence) {
            accountability.diverged(divergence);
        }
    }

    private final class BeneathOrdering implements Execution {
        @Override
        public void proposed(List<Block> chain) {
            follower.proposed(chain);
        }

        @Override
        public void finalized(Block block) {
            follower.finalized(block);
        }

        @Override
        public void certified(Certificate<Commit> certificate) {
            follower.certified(certificate);
        }

        @Override
        public void behind(Peer.Node peer, long height) {
            catchup.behind(peer, height);
        }

        @Override
        public void signedEarlier(Commit commit) {
            catchup.requireInChain(commit);
        }

        @Override
        public void withLogged(long height, int count, Consumer<List<BlockHeader>> taker) {
            follower.withChain(
                    height,
                    chain -> taker.accept(LongStream.range(height, height + count)
                            .mapToObj(chain::block)
                            .takeWhile(Optional::isPresent)
                            .map(stored -> stored.orElseThrow().block().header())
                            .toList()));
        }

        @Override
        public long roomBytes() {
            long freeBytes = follower.blocks().roomBytes();
            return LogRoom.isShort(freeBytes, catchup.status().storage().localBytes()) ? freeBytes : LogRoom.AMPLE;
        }

        @Override
        public void accuse(Misbehaviour proof) {
            accountability.accuse(proof);
        }

        @Override
        public boolean wouldAccept(Bytes act) {
            return membership.wouldAccept(act);
        }

        @Override
        public long firstHeightFor(Bytes act) {
            return membership.firstHeightFor(act);
        }

        @Override
        public Optional<Commit> missedRestart() {
            return follower.missedRestart();
        }
    }

    private final class AboveCatchup implements Catchup.Voting {
        @Override
        public boolean isStrained() {
            return ordering.isStrained();
        }

        @Override
        public long decidedHeight() {
            return ordering.decidedHeight();
        }

        @Override
        public void withLastCommit(Consumer<@Nullable Commit> taker) {
            if (parts.contains(ordering)) ordering.withLastCommit(taker);
            else taker.accept(null);
        }

        @Override
        public void standAside(boolean aside) {
            ordering.standAside(aside);
        }
    }

    private final class Keys implements VotingKeys {
        @Override
        public @Nullable PublicKey usable() {
            OrderingReport report = ordering.report();
            return report.fenced() || !report.checked() ? null : report.votingKey();
        }

        @Override
        public @Nullable PublicKey awaitingOrder() {
            OrderingReport report = ordering.report();
            return report.wantsKeyOrdered() ? report.votingKey() : null;
        }

        @Override
        public void afterSync(Runnable task) {
            ordering.afterSync(task);
        }

        @Override
        public long syncNanos() {
            OrderingReport.TermReport term = ordering.report().term();
            return term == null ? 0 : term.syncNanos();
        }

        @Override
        public Signature provePossession(Signable claim) {
            return ordering.provePossession(claim);
        }
    }

    private final class AroundAudit implements Accountability.Surroundings {
        @Override
        public void distrust(PublicKey votingKey) {
            ordering.distrust(votingKey);
        }

        @Override
        public void halt(@Nullable String reason) {
            ordering.halt(reason);
        }

        @Override
        public void offer(Bytes act) {
            var _ = membership.submit(act);
        }

        @Override
        public void withStored(long height, Consumer<LongFunction<@Nullable StoredBlock>> reader) {
            follower.withChain(
                    height, chain -> reader.accept(at -> chain.block(at).orElse(null)));
        }

        @Override
        public Records records() {
            return ordering.records();
        }

        @Override
        public void withResults(long height, Consumer<LongFunction<Optional<BlockResults>>> reader) {
            follower.withChain(height, chain -> reader.accept(chain::resultsAt));
        }
    }
}
