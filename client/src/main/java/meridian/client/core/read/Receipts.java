package meridian.client.core.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.UnavailableException;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.EarlyCertificates;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.ProvenBatches;
import meridian.client.core.trust.ProvenBatches.Proven;
import meridian.client.core.trust.Queries;
import meridian.client.core.write.Tenure;
import meridian.protocol.chain.Batch;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.OperationProof;
import meridian.protocol.proof.ProvenBatch;
import meridian.protocol.proof.Receipt;
import org.jspecify.annotations.Nullable;

/// Makes receipts from the bank's own batches, and from single operations of other banks. Only a few are fetched at a
/// time, so that the ten thousand receipts of one array cost a handful of questions.
public final class Receipts {
    private static final int MAX_FETCHING = 4;

    /// A fetch then makes room for the next, since one for a position with no operation lasts until its deadline.
    private static final long PATIENCE_NANOS = 200_000_000;

    private static final int MAX_OPEN = 32;
    private static final int MAX_WAITING = 200_000;

    private record Want(long height, int index, long pass, long deadlineNanos, CompletableFuture<Receipt> future) {}

    private final Loop loop;
    private final Certificates certificates;
    private final Queries queries;
    private final ProvenBatches proven;
    private final EarlyCertificates early;
    private final Tenure tenure;
    private final ArrayDeque<Want> waiting = new ArrayDeque<>();

    /// Those of batches that were certified early, whose COMMITs are about to bring them into memory.
    private final List<Want> ahead = new ArrayList<>();

    /// Those being fetched that have not made room yet.
    private final Set<Want> fetching = new HashSet<>();

    private int open;

    /// No deadline of those that wait is earlier.
    private long soonestNanos;

    public Receipts(
            Loop loop,
            Certificates certificates,
            Queries queries,
            ProvenBatches proven,
            EarlyCertificates early,
            Tenure tenure) {
        this.tenure = tenure;
        this.early = early;
        this.loop = loop;
        this.certificates = certificates;
        this.queries = queries;
        this.proven = proven;
    }

    public CompletableFuture<Receipt> at(long height, int index, long deadlineNanos) {
        return at(height, index, OperationProof.NO_PASS, deadlineNanos);
    }

    /// The same with a [pass][OperationProof#pass]. Give one only under version 4 of the rules
    public CompletableFuture<Receipt> at(long height, int index, long pass, long deadlineNanos) {
        if (waiting.size() + ahead.size() >= MAX_WAITING) {
            return CompletableFuture.failedFuture(new UnavailableException("too many receipts are wanted"));
        }
        var want = new Want(height, index, pass, deadlineNanos, new CompletableFuture<>());
        if (early.holds(height)) ahead.add(want);
        else if (!serveFromMemory(want)) await(want);
        fetchMore();
        return want.future;
    }

    /// Goes on with those that wait for COMMITs no longer, or have run out of time.
    public void review() {
        long now = loop.nanoTime();
        if (!waiting.isEmpty() && soonestNanos - now <= 0) expire(now);
        if (ahead.isEmpty() && waiting.isEmpty()) proven.trim(0);
        if (ahead.isEmpty()) return;
        var due = new ArrayList<Want>();
        ahead.removeIf(want -> (!early.holds(want.height) || want.deadlineNanos - now <= 0) && due.add(want));
        for (Want want : due) {
            if (!serveFromMemory(want)) await(want);
        }
        fetchMore();
    }

    public boolean awaitCommits() {
        return !ahead.isEmpty();
    }

    public void failAll(String cause) {
        waiting.addAll(ahead);
        ahead.clear();
        var failed = List.copyOf(waiting);
        waiting.clear();
        failed.forEach(want -> want.future.completeExceptionally(new UnavailableException(cause)));
    }

    private void await(Want want) {
        if (waiting.isEmpty() || want.deadlineNanos - soonestNanos < 0) soonestNanos = want.deadlineNanos;
        waiting.add(want);
    }

    private void expire(long now) {
        var all = List.copyOf(waiting);
        waiting.clear();
        for (Want want : all) {
            if (want.deadlineNanos - now > 0) await(want);
            else if (!serveFromMemory(want)) giveUp(want);
        }
    }

    private static void giveUp(Want want) {
        want.future.completeExceptionally(new UnavailableException("no time was left to fetch the receipt"));
    }

    private void fetchMore() {
        while (fetching.size() < MAX_FETCHING && open < MAX_OPEN && !waiting.isEmpty()) {
            Want want = waiting.remove();
            if (serveFromMemory(want)) continue;
            if (want.deadlineNanos - loop.nanoTime() > 0) fetch(want);
            else giveUp(want);
        }
    }

    private void fetch(Want want) {
        open++;
        // One with a pass brings no neighbours, so nothing is gained by waiting for it.
        if (want.pass == OperationProof.NO_PASS) fetching.add(want);
        loop.after(PATIENCE_NANOS, () -> {
            if (fetching.remove(want)) fetchMore();
        });
        var place = new Question.BatchAt(want.height, want.index);
        Question question = want.pass == OperationProof.NO_PASS ? place : new Question.OperationAt(place, want.pass);
        var _ = queries.ask(question, Nodes.Route.ARCHIVES, want.deadlineNanos, new Wanted(want))
                .whenComplete((receipt, failure) -> {
                    if (receipt != null) want.future.complete(receipt);
                    else want.future.completeExceptionally(failure);
                    open--;
                    fetching.remove(want);
                    loop.post(this::fetchMore);
                });
    }

    /// Below a restart only its history shows the kept branch. If that is lost, the index does for the bank's own.
    private final class Wanted implements Queries.Check<Receipt> {
        private final Want want;

        Wanted(Want want) {
            this.want = want;
        }

        @Override
        public @Nullable Receipt apply(Finding finding, Anchor anchor) {
            boolean isTrusted = certificates.epochs().isTrusted(anchor);
            OperationProof operation = switch (finding) {
                case Finding.OperationAt(var proof) when isWanted(proof) && proof.isIn(anchor.commit()) -> proof;
                // The index vouches for one operation, so a batch that rests on it is not kept for others.
                case Finding.BatchAt(var batch, var proof)
                when isWanted(batch, proof) && proof.isIn(anchor.commit()) ->
                    (isTrusted ? proven.add(batch, proof, anchor).operations() : new ProvenBatch(batch, proof))
                            .operation(want.index);
                default -> null;
            };
            if (operation == null) return null;
            return isTrusted || tenure.ids().hasIndexed(operation, want.height, want.index)
                    ? receipt(operation, anchor)
                    : null;
        }

        @Override
        public boolean takesUndisputed() {
            return true;
        }

        private boolean isWanted(OperationProof proof) {
            return proof.height() == want.height && proof.index() == want.index;
        }

        private boolean isWanted(Batch batch, BatchProof proof) {
            return new ProvenBatch(batch, proof).holds(want.height, want.index)
                    && proof.result().batch().equals(batch.hash())
                    && proof.outcomes().size() == batch.count();
        }
    }

    private boolean serveFromMemory(Want want) {
        Proven batch = proven.find(want.height, want.index);
        if (batch != null) want.future.complete(receipt(batch.operations().operation(want.index), batch.anchor()));
        return batch != null;
    }

    private Receipt receipt(OperationProof operation, Anchor anchor) {
        return new Receipt(operation, anchor, certificates.handoversFor(anchor));
    }
}
