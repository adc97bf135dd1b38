package meridian.replica.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Member;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Restart;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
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
/// node's disk changes only in [#install].
public final class Rehearsal {
    private final StoppedReplica node;
    private final long nowMillis;
    private final Follower follower;
    private final List<Block> played = new ArrayList<>();
    private final NavigableMap<Long, Commit> executed = Collections.synchronizedNavigableMap(new TreeMap<>());
    private final CompletableFuture<Restored> restored = new CompletableFuture<>();
    private final CompletableFuture<Boolean> installed = new CompletableFuture<>();
    private final Restored base;

    /// Loads the node's state.
    ///
    /// @param nowMillis no block of a report may be much later than this
    public Rehearsal(StoppedReplica node, long nowMillis) {
        this.node = node;
        this.nowMillis = nowMillis;
        follower = node.newFollower();
        follower.listen(new Events());
        follower.start();
        base = node.waiter().await(restored, "load its state");
    }

    /// The blocks that it has executed on top of the node's own, the restart's last.
    public List<Block> played() {
        return List.copyOf(played);
    }

    private long height() {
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
        var order = new Restart.Order(ends);
        return new Plan(base.epochs().handoversTo(order.epoch()), banks, signed, order);
    }

    /// Refuses unless this node reaches the very results that the plan names.
    public void confirm(Plan plan, Reports reports) {
        require(
                height() < plan.last().height(),
                node.name() + " holds a certificate of height " + height() + ", which the plan leaves out");
        play(reports, plan.members().stream().map(Member::name).toList());
        for (Commit end : plan.order().ends()) {
            require(
                    end.equals(commitAt(end.height())),
                    node.name() + " computes another result at height " + end.height() + " than the plan names");
        }
    }

    /// Stores what [#confirm] played, as certified by the banks.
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
        for (Block block : reports.tailAfter(base.commit(), nowMillis)) {
            if (block.header().epoch() >= epoch()) execute(block);
        }
        reports.all().forEach(this::requireKept);
        Commit last = executed.isEmpty() ? base.commit() : executed.lastEntry().getValue();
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

    /// That of the next block. A member may have accepted blocks beyond the end of an earlier one, which are void.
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

    /// Every certificate that was handed in must stay true.
    private void requireKept(Report report) {
        Certificate<Commit> certificate = report.certificate();
        if (certificate == null) return;
        long height = report.certifiedHeight();
        require(
                height <= follower.status().executedHeight(),
                report.bank() + " holds a certificate of height " + height + ", whose block " + node.name()
                        + " lacks: let it catch up");
        Commit own = commitAt(height);
        require(
                own == null || own.equals(certificate.statement()),
                report.bank() + " holds a certificate of another branch at height " + height
                        + ": agree on one branch, and have the banks on the other report with --abandon-branch");
    }

    /// Missing only where the node has dropped or skipped that block.
    private @Nullable Commit commitAt(long height) {
        if (height >= height()) return height == height() ? base.commit() : executed.get(height);
        var stored = new CompletableFuture<Optional<StoredBlock>>();
        follower.withBlocks(store -> stored.complete(store.block(height)));
        return node.waiter()
                .await(stored, "read a block")
                .map(StoredBlock::commit)
                .orElse(null);
    }

    private ProvenRoster provenRoster() {
        Certificate<Commit> certificate = follower.blocks().holdings().newest();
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
        public void diverged(Divergence divergence) {
            restored.completeExceptionally(new MalformedException(node.name() + ": " + divergence.describe()));
        }
    }
}
