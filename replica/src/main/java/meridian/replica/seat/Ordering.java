package meridian.replica.seat;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.evidence.Records;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.protocol.message.ConsensusMessage.RestartQuery;
import meridian.protocol.message.Message;
import meridian.protocol.operation.Operations;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.replica.liveness.Waste;
import meridian.replica.pool.Arrivals;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.BatchPool.Source;
import meridian.replica.pool.Pooled;
import meridian.replica.port.Part;
import meridian.replica.port.Platform;
import meridian.replica.signing.Fence;
import meridian.replica.signing.Journal;
import meridian.replica.signing.Sightings;
import meridian.replica.signing.SigningGuard;
import meridian.replica.storage.Annals;
import meridian.replica.timing.Span;
import org.jspecify.annotations.Nullable;

/// The part of a core or standby node that votes. It takes a seat when the ledger gives it one and the fence allows it,
/// and gives it up again. The public methods may be called from any thread.
public final class Ordering implements Part {
    private static final System.Logger LOG = System.getLogger(Ordering.class.getName());
    private static final Duration UPKEEP_INTERVAL = Duration.ofMillis(100);
    private static final Comparator<Commit> AGE =
            Comparator.comparingLong(Commit::epoch).thenComparingLong(Commit::height);

    private final Platform platform;
    private final Loop loop;
    private final String self;
    private final Execution execution;
    private final SigningDomain countingDomain;
    private final BatchPool batches;
    private final Journal journal;
    private final Fence fence;
    private final BatchChecks checks;
    private final Intake intake;
    private final Router router;
    private final ActDesk actDesk;
    private final PresentedDesk presentedDesk;
    private final ResultFeed feed;
    private final NodeState node;
    private final StoredCounts counts;
    private final Succession succession = new Succession();
    private @Nullable Standing standing;
    private @Nullable Certificate<Commit> certificate;
    private @Nullable FirstBlock firstBlock;
    private boolean halted;
    private boolean diverged;
    private boolean isAside;
    private volatile @Nullable EpochService service;
    private volatile boolean isStrained;
    private volatile long decidedHeight;
    private volatile OrderingReport report = OrderingReport.STARTING;
    private volatile @Nullable SigningGuard keyHolder;

    public Ordering(
            Platform platform,
            SigningDomain domain,
            String self,
            OrderingSettings settings,
            Annals annals,
            Execution execution) {
        this.platform = platform;
        this.self = self;
        this.execution = execution;
        loop = platform.loop("ordering");
        var forgeries = new ForgeryCounter(domain.scheme());
        countingDomain = new SigningDomain(domain.ledger(), forgeries);
        journal = new Journal(platform, domain.scheme(), settings.journalSegmentBytes(), annals);
        var sightings = new Sightings();
        fence = new Fence(platform, loop, domain, self, journal, sightings, settings.timing(), this::reconsiderSeat);
        var arrivals = new Arrivals(loop, settings.timing(), this::admitChecked, () -> loop.post(this::advance));
        node = NodeState.of(settings.timing(), arrivals);
        batches = node.batches();
        counts = new StoredCounts(platform, node.shares().room());
        checks = new BatchChecks(platform, domain, arrivals);
        intake = new Intake(loop, batches, node.shares(), checks, this::handle);
        router = new Router(platform.network(), execution, sightings, forgeries, intake::mute);
        feed = new ResultFeed(platform.loop("results"), platform.network(), node.stopwatch());
        actDesk = new ActDesk(loop, platform.loop("acts"), node.acts(), execution);
        presentedDesk = new PresentedDesk(platform.loop("acts"), domain);
    }

    @Override
    public void start() {
        loop.post(fence::start);
        actDesk.start();
        feed.start();
        loop.every(UPKEEP_INTERVAL, this::upkeep);
    }

    @Override
    public void receive(Peer from, Message message) {
        switch (message) {
            case ClientMessage.Submit(var batch)
            when from instanceof Peer.Gateway gateway -> intake.submit(gateway, batch);
            case ClientMessage.Inquiry inquiry
            when from instanceof Peer.Gateway gateway ->
                intake.inquire(gateway, inquiry, answer -> platform.network().send(gateway, answer));
            case ClientMessage.Present(var early) when from instanceof Peer.Gateway gateway -> present(gateway, early);
            case ClientMessage other when from instanceof Peer.Gateway gateway -> feed.receive(gateway, other);
            case ConsensusMessage consensus when from instanceof Peer.Node peer -> intake.receive(peer, consensus);
            default -> {}
        }
    }

