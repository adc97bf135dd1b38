package meridian.replica.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.AccountLeaf;
import meridian.protocol.proof.History;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.vote.Commit;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.FrozenTree;
import meridian.replica.ledger.tree.RecordTree;

/// The state at one height, which any thread may read while execution goes on. Each chunk can be taken once. Close
/// it when done: until then the ledger keeps the old bytes of whatever it changes in chunks not yet taken.
public final class Snapshot implements AutoCloseable {
    /// Hears of one account. A closed one is listed too, with a balance of zero.
    @FunctionalInterface
    public interface BalanceSink {
        void account(int bank, long number, long balance, int leafFlags);
    }

    private final List<FrozenTree> trees = new ArrayList<>();
    /// Without its chunk roots, whose list is left for the reader's thread to build.
    private final Manifest manifest;

    Snapshot(
            State.Values state,
            Commit commit,
            History history,
            StateSummary summary,
            int chunkLevel,
            boolean ofChanges) {
        for (RecordTree tree : state.trees())
            trees.add(ofChanges ? tree.freezeChanges(chunkLevel) : tree.freeze(chunkLevel));
        manifest = new Manifest(
                commit, history, summary, state.rules().banks(), state.membership(), chunkLevel, List.of());
    }

    /// Built on each call.
    public Manifest manifest() {
        return manifest.withChunkRoots(
                trees.stream().flatMap(tree -> tree.chunkRoots().stream()).toList());
    }

    public long height() {
        return manifest.height();
    }

    public int chunkCount() {
        return Arrays.stream(Table.values())
                .mapToInt(table -> manifest.chunking(table).chunks())
                .sum();
    }

    public long stateBytes() {
        return manifest.stateBytes();
    }

    /// Takes a chunk of [Ledger#changes] as a patch, on the thread that will close this.
    public byte[] takePatch(int index) {
        Manifest.Place place = manifest.placeOf(index);
        return trees.get(place.table().ordinal()).takePatch(place.chunk());
    }

    public byte[] takeChunk(int index) {
        Manifest.Place place = manifest.placeOf(index);
        return trees.get(place.table().ordinal()).take(place.chunk());
    }

    /// The chunks below this index hold the balances.
    public int balanceChunks() {
        return manifest.chunking(Table.ACCOUNTS).chunks();
    }

    /// Takes one of the [#balanceChunks] and lists its accounts. The order is the same on every node; it is by bank
    /// and number until accounts are opened.
    public void takeBalances(int index, BalanceSink sink) {
        list(trees.get(Table.ACCOUNTS.ordinal()).take(index), sink);
    }

    /// The same, but the chunk can still be taken.
    public void readBalances(int index, BalanceSink sink) {
        list(trees.get(Table.ACCOUNTS.ordinal()).read(index), sink);
    }

    private static void list(byte[] leaves, BalanceSink sink) {
        for (int leaf = 0; leaf < leaves.length; leaf += AccountLeaf.BYTES) {
            int bank = AccountId.bankOf(AccountLeaf.firstKey(leaves, leaf));
            for (int position = 0; position < AccountLeaf.count(leaves, leaf); position++) {
                int cell = AccountLeaf.cell(leaf, position);
                sink.account(
                        bank,
                        AccountLeaf.number(leaves, cell),
                        AccountLeaf.amount(leaves, cell),
                        AccountLeaf.flags(leaves, cell));
            }
        }
    }

    @Override
    public void close() {
        trees.forEach(FrozenTree::release);
    }
}
