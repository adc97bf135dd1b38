package meridian.replica.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.message.Finding;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.replica.follower.Divergence;
import meridian.replica.follower.Follower;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Plays a restart on a stopped node's own state, which is how a bank knows that the result it signs is true. The
/// node's ledger changes only in [#install].
public final class Rehearsal {
    private final StoppedReplica node;
    private final long nowMillis;
    private final Follower follower;
    private final List<Block> played = new ArrayList<>();
    private final List<Dropped> dropped = new ArrayList<>();
    private final NavigableMap<Long, Commit> executed = Collections.synchronizedNavigableMap(new TreeMap<>());
    private final CompletableFuture<Restored> restored = new CompletableFuture<>();
    private final CompletableFuture<Boolean> installed = new CompletableFuture<>();
    private final Restored base;

    /// For drawing up a plan.
    public Rehearsal(StoppedReplica node, long nowMillis) {
        this(node, nowMillis, List.of());
    }

    /// Loads the node's state.
    ///
    /// @param nowMillis no block of a report may be much later than this
    /// @param handovers the plan's, in case the node has lost some
    public Rehearsal(StoppedReplica node, long nowMillis, List<Handover> handovers) {
        node.restoreHandovers(handovers);
        this.node = node;
        this.nowMillis = nowMillis;
        follower = node.newFollower();
        follower.rehearse();
        follower.listen(new Events());
        follower.start();
        base = node.waiter().await(restored, "load its state");
    }

    /// The blocks that it has executed on top of the node's own, the restart's last.
    public List<Block> played() {
        return List.copyOf(played);
    }

    /// As the node's own blocks leave it.
    public Roster roster() {
        return base.roster();
    }

    /// Of the node's own last block.
    public long height() {
        return base.commit().height();
    }

    /// Draws up the plan that follows from these reports.
    ///
    /// @param members none for the default choice
    public Plan plan(List<Report.Signed> signed, List<String> members) {
        ProvenRoster banks = provenRoster();
        var reports = new Reports(
                signed, base.roster(), base.commit().timeMillis(), base.epochs().domain());
        List<Commit> ends = play(reports, members);
        requireKeysInForce(signed, banks.roster());
        var order =
                new Restart.Order(ends, dispute(reports, banks, ends.getLast()).undisputed());
        var ending = new CompletableFuture<Finding.Members>();
        follower.withMembers(ending::complete);
        return new Plan(
                base.epochs().handoversTo(order.epoch()),
                banks,
                signed,
                order,
                List.copyOf(dropped),
                node.waiter().await(ending, "read its roster"));
    }

    /// Refuses unless this node reaches the very results that the plan names.
    public void confirm(Plan plan, Reports reports) {
        require(
                height() < plan.last().height(),
                node.name() + " holds a certificate of height " + height() + ", which the plan leaves out");
        play(reports, plan.members().stream().map(Member::name).toList());
        requireKeysInForce(plan.reports(), plan.banks().roster());
        for (Commit end : plan.order().ends()) {
            require(
                    end.equals(commitAt(end.height())),
                    node.name() + " computes another result at height " + end.height() + " than the plan names");
        }
        require(
                Set.copyOf(dropped).equals(Set.copyOf(plan.dropped())),
                node.name() + " finds that other blocks may be void than the plan names");
    }

    /// Refuses unless the plan disputes its uncertified heights and those of each fork that its reports show, and
    /// none without cause. Call it after [#confirm].
    public void requireSameDispute(Plan plan, Reports reports) {
        require(
                dispute(reports, plan.banks(), plan.last()).allows(plan.order().undisputed()),
                node.name() + " finds other heights in dispute than the plan names: plan again on it");
    }

    private Dispute dispute(Reports reports, ProvenRoster banks, Commit end) {
        return new Dispute(
                reports.all(),
                base.epochs(),
                banks.certificate().statement().height(),
                end.height(),
                height -> Optional.ofNullable(commitAt(height)),
                held -> held.commit().epoch() <= end.epoch() && counts(held));
    }

    /// Two rosters with other banks could each choose a plan, so no bank votes under one that it knows to be outdated.
    public void requireLatestRoster(Plan plan) {
        require(
                height() <= plan.banks().certificate().statement().height()
                        || base.roster().banks().equals(plan.banks().roster().banks()),
                "the banks or their keys have changed since the plan's roster: plan again on " + node.name());
    }