    /// Whether the next batch from this bank's gateways is worth reading. Any thread may ask.
    public boolean readsBatchesOf(int bank) {
        return checks.readsBatchesOf(bank, loop.nanoTime());
    }

    private void present(Peer.Gateway from, Certificate<Outcome> early) {
        EpochService to = service;
        if (to != null) presentedDesk.offer(from.bank(), early, to.seat(), to::presented);
    }

    @Override
    public void disconnected(Peer peer) {
        if (peer instanceof Peer.Gateway gateway) feed.disconnected(gateway);
        if (!(peer instanceof Peer.Node member)) return;
        intake.afterMessagesOf(member, () -> {
            node.health().disconnected(member);
            node.acts().forget(member);
            if (service != null) service.judgeLeader();
        });
    }

    /// The state was loaded or replaced, and is certified.
    public void restored(Standing next) {
        loop.post(() -> {
            succession.needsLog(next.height());
            journal.restored(next.commit().block());
            follow(next);
            if (certificate != null) fence.notice(certificate.signed());
            showLastCommit();
            if (service != null
                    && service.seat().epoch() == next.roster().committee().epoch()) service.restored(next);
            reconsiderSeat();
        });
    }

    /// The result of a block that this member backs and that is not final. It goes straight to the banks' loop.
    public void speculated(Commit result, Supplier<List<BatchProof>> results) {
        feed.speculated(result, results);
    }

    /// The result of a final block.
    ///
    /// @param isUnderRestart whether a ceremony has settled its height, whatever this node had signed there
    public void executed(
            Standing next, BlockHeader block, boolean isUnderRestart, Waste waste, Supplier<List<BatchProof>> results) {
        Commit commit = next.commit();
        loop.post(() -> {
            SigningGuard guard = fence.guard();
            if (guard != null && !isUnderRestart && guard.contradicts(commit)) {
                platform.stop("height " + commit.height() + " differs from the result that this node signed before");
                return;
            }
            if (guard != null) guard.follow(block);
            node.acts().remove(block.acts());
            if (service == null || !service.hasDecided(commit)) succession.needsLog(commit.height());
            else decidedHeight = commit.height();
            if (service != null) service.executed(next, block, waste, results);
            follow(next);
            if (commit.endsEpoch()) reconsiderSeat();
        });
    }

    /// A valid certificate.
    public void certified(Certificate<Commit> next) {
        loop.post(() -> {
            if (certificate == null || AGE.compare(next.statement(), certificate.statement()) >= 0) certificate = next;
            fence.notice(next.signed());
            router.certified(next.statement());
            if (service != null) service.certified(next);
            if (succession.learn(next)) reconsiderSeat();
        });
    }

    /// The block log holds everything up to this height, with its certificate.
    public void durable(long height) {
        loop.post(() -> {
            succession.logged(height);
            journal.release(height);
            fence.logged(height);
            reconsiderSeat();
            if (service != null) service.signWhatIsDecided();
        });
    }

    /// A proof shows that this member cheated, so it is no longer followed as a leader.
    public void distrust(PublicKey votingKey) {
        loop.post(() -> {
            node.cheats().add(votingKey);
            if (service != null) service.judgeLeader();
        });
    }

    /// Nothing is signed while there is a reason to halt.
    public void halt(@Nullable String reason) {
        loop.post(() -> {
            halted = diverged || reason != null;
            reconsiderSeat();
        });
    }

    /// This node's own results are not to be trusted, so it signs nothing more in this life.
    public void diverged() {
        loop.post(() -> {
            halted = diverged = true;
            reconsiderSeat();
        });
    }

    /// While this holds the node hears no live traffic, and counts as far behind.
    public void standAside(boolean aside) {
        loop.post(() -> {
            isAside = aside;
            if (service != null) service.standAside(aside);
        });
    }

