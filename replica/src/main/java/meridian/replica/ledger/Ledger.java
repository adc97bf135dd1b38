package meridian.replica.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.History;
import meridian.protocol.proof.HoldProof;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.proof.TreePath;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.rules.CreditWindow;
import meridian.replica.ledger.rules.StateBound;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.RecordTree;
import meridian.replica.ledger.tree.Rehash;
import meridian.replica.membership.MembershipState;
import meridian.replica.membership.RulesVersion;
import org.jspecify.annotations.Nullable;

/// The state after some final height, and the only way to change it. Confined to one loop.
///
/// It can also [#speculate] on blocks above that height. That shows in no answer: every height, proof and snapshot
/// is of the final state, except within [#lookBack].
public final class Ledger {
    public static final int MAX_BLOCKS_AHEAD = 32;
    public static final int MAX_BYTES_AHEAD = 8 << 20;
    private static final int MAX_BLOCKS_BEHIND = 32;

    /// The ledger after one block.
    ///
    /// @param history holds the commits below `commit`
    /// @param hashed null while [#replay] has left the state unhashed
    private record Position(
            Commit commit,
            History history,
            boolean isRooted,
            State.Values values,
            @Nullable Hashed hashed) {}

    private record Hashed(StateSummary summary, Merkle banks) {}

    private record Step(ExecutedBlock executed, Position after) {}

    private final State state;
    private final Parallel parallel;
    private final long loadedHeight;
    private final FeedDigests feedDigests = new FeedDigests();
    /// The blocks that are executed and not final. Each tree has a savepoint from before each of them.
    private final List<Step> ahead = new ArrayList<>();

    /// The final states below the last that can still be proven, the oldest first. Each has a savepoint too.
    private final List<Position> behind = new ArrayList<>();

    private Position settled;

    Ledger(State state, Commit commit, History history, Parallel parallel) {
        this.state = state;
        this.parallel = parallel;
        this.loadedHeight = commit.height();
        this.settled = new Position(commit, history, true, state.values(), null);
    }

    /// The ledger at height 0, whose commit has the genesis hash for its block. Nobody signs that commit.
    ///
    /// @throws MalformedException if the balances are not those that the genesis names
    public static Ledger open(Genesis genesis, SignatureScheme scheme, OpeningBalances balances, Parallel parallel) {
        MalformedException.require(
                balances.state().equals(genesis.opening()), "the opening balances are not those of this genesis");
        RecordTree accounts = balances.toTree(genesis.roster().banks().size());
        var state = new State(
                table -> table == Table.ACCOUNTS ? accounts : new RecordTree(table.recordBytes()),
                List.of(),
                MembershipState.of(genesis, scheme),
                new State.Counters(genesis.opening().supply(), 1, 0, 0, CreditWindow.Values.UNOPENED),
                parallel::secret);
        hashAccounts(state, parallel);
        Hash root = state.summarize(true).root();
        var first = new Commit(Genesis.FIRST_EPOCH, 0, 0, genesis.hash(), Hash.ZERO, root, Hash.ZERO, null);
        return new Ledger(state, first, History.EMPTY, parallel);
    }

    /// Executes the final block of the next height, unless [#speculate] has. It must be of the roster's epoch,
    /// since later blocks of an ended epoch are void, and its batches' signatures must have been checked by this
    /// node or by a quorum.
    public ExecutedBlock execute(Block block) {
        return settle(block, null, true, false);
    }

    /// Like [#execute], for a block that is already certified. Its commit tells which release ran it, where that
    /// matters: see [MembershipState#applyAsSecondRelease].
    public ExecutedBlock audit(Block block, Commit known) {
        return settle(block, known, true, false);
    }

    /// Like [#execute], but where it could [#speculate], the state before the block is kept for [#lookBack].
    public ExecutedBlock executeAndKeep(Block block) {
        undoRivalsOf(List.of(block));
        if (ahead.isEmpty()) {
            var _ = speculate(block);
        }
        return settle(block, null, true, true);
    }

    /// Whether the state of this earlier height is kept.
    public boolean keeps(long height) {
        return height < height() && height >= height() - behind.size();
    }

    /// Runs a read on a state that it [#keeps], and returns its result.
    public boolean lookBack(long height, BooleanSupplier read) {
        int index = behind.size() - (int) (height() - height);
        Position present = settled;
        show(behind.get(index), index);
        try {
            return read.getAsBoolean();
        } finally {
            show(present, behind.size());
        }
    }

    /// Lets go of the kept states below this height.
    public void forgetBelow(long height) {
        while (!behind.isEmpty() && behind.getFirst().commit().height() < height)
            behind.removeFirst().values().trees().forEach(RecordTree::release);
        show(settled, behind.size());
    }