    /// A plan may name any roster of its epoch, and only the last says who speaks for a bank.
    private void requireKeysInForce(List<Report.Signed> signed, Roster named) {
        Roster last = follower.status().roster();
        if (last.banks().equals(named.banks())) return;
        try {
            Reports.verified(signed, last, base.epochs().domain());
        } catch (MalformedException e) {
            throw new MalformedException(
                    "the banks or their keys have changed since the plan's roster, and now " + e.getMessage());
        }
    }

    /// Stores what [#confirm] played, as certified by the banks. Their signatures must hold where the ledger ends.
    public void install(List<Handover> handovers) {
        follower.adopt(handovers);
        handovers.stream()
                .map(Handover::certificate)
                .filter(end -> end.statement().height() > height())
                .forEach(follower::certified);
        node.waiter().await(installed, "store the restart");
    }

    /// Executes the tail and then the restart's own block, and returns the results that end an epoch.
    ///
    /// @param named none for the default choice, which must wait for the tail: it may bar or rest a node
    private List<Commit> play(Reports reports, List<String> named) {
        for (String member : named) {
            int bank = base.roster().requireNode(member).bank();
            require(
                    !cheatingBanks().contains(bank),
                    node.name() + " holds a proof against the bank of " + member + ", which cannot have a seat");
        }
        requireOwnBranch(reports);
        Commit last = playFrom(base.commit(), reports);
        reports.all().forEach(this::requireKept);
        dropped.addAll(lost(reports));
        List<String> members =
                named.isEmpty() ? reports.defaultMembers(follower.status().roster(), cheatingBanks()) : named;
        Bytes act = reports.seating(members).toBytes();
        Commit end = execute(Block.of(
                epoch(),
                Act.Restart.VIEW,
                last.height() + 1,
                last.block(),
                last.timeMillis(),
                List.of(),
                List.of(act)));
        require(
                end.endsEpoch(),
                "these nodes cannot form a committee: each must be of a different bank in good standing");
        return List.copyOf(executed.values()).stream().filter(Commit::endsEpoch).toList();
    }

    /// Executes all that the reports have to add, and returns the last result. Only the end of an epoch tells who
    /// may sign for the next, and it voids the epoch's later blocks.
    private Commit playFrom(Commit start, Reports reports) {
        Roster roster = follower.status().roster();
        Branches.Choice choice = reports.after(start, roster.committee(), nowMillis);
        Commit last = start;
        for (Block block : choice.kept()) {
            last = execute(block);
            if (last.endsEpoch()) return playFrom(last, reports);
        }
        for (Block block : choice.disputed()) {
            var banks = block.batches().stream()
                    .map(Batch::bank)
                    .filter(roster::hasBank)
                    .distinct()
                    .map(bank -> roster.bank(bank).name());
            if (!played.contains(block))
                dropped.add(new Dropped(Dropped.Reason.DISPUTED, block.height(), block.hash(), banks.toList()));
        }
        return last;
    }

    /// That of the next block.
    private long epoch() {
        return follower.status().roster().committee().epoch();
    }

    /// A halt comes before the ledger can convict anyone, so the roster does not show these yet.
    private Set<Integer> cheatingBanks() {
        return node.provedCheats().stream()
                .filter(base.roster().committee().members()::contains)
                .map(cheat -> base.roster().requireNode(cheat.name()).bank())
                .collect(Collectors.toSet());
    }

    private Commit execute(Block block) {
        follower.finalized(block);
        node.awaitExecution();
        Commit commit = executed.get(block.height());
        if (commit == null)
            throw new MalformedException("block " + block.height() + " is of an epoch that has not begun");
        played.add(block);
        return commit;
    }

    /// After a fork many banks may have to report again, so all that this node's own blocks show are named at once.
    private void requireOwnBranch(Reports reports) {
        List<String> others = reports.all().stream()
                .filter(report -> report.certificates()
                        .anyMatch(held -> held.statement().height() <= height()
                                && !isKept(held.statement().commit())
                                && counts(ResultCertificate.of(held))))
                .map(Report::bank)
                .toList();
        require(
                others.isEmpty(),
                "these banks hold a certificate of another branch than " + node.name() + ": "
                        + String.join(", ", others) + Reports.AFTER_A_FORK);
    }