    /// Prepares a planned stop, and runs `whenFree` once that would end no view. It goes on voting.
    public void leave(Runnable whenFree) {
        loop.post(() -> {
            node.leaving().begin();
            if (service == null || service.mayLeave()) whenFree.run();
            else loop.after(node.timing().nanos(Span.TICK), () -> leave(whenFree));
        });
    }

    /// Gives `taker` the last COMMIT in the signing record, or null, on the ordering loop.
    public void withLastCommit(Consumer<@Nullable Commit> taker) {
        loop.post(() -> {
            SigningGuard guard = fence.guard();
            taker.accept(guard == null ? null : guard.lastCommit());
        });
    }

    /// Whether a member's work waits long in its own queues.
    public boolean isStrained() {
        return isStrained;
    }

    /// The last executed height that this member has decided itself, and not only taken from a peer.
    public long decidedHeight() {
        return decidedHeight;
    }

    /// What a fork can be traced through here, with a seat or without.
    public Records records() {
        return journal;
    }

    /// At most a tenth of a second old.
    public OrderingReport report() {
        return report;
    }

    /// See [Journal#afterAnySync].
    public void afterSync(Runnable task) {
        journal.afterAnySync(task);
    }

    /// Signs a claim with the newest voting key that a report has named.
    public Signature provePossession(Signable claim) {
        return Objects.requireNonNull(keyHolder, "no key has been reported").provePossession(claim);
    }

    private void handle(Peer.Node from, ConsensusMessage message, long arrivedNanos) {
        node.health()
                .heard(from, message, arrivedNanos, loop.wallMillis() - (loop.nanoTime() - arrivedNanos) / 1_000_000);
        switch (message) {
            case RelayedBatch(var batch) when !mayBeOrdered(batch) -> {}
            case RelayedBatch(var batch)
            when service != null && service.seat().others().contains(from) -> {
                admit(new Pooled(batch, arrivedNanos), service.relayed(from, batch) ? Source.AWAITED : Source.RELAYED);
                advance();
            }
            case OfferAct(var act) when service != null -> actDesk.offer(from, act);
            case RestartAnswer answer -> fence.answered(from, answer);
            case RestartQuery query -> fence.asked(from, query, router.certifiedEpoch(), certificate);
            default -> {
                fence.notice(message.statements());
                router.route(from, message, arrivedNanos);
            }
        }
    }

    private void admitChecked(Pooled pooled) {
        if (mayBeOrdered(pooled.batch()) && admit(pooled, Source.BANK)) checks.pooled(pooled.batch());
    }

    /// Every release that may still run must be able to read it, and it must not let in a gateway that the switch has
    /// shut out. No other batch reaches a block that this member votes for.
    private boolean mayBeOrdered(Batch batch) {
        if (standing == null || !standing.membership().hasFourthRules())
            return !Operations.haveLongSeal(batch.operations());
        if (batch.header().opensWithoutTheWindow()) return false;
        return standing.membership().hasFifthRules() || !Operations.haveCheck(batch.operations());
    }

    private boolean admit(Pooled pooled, Source source) {
        boolean added = standing != null && standing.mayPay(pooled.batch()) && batches.add(pooled, source);
        if (service != null) service.arrived(pooled.batch());
        return added;
    }

    private void advance() {
        if (service != null) service.advance();
    }

    private void follow(Standing next) {
        boolean rosterChanged = standing == null || !standing.roster().equals(next.roster());
        standing = next;
        batches.ordered(next.heads());
        node.shares().follow(next.banks(), next.roster(), next.commit().timeMillis());
        counts.follow(next);
        if (!rosterChanged) return;
        batches.retain(batch -> next.mayPay(batch) && !batch.header().opensWithoutTheWindow());
        intake.follow(next.roster());
        execution.missedRestart().ifPresent(fence::missedRestartAt);
        fence.follow(next.roster(), next.height());
    }

    private void reconsiderSeat() {
        if (standing == null) return;
        Committee committee = standing.roster().committee();
        Certificate<Commit> handover = succession.isLogged(committee) ? null : succession.toJournal(standing);
        boolean opened = handover != null || succession.isLogged(committee);
        if (service != null
                && (halted
                        || !service.uses(fence.guard())
                        || (opened && service.seat().epoch() < committee.epoch()))) {
            service.seat().leave();
            service = null;
            router.routeTo(null);
            node.acts().clear();
        }
        SigningGuard guard = service == null && opened && !halted ? fence.guardFor(committee) : null;
        if (guard != null) takeSeat(guard, committee, standing, handover);
        SigningGuard holder = fence.guard();
        if (holder == null) return;
        holder.logged(succession.loggedHeight());
        if (service == null) finishEpoch(holder, standing);
    }

