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
import meridian.protocol.proof.Receipt;
import org.jspecify.annotations.Nullable;

/// Makes receipts from whole batches. Only a few are fetched at a time, so that the ten thousand receipts of one
/// array cost a handful of questions.
public final class Receipts {
    private static final int MAX_FETCHING = 4;

    /// A fetch then makes room for the next, since one for a position with no operation lasts until its deadline.
    private static final long PATIENCE_NANOS = 200_000_000;

    private static final int MAX_OPEN = 32;
    private static final int MAX_WAITING = 200_000;

    private record Want(long height, int index, long deadlineNanos, CompletableFuture<Receipt> future) {}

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
        if (waiting.size() + ahead.size() >= MAX_WAITING) {
            return CompletableFuture.failedFuture(new UnavailableException("too many receipts are wanted"));
        }
        var want = new Want(height, index, deadlineNanos, new CompletableFuture<>());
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
        fetching.add(want);
        loop.after(PATIENCE_NANOS, () -> {
            if (fetching.remove(want)) fetchMore();
        });
        var question = new Question.BatchAt(want.height, want.index);
        var _ = queries.ask(question, Nodes.Route.ARCHIVES, want.deadlineNanos, new Wanted(want))
                .whenComplete((batch, failure) -> {
                    if (batch != null) serve(want, batch);
                    else want.future.completeExceptionally(failure);
                    open--;
                    fetching.remove(want);
                    loop.post(this::fetchMore);
                });
    }

    /// Below a restart only its history shows the kept branch. If that is lost, the index does for the bank's own.
    private final class Wanted implements Queries.Check<Proven> {
        private final Want want;

        Wanted(Want want) {
            this.want = want;
        }

        @Override
        public @Nullable Proven apply(Finding finding, Anchor anchor) {
            if (!(finding instanceof Finding.BatchAt(var batch, var proof))
                    || !isWanted(batch, proof)
                    || !proof.isIn(anchor.commit())) return null;
            if (certificates.epochs().isTrusted(anchor)) return proven.add(batch, proof, anchor);
            // The index vouches for one operation, so the batch is not kept for others.
            int position = want.index - proof.result().firstIndex();
            return tenure.hasIndexed(OperationProof.of(batch, proof, position), want.height, want.index)
                    ? new Proven(batch, proof, anchor)
                    : null;
        }

        @Override
        public boolean takesUndisputed() {
            return true;
        }

        private boolean isWanted(Batch batch, BatchProof proof) {
            return ProvenBatches.holds(proof, want.height, want.index)
                    && proof.result().batch().equals(batch.hash())
                    && proof.outcomes().size() == batch.count();
        }
    }

    private boolean serveFromMemory(Want want) {
        Proven batch = proven.find(want.height, want.index);
        if (batch != null) serve(want, batch);
        return batch != null;
    }

    private void serve(Want want, Proven batch) {
        var handovers = certificates.handoversFor(batch.anchor());
        want.future.complete(new Receipt(batch.operation(want.index), batch.anchor(), handovers));
    }
}