    /// Like [#execute], but several times faster: it takes the state root from the block's known commit instead of
    /// hashing the state. All else is computed, so the caller compares the two commits, and calls [#checkStateRoot]
    /// after the last block.
    public ExecutedBlock replay(Block block, Commit known) {
        return settle(block, known, false, false);
    }

    /// Executes a block that may never become final, so that it can be undone.
    ///
    /// @return what [#execute] will, or null if the block must wait: it does not follow the last one executed, it
    ///     could change the membership, or too much is not final
    public @Nullable ExecutedBlock speculate(Block block) {
        if (!block.header().parent().equals(tip().commit().block()) || !isNextAfter(tip(), block)) return null;
        if (!leavesMembershipAlone(block.header()) || !hasRoomFor(block) || !checkStateRoot()) return null;
        tip().values().trees().forEach(RecordTree::savepoint);
        ahead.add(advance(block, null, true));
        return ahead.getLast().executed();
    }

    /// Undoes the speculation from where it parts from this chain, which begins at the next height.
    ///
    /// @return the number of blocks undone
    public int undoRivalsOf(List<Block> chain) {
        int shared = 0;
        int compared = Math.min(ahead.size(), chain.size());
        while (shared < compared
                && ahead.get(shared)
                        .after()
                        .commit()
                        .block()
                        .equals(chain.get(shared).hash())) shared++;
        int undone = shared == compared ? 0 : ahead.size() - shared;
        for (int i = 0; i < undone; i++) {
            ahead.removeLast();
            state.rollBackTo(tip().values());
        }
        return undone;
    }

    /// The height of the last block executed, final or not.
    public long speculatedHeight() {
        return tip().commit().height();
    }

    /// Whether the state is the one that [#commit] names. It hashes whatever [#replay] has changed.
    public boolean checkStateRoot() {
        if (settled.hashed() != null) return true;
        if (isRooted()) hashAccounts(state, parallel);
        Hashed actual = summarize(isRooted());
        if (!actual.summary().isIn(commit())) return false;
        settled = new Position(commit(), history(), isRooted(), settled.values(), actual);
        return true;
    }

    /// Whether [#commit] covers the balances. If not, a proof of an account does not hold, and a snapshot can
    /// be read but not checked.
    public boolean isRooted() {
        return settled.isRooted();
    }

    public Commit commit() {
        return settled.commit();
    }

    public long height() {
        return commit().height();
    }

    /// The history whose root is in [#commit].
    public History history() {
        return settled.history();
    }

    public MembershipState membership() {
        return settled.values().membership();
    }

    public Roster roster() {
        return membership().roster();
    }

    /// Each bank's chain head, by the bank's index.
    public List<BankState> banks() {
        return settled.values().rules().banks();
    }

    public BankState bank(int bank) {
        return settled.values().rules().banks().get(bank);
    }

    public long operationCount() {
        return settled.values().operations();
    }

    public long batchCount() {
        return settled.values().batches();
    }

    public StateBound bound() {
        return settled.values().bound();
    }

    /// What the state root in [#commit] is the hash of.
    ///
    /// @throws IllegalStateException if replay has led to another state, as do the methods below
    public StateSummary summary() {
        return hashed().summary();
    }

    /// Proves the account's state, or its absence, against [#commit].
    public AccountProof proveAccount(AccountId account) {
        return state.rules().prove(account, settled.values().rules(), summary());
    }

    /// Proves an open hold against [#commit].
    public Optional<HoldProof> proveHold(int payerBank, UUID id) {
        return state.rules().proveHold(payerBank, id, summary());
    }

    /// Proves the state of a bank in the roster against [#commit].
    public BankProof proveBank(int bank) {
        return new BankProof(bank(bank), TreePath.in(hashed().banks(), bank), summary());
    }

    /// The state at [#height], in chunks of about 280 KB. Only accounts that speculation has changed are copied here.
    public Snapshot snapshot() {
        return snapshot(Manifest.DEFAULT_CHUNK_LEVEL);
    }

    /// Like [#snapshot()], with `4^chunkLevel` records to a chunk.
    public Snapshot snapshot(int chunkLevel) {
        return new Snapshot(settled.values(), commit(), history(), summary(), chunkLevel, false);
    }

    /// Like [#snapshot(int)], with patches for all that has changed since the last call, or else since [#loadedHeight].
    public Snapshot changes(int chunkLevel) {
        return new Snapshot(settled.values(), commit(), history(), summary(), chunkLevel, true);
    }

    /// The height of the snapshot that this was made from, or 0.
    public long loadedHeight() {
        return loadedHeight;
    }

    private Position tip() {
        return ahead.isEmpty() ? settled : ahead.getLast().after();
    }

    private boolean isNextAfter(Position position, Block block) {
        return block.height() == position.commit().height() + 1
                && block.header().epoch() == roster().committee().epoch();
    }