    /// The highest certificate of a block log must stay true. Its blocks are there to be fetched.
    private void requireKept(Report report) {
        Certificate<Commit> certificate = report.certificate();
        if (certificate == null) return;
        long height = report.certifiedHeight();
        require(
                height <= follower.status().executedHeight(),
                report.bank() + " holds a certificate of height " + height + ", whose block " + node.name()
                        + " lacks: let it catch up");
        require(isKept(certificate.statement()), onAnotherBranch(report, height));
    }

    /// The blocks of the gateways' certificates that could not be played.
    private List<Dropped> lost(Reports reports) {
        long logged =
                reports.all().stream().mapToLong(Report::certifiedHeight).max().orElse(0);
        var holders = new LinkedHashMap<Commit, Set<String>>();
        for (Report report : reports.all()) {
            for (ResultCertificate presented : report.backing().results()) {
                Commit result = presented.commit();
                if (isKept(result) || !counts(presented)) continue;
                require(result.height() > logged, onAnotherBranch(report, result.height()));
                holders.computeIfAbsent(result, _ -> new TreeSet<>()).add(report.bank());
            }
        }
        return holders.entrySet().stream()
                .map(lost -> new Dropped(
                        Dropped.Reason.LOST,
                        lost.getKey().height(),
                        lost.getKey().block(),
                        List.copyOf(lost.getValue())))
                .toList();
    }

    /// What an earlier ceremony left out is void already. A certificate of an epoch that the reports do not reach
    /// cannot be checked, and is taken at its word unless it is older than the ledger's last restart.
    private boolean counts(ResultCertificate presented) {
        long epoch = presented.commit().epoch();
        if (epoch > epoch()) return !isOlderThanLastRestart(presented.commit());
        Committee committee = epoch == epoch()
                ? follower.status().roster().committee()
                : base.epochs().committeeOf(epoch);
        return committee != null
                && !base.epochs().wasRestartedSince(epoch)
                && presented.certificate().isValid(base.epochs().domain(), committee);
    }

    /// A restart's own block has the time of the one before, so the next tells when the ledger went on.
    private boolean isOlderThanLastRestart(Commit result) {
        List<Restart> restarts = base.epochs().restarts();
        if (restarts.isEmpty()) return false;
        long first = restarts.getLast().order().ends().getLast().height() + 1;
        Commit resumed = first <= height() ? commitAt(first) : null;
        return resumed != null && result.timeMillis() < resumed.timeMillis();
    }

    private boolean isKept(Commit result) {
        if (result.height() > follower.status().executedHeight()) return false;
        Commit own = commitAt(result.height());
        return own == null || own.equals(result);
    }

    private static String onAnotherBranch(Report report, long height) {
        return report.bank() + " holds a certificate of another branch at height " + height + Reports.AFTER_A_FORK;
    }

    /// Missing only where the node has dropped or skipped that block.
    private @Nullable Commit commitAt(long height) {
        if (height >= height()) return height == height() ? base.commit() : executed.get(height);
        var stored = new CompletableFuture<Optional<StoredBlock>>();
        follower.withChain(height, chain -> stored.complete(chain.block(height)));
        return node.waiter()
                .await(stored, "read a block")
                .map(StoredBlock::commit)
                .orElse(null);
    }

    private ProvenRoster provenRoster() {
        Certificate<Commit> certificate = height() == 0
                ? new Certificate<>(base.commit(), List.of())
                : follower.blocks().holdings().newest();
        if (certificate == null || !certificate.statement().equals(base.commit())) {
            throw new MalformedException(
                    node.name() + " has no certificate for its last block: let it catch up, or name another --node");
        }
        return new ProvenRoster(base.roster(), base.membership().recordsHash(), base.summary(), certificate);
    }

    private final class Events implements FollowerListener {
        @Override
        public void restored(Restored state) {
            restored.complete(state);
        }

        @Override
        public void executed(ExecutedBlock block) {
            executed.put(block.height(), block.commit());
        }

        @Override
        public void durable(long height) {
            if (!executed.isEmpty() && height >= executed.lastKey()) installed.complete(true);
        }

        @Override
        public void lacksHandovers() {
            restored.completeExceptionally(
                    new MalformedException(
                            node.name()
                                    + " has lost handovers that its state needs: let it fetch them from any node, or name another --node"));
        }

        @Override
        public void diverged(Divergence divergence) {
            restored.completeExceptionally(new MalformedException(node.name() + ": " + divergence.describe()
                    + ". After a fork its blocks are of both branches, so report again with --abandon-branch"));
        }
    }
}