    /// A restart may find the handover on disk, and the last blocks before it only in the journal.
    private void finishEpoch(SigningGuard guard, Standing from) {
        Certificate<Commit> held = guard.handover();
        if (held != null) {
            succession.learn(held);
            execution.certified(held);
        }
        succession.leftOfEpoch(from, fence.journaledBlocks()).forEach(execution::finalized);
    }

    /// This saves the trip that the handover's certificate takes: the block arrives as the others enter its epoch.
    private void proposeAhead(Standing end) {
        Committee next = end.roster().committee();
        SigningGuard guard = fence.guardFor(next);
        if (service == null || guard == null || next.seatOf(self) != next.leaderSeat(1)) return;
        Block block = service.firstBlockAfter(end);
        Signed<Vote> signed = block == null ? null : guard.proposeAhead(end.commit(), block.header());
        if (block == null || signed == null) return;
        firstBlock = new FirstBlock(block, new Proposal(block.header(), signed.signature()));
        seatIn(next).broadcast(firstBlock.proposal());
    }

    private Seat seatIn(Committee committee) {
        return new Seat(committee, committee.seatOf(self), countingDomain, loop, platform.network());
    }

    /// Must come before the key signs anything newer, since its record keeps only the last.
    private void showLastCommit() {
        SigningGuard guard = fence.guard();
        Commit last = guard == null ? null : guard.lastCommit();
        if (last != null && standing != null && last.height() <= standing.height()) execution.signedEarlier(last);
    }

    private void takeSeat(
            SigningGuard guard, Committee committee, Standing from, @Nullable Certificate<Commit> handover) {
        showLastCommit();
        int index = committee.seatOf(self);
        // Once the epoch has a certified block, no view can start from the block before it.
        Hash blockBefore =
                from.height() == committee.firstHeight() - 1 ? from.commit().block() : Hash.ZERO;
        Seat seat = seatIn(committee);
        if (!guard.enter(committee, index, blockBefore, warrant -> feed.warranted(seat, warrant))) return;
        if (handover != null) guard.holdHandover(handover);
        succession.needsLog(committee.firstHeight() - 1);
        LOG.log(Level.INFO, "takes seat " + index + " of epoch " + committee.epoch() + " at height " + from.height());
        var ending = new EpochService.Ending(this::proposeAhead, this::certified);
        var next = new EpochService(seat, guard, node, execution, feed, from, ending);
        service = next;
        next.standAside(isAside);
        if (certificate != null) next.certified(certificate);
        next.start(fence.takeJournaledBlocks(), firstBlock);
        firstBlock = null;
        router.routeTo(next);
    }

    private long goneAmong(List<Peer.Node> members) {
        long nowNanos = loop.nanoTime();
        return members.stream()
                .filter(member -> node.health().isGone(member, node.timeouts().answerNanos(nowNanos), nowNanos))
                .count();
    }

    private void upkeep() {
        node.arrivals().collect();
        feed.lacksVoters(service != null && goneAmong(service.seat().others()) > 1);
        isStrained = service != null && node.load().isStrained(loop.nanoTime());
        boolean behind = service == null || service.isFarBehind();
        batches.dropArrivedBefore(loop.nanoTime() - node.timing().nanos(behind ? Span.FAR_BEHIND : Span.MEMORY));
        SigningGuard guard = fence.guard();
        if (guard != null) keyHolder = guard;
        report = new OrderingReport(
                guard == null ? null : guard.key(),
                batches.heapBytes(),
                standing != null && fence.isClearedFor(standing.roster().committee()),
                guard != null && fence.isFenced(),
                fence.wantsKeyOrdered(),
                service == null ? null : service.report(),
                Map.copyOf(node.viewChanges()),
                standing == null ? null : Succession.swapAbove(standing, fence.journaledBlocks()));
    }
}
