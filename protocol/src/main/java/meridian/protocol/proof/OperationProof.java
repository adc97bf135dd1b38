package meridian.protocol.proof;

import java.util.Arrays;
import java.util.function.IntFunction;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signature;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Outcome;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// One operation and its outcome, with their paths to a results root. Of the batch's other operations it shows only
/// hashes and some outcome codes.
///
/// @param outcomes the group of outcomes that holds this one
public record OperationProof(
        Bytes packed,
        TreePath operationPath,
        BatchHeader header,
        Signature signature,
        Outcomes outcomes,
        TreePath outcomesPath,
        ResultProof batch)
        implements Writable {
    /// No operation's [#pass].
    public static final long NO_PASS = 0;

    /// Gives the proof of the operation at each position of an applied batch. The batch is hashed once, here.
    public static IntFunction<OperationProof> allOf(Batch batch, BatchProof proof) {
        Merkle operations = Operations.tree(batch.operations(), batch.count());
        Merkle outcomes = proof.outcomes().tree();
        var starts = new int[batch.count() + 1];
        var cursor = new OperationCursor(batch.bank(), batch.operations());
        for (int i = 1; cursor.next(); i++) starts[i] = cursor.end();
        return position -> new OperationProof(
                new Bytes(Arrays.copyOfRange(batch.operations(), starts[position], starts[position + 1])),
                TreePath.in(operations, position),
                batch.header(),
                batch.signature(),
                proof.outcomes().groupOf(position),
                TreePath.in(outcomes, position / Outcomes.GROUP),
                proof.proof());
    }

    public static OperationProof of(Batch batch, BatchProof proof, int position) {
        return allOf(batch, proof).apply(position);
    }

    /// Whether the commit vouches for all of this. Until it does, the methods below may throw.
    public boolean isIn(Commit commit) {
        BatchResult result = batch.result();
        var outcomesRoot = new TreeRoot(Math.ceilDiv(header.count(), Outcomes.GROUP), result.outcomesRoot());
        return result.isApplied()
                && result.batch().equals(header.hashWith(signature))
                && operationPath.leads(
                        Merkle.leaf(packed.array()), new TreeRoot(header.count(), header.operationsRoot()))
                && outcomesPath.index() == operationPath.index() / Outcomes.GROUP
                && outcomesPath.leads(Merkle.leaf(outcomes.codes().array()), outcomesRoot)
                && batch.isIn(commit);
    }

    /// The bank that signed it.
    public int bank() {
        return header.bank();
    }

    public Operation operation() {
        var cursor = new OperationCursor(bank(), packed.array());
        MalformedException.require(cursor.next(), "the operation is empty");
        return cursor.operation();
    }

    /// Whether this bank signed it, or has it in its feed.
    public boolean concerns(int other) {
        return bank() == other || (!outcome().isDecline() && names(other));
    }

    /// Whether it would move money to or from this bank, beside the one that signed it.
    public boolean names(int other) {
        return switch (operation()) {
            case Operation.Transfer transfer -> transfer.to().bank() == other;
            case Operation.Hold hold -> hold.to().bank() == other;
            case Operation.HoldDecision decision -> decision.from().bank() == other;
            case Operation.Cancel _, Operation.AccountChange _, Operation.Funding _, Operation.CloseDay _ -> false;
        };
    }

    /// Nodes show this operation to any bank that gives this number. Only one that has the proof can work it out.
    public long pass() {
        return Sha256.of("operation-pass/1", out -> out.put(packed).put(signature))
                                .a()
                        >>> 1
                | 1;
    }

    public Outcome outcome() {
        int position = operationPath.index() % Outcomes.GROUP;
        MalformedException.require(position < outcomes.size(), "the outcome is missing");
        return outcomes.get(position);
    }

    public long height() {
        return batch.result().height();
    }

    /// Its position among all operations that the block executed.
    public int index() {
        return batch.result().firstIndex() + operationPath.index();
    }

    public static OperationProof read(Reader in) {
        return new OperationProof(
                new Bytes(in.bytes(Operations.MAX_BYTES)),
                TreePath.read(in),
                BatchHeader.read(in),
                Signature.read(in),
                Outcomes.read(in),
                TreePath.read(in),
                ResultProof.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(packed).put(operationPath).put(header).put(signature);
        out.put(outcomes).put(outcomesPath).put(batch);
    }
}