    /// Nor may a block that is not final stop the node, as one under unknown rules does.
    private boolean leavesMembershipAlone(BlockHeader block) {
        return block.acts().isEmpty()
                && !block.followsVersionOne()
                && !membership().switchesAt(block.height())
                && membership().rules().at(block.height()) <= RulesVersion.KNOWN;
    }

    private boolean hasRoomFor(Block block) {
        long bytes = ahead.stream()
                .mapToLong(step -> step.executed().block().sizeBytes())
                .sum();
        return ahead.size() < MAX_BLOCKS_AHEAD && bytes + block.sizeBytes() <= MAX_BYTES_AHEAD;
    }

    private ExecutedBlock settle(Block block, @Nullable Commit known, boolean hashes, boolean keeps) {
        if (!isNextAfter(settled, block)) {
            throw new IllegalArgumentException(block + " does not follow height " + height() + " in epoch "
                    + roster().committee().epoch());
        }
        undoRivalsOf(List.of(block));
        boolean hasSavepoint = !ahead.isEmpty();
        if (hasSavepoint) behind.add(settled);
        forgetBelow(keeps && hasSavepoint ? block.height() - MAX_BLOCKS_BEHIND : block.height());
        Step step = hasSavepoint ? ahead.removeFirst() : advance(block, known, hashes);
        settled = step.after();
        return step.executed();
    }

    /// A block can replace a tree, so not every kept state has left a savepoint in each.
    private void show(Position position, int keptBefore) {
        settled = position;
        for (RecordTree tree : position.values().trees()) {
            tree.settleAt((int) behind.stream()
                    .limit(keptBefore)
                    .filter(kept -> kept.values().trees().contains(tree))
                    .count());
        }
    }

    /// @param hashes false to take the state root from the known commit
    private Step advance(Block block, @Nullable Commit known, boolean hashes) {
        Position before = tip();
        // First, because it throws if this build does not know the rules, and nothing may have changed by then.
        MembershipState next = membership().apply(block.header());
        MembershipState other = known == null ? null : membership().applyAsSecondRelease(block.header());
        boolean isInDoubt = other != null && !other.hash().equals(next.hash());
        var execution = new BlockExecution(state, block, parallel, feedDigests);
        execution.apply(before.commit().timeMillis());
        if (isInDoubt) {
            // A bank cannot be taken out of the state again, so the results tell first whether one has joined.
            TreeRoot names = State.namesOf(next.roster());
            TreeRoot otherNames = State.namesOf(Objects.requireNonNull(other).roster());
            if (!names.equals(otherNames)) {
                Hash otherRoot = execution.resultsRootWith(otherNames, Math.max(names.leaves(), otherNames.leaves()));
                if (otherRoot.equals(Objects.requireNonNull(known).resultsRoot())) next = other;
                isInDoubt = false;
            }
        }
        next = next.onDay(state.rules().day(), block.header().timeMillis());
        state.adopt(next, block.header().timeMillis());

        boolean isRooted = RootSchedule.isRooted(block, before.commit().timeMillis());
        BlockExecution.Sealed sealed = isRooted && (hashes || isInDoubt) ? execution.sealAndHash() : execution.seal();
        Hashed hashed = hashes || isInDoubt ? summarize(isRooted) : null;
        if (isInDoubt && !Objects.requireNonNull(hashed).summary().isIn(Objects.requireNonNull(known))) {
            next = Objects.requireNonNull(other);
            state.adopt(next, block.header().timeMillis());
            hashed = summarize(isRooted);
        }

        long epoch = block.header().epoch();
        Committee committee = next.roster().committee();
        History history = before.history().with(before.commit());
        var commit = new Commit(
                epoch,
                block.height(),
                block.header().timeMillis(),
                block.hash(),
                sealed.summary().root(),
                hashed == null
                        ? Objects.requireNonNull(known).stateRoot()
                        : hashed.summary().root(),
                history.root(),
                committee.epoch() == epoch ? null : committee);
        State.Values values = state.values();
        var executed = new ExecutedBlock(
                execution.prove(sealed, commit, history),
                values.rules().banks(),
                next,
                values.operations(),
                values.batches(),
                values.rules().supply(),
                state.tree(Table.SETTLEMENTS).size(),
                values.bound());
        return new Step(executed, new Position(commit, history, isRooted, values, hashed));
    }

    private Hashed hashed() {
        if (!checkStateRoot())
            throw new IllegalStateException("the state at height " + height() + " has the wrong root");
        return Objects.requireNonNull(settled.hashed());
    }

    private Hashed summarize(boolean isRooted) {
        return new Hashed(state.summarize(isRooted), state.banks().tree());
    }

    private static void hashAccounts(State state, Parallel parallel) {
        Rehash rehash = state.tree(Table.ACCOUNTS).beginRehash();
        (rehash.parts() == 1 ? Parallel.ONE_THREAD : parallel).run(rehash.parts(), rehash::run);
        rehash.finish();
    }
}
