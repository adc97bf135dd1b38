package meridian.replica.ledger;

import java.util.List;
import java.util.Objects;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.History;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.proof.TreePath;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.rules.StateBound;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.RecordTree;
import meridian.replica.ledger.tree.Rehash;
import meridian.replica.membership.MembershipState;
import org.jspecify.annotations.Nullable;

/// The state after some height, and the only way to change it. Confined to one loop.
public final class Ledger {
    private final State state;
    private final Parallel parallel;
    private final FeedDigests feedDigests = new FeedDigests();
    private Commit commit;
    private boolean isRooted = true;
    /// Holds the commits below [#commit].
    private History history;
    /// Null while [#replay] has left the state unhashed.
    private @Nullable StateSummary summary;

    Ledger(State state, Commit commit, History history, Parallel parallel) {
        this.state = state;
        this.commit = commit;
        this.history = history;
        this.parallel = parallel;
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
                new State.Counters(genesis.opening().supply(), 1, 0, 0));
        hashAccounts(state, parallel);
        Hash root = state.summarize(true).root();
        var first = new Commit(Genesis.FIRST_EPOCH, 0, 0, genesis.hash(), Hash.ZERO, root, Hash.ZERO, null);
        return new Ledger(state, first, History.EMPTY, parallel);
    }

    /// Executes the block of the next height. It must be of the roster's epoch, since later blocks of an ended epoch
    /// are void, and its batches' signatures must have been checked by this node or by a quorum.
    public ExecutedBlock execute(Block block) {
        return advance(block, null);
    }

    /// Like [#execute], but several times faster: it takes the state root from the block's known commit instead of
    /// hashing the state. All else is computed, so the caller compares the two commits, and calls [#checkStateRoot]
    /// after the last block.
    public ExecutedBlock replay(Block block, Commit known) {
        return advance(block, known.stateRoot());
    }

    /// Whether the state is the one that [#commit] names. It hashes whatever [#replay] has changed.
    public boolean checkStateRoot() {
        if (summary != null) return true;
        if (isRooted) hashAccounts(state, parallel);
        StateSummary actual = state.summarize(isRooted);
        if (actual.isIn(commit)) summary = actual;
        return summary != null;
    }

    /// Whether [#commit] covers the balances. If not, a proof of an account does not hold, and a snapshot can
    /// be read but not checked.
    public boolean isRooted() {
        return isRooted;
    }

    public Commit commit() {
        return commit;
    }

    public long height() {
        return commit.height();
    }

    /// The history whose root is in [#commit].
    public History history() {
        return history;
    }

    public MembershipState membership() {
        return state.membership();
    }

    public Roster roster() {
        return membership().roster();
    }

    /// Each bank's chain head, by the bank's index.
    public List<ChainHead> heads() {
        return state.banks().all().stream().map(BankState::head).toList();
    }

    public BankState bank(int bank) {
        return state.banks().get(bank);
    }

    public long operationCount() {
        return state.operationCount();
    }

    public long batchCount() {
        return state.batchCount();
    }

    public StateBound bound() {
        return state.rules().bound(roster().parameters());
    }

    /// What the state root in [#commit] is the hash of.
    ///
    /// @throws IllegalStateException if replay has led to another state, as do the methods below
    public StateSummary summary() {
        if (!checkStateRoot())
            throw new IllegalStateException("the state at height " + height() + " has the wrong root");
        return Objects.requireNonNull(summary);
    }

    /// Proves the account's state, or its absence, against [#commit].
    public AccountProof proveAccount(AccountId account) {
        return state.rules().prove(account, summary());
    }

    /// Proves the state of a bank in the roster against [#commit].
    public BankProof proveBank(int bank) {
        return new BankProof(bank(bank), TreePath.in(state.banks().tree(), bank), summary());
    }

    /// The state as it is now, in chunks of about 280 KB. No account is copied here.
    public Snapshot snapshot() {
        return snapshot(Manifest.DEFAULT_CHUNK_LEVEL);
    }

    /// Like [#snapshot()], with `4^chunkLevel` records to a chunk.
    public Snapshot snapshot(int chunkLevel) {
        return new Snapshot(state, commit, history, summary(), chunkLevel);
    }

    private ExecutedBlock advance(Block block, @Nullable Hash knownStateRoot) {
        long epoch = roster().committee().epoch();
        if (block.height() != height() + 1 || block.header().epoch() != epoch) {
            throw new IllegalArgumentException(block + " does not follow height " + height() + " in epoch " + epoch);
        }
        // First, because it throws if this build does not know the rules, and nothing may have changed by then.
        MembershipState next = membership().apply(block.header());
        var execution = new BlockExecution(state, block, parallel, feedDigests);
        execution.apply();
        state.adopt(next);

        isRooted = RootSchedule.isRooted(block, commit.timeMillis());
        if (isRooted && knownStateRoot == null) hashAccounts(state, parallel);
        BlockExecution.Sealed sealed = execution.seal();
        summary = knownStateRoot == null ? state.summarize(isRooted) : null;

        Committee committee = next.roster().committee();
        history = history.with(commit);
        commit = new Commit(
                epoch,
                block.height(),
                block.header().timeMillis(),
                block.hash(),
                sealed.summary().root(),
                summary == null ? Objects.requireNonNull(knownStateRoot) : summary.root(),
                history.root(),
                committee.epoch() == epoch ? null : committee);
        return new ExecutedBlock(
                execution.prove(sealed, commit, history),
                heads(),
                next,
                operationCount(),
                batchCount(),
                state.rules().supply(),
                state.tree(Table.SETTLEMENTS).size(),
                bound());
    }

    private static void hashAccounts(State state, Parallel parallel) {
        Rehash rehash = state.tree(Table.ACCOUNTS).beginRehash();
        (rehash.parts() == 1 ? Parallel.ONE_THREAD : parallel).run(rehash.parts(), rehash::run);
        rehash.finish();
    }
}
