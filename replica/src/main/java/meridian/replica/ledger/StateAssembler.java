package meridian.replica.ledger;

import java.util.Arrays;
import java.util.List;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.proof.WindowSummary;
import meridian.replica.ledger.rules.CreditWindow;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.RecordTree;

/// Builds a ledger from a snapshot's chunks, which may come in any order and from anyone.
public final class StateAssembler {
    private final Manifest manifest;
    private final List<RecordTree> trees;
    private final boolean[] accepted;

    /// Takes the memory for the whole state, so check the manifest's commit first.
    public StateAssembler(Manifest manifest) {
        this.manifest = manifest;
        this.trees = Arrays.stream(Table.values())
                .map(table -> RecordTree.toLoad(manifest.chunking(table)))
                .toList();
        this.accepted = new boolean[manifest.chunkCount()];
    }

    public long height() {
        return manifest.height();
    }

    public boolean has(int index) {
        return accepted[index];
    }

    /// Keeps the chunk if it is the right one, and says whether it is. The ledger then owns the array. Different
    /// indexes may be given on several threads at once.
    public boolean accept(int index, byte[] bytes) {
        if (!manifest.fits(index, bytes)) return false;
        if (accepted[index]) return manifest.isChunk(index, bytes);
        Manifest.Place place = manifest.placeOf(index);
        var root = trees.get(place.table().ordinal()).load(manifest.chunking(place.table()), place.chunk(), bytes);
        accepted[index] = root.equals(manifest.chunkRoots().get(index));
        return accepted[index];
    }

    /// The ledger at the manifest's height. Every chunk must have been accepted.
    public Ledger finish(Parallel parallel) {
        for (int index = 0; index < accepted.length; index++) {
            if (!accepted[index]) throw new IllegalStateException("chunk " + index + " is missing");
        }
        for (Table table : Table.values()) trees.get(table.ordinal()).finishLoading(manifest.chunking(table));
        StateSummary summary = manifest.summary();
        WindowSummary open = summary.window();
        var window =
                open == null ? CreditWindow.Values.UNOPENED : new CreditWindow.Values(open.floor(), open.clockMillis());
        var state = new State(
                table -> trees.get(table.ordinal()),
                manifest.banks(),
                manifest.membership(),
                new State.Counters(
                        summary.supply(), summary.day(), summary.operationCount(), summary.batchCount(), window),
                parallel::secret);
        var ledger = new Ledger(state, manifest.commit(), manifest.history(), parallel);
        if (!ledger.checkStateRoot()) throw new IllegalStateException("checked chunks gave another state root");
        return ledger;
    }
}
