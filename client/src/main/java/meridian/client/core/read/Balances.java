package meridian.client.core.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import meridian.client.UnavailableException;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.Floor;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.Queries;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import org.jspecify.annotations.Nullable;

/// Proven balances. Those that are wanted in one turn of the loop share a question, and their paths are checked on
/// the thread that received them, so a bank's payments hardly notice its reads. One at a height whose COMMIT
/// certificate is late is also asked of the members, to be proved against the early certificate.
public final class Balances {
    private static final int MAX_OPEN = 65_536;

    /// The most accounts that are being asked for at once. The rest wait here, where that costs the nodes nothing.
    private static final int WINDOW = 3072;

    private record Want(
            AccountId account, long minHeight, long deadlineNanos, CompletableFuture<BalanceProof> future) {}

    private final Loop loop;
    private final Certificates certificates;
    private final LateReads late;
    private final Floor floor;
    private final Queries queries;
    private final ArrayDeque<Want> gathered = new ArrayDeque<>();
    private int asked;

    public Balances(Loop loop, Certificates certificates, LateReads late, Floor floor, Queries queries) {
        this.late = late;
        this.floor = floor;
        this.loop = loop;
        this.certificates = certificates;
        this.queries = queries;
    }

    public CompletableFuture<BalanceProof> of(AccountId account, long minHeight, long deadlineNanos) {
        if (asked + gathered.size() >= MAX_OPEN)
            return CompletableFuture.failedFuture(new UnavailableException("too many reads"));

        var want = new Want(account, minHeight, deadlineNanos, new CompletableFuture<>());
        // A height that may never come must neither hold up the others nor fill their window.
        if (!floor.isReached(minHeight)) ask(List.of(want), 0);
        else gather(want);
        return want.future;
    }

    /// Those that have been asked fail with their questions.
    public void failGathered(String cause) {
        drop(_ -> true, cause);
    }

    public void tick() {
        long now = loop.nanoTime();
        if (!gathered.isEmpty()) drop(want -> want.deadlineNanos - now <= 0, "too many reads were ahead of it");
    }

    private void drop(Predicate<Want> which, String cause) {
        var dropped = gathered.stream().filter(which).toList();
        gathered.removeIf(which);
        var failure = new UnavailableException(cause);
        dropped.forEach(want -> want.future.completeExceptionally(failure));
    }

    private void gather(Want want) {
        if (gathered.isEmpty()) loop.post(this::askGathered);
        gathered.add(want);
    }

    private void askGathered() {
        while (!gathered.isEmpty() && asked < WINDOW) {
            var wants = new ArrayList<Want>();
            while (!gathered.isEmpty() && wants.size() < Question.Balance.MAX_ACCOUNTS) wants.add(gathered.remove());
            ask(wants, wants.size());
        }
    }

    private void ask(List<Want> wants, int ofWindow) {
        asked += ofWindow;
        long least = floor.leastState(0);
        long deadlineNanos = wants.getFirst().deadlineNanos;
        for (Want want : wants) {
            least = Math.max(least, want.minHeight);
            if (want.deadlineNanos - deadlineNanos < 0) deadlineNanos = want.deadlineNanos;
        }
        var question = new Question.Balance(wants.stream().map(Want::account).toList(), least);
        askEarlyIfLate(wants, question, deadlineNanos);
        var _ = queries.ask(
                        question,
                        queries.routeFor(least, wants.size()),
                        deadlineNanos,
                        (found, anchor) -> check(question, found, anchor))
                .whenComplete((proofs, failure) -> {
                    asked -= ofWindow;
                    if (!gathered.isEmpty()) loop.post(this::askGathered);
                    if (proofs != null) serve(wants, proofs);
                    else giveUp(wants, failure);
                });
    }

    private void askEarlyIfLate(List<Want> wants, Question.Balance question, long deadlineNanos) {
        late.ifLate(
                question.minHeight(),
                deadlineNanos,
                early -> askEarly(wants, question.accounts(), early, deadlineNanos));
    }

    private void askEarly(
            List<Want> wants, List<AccountId> accounts, Certificate<Outcome> certificate, long deadlineNanos) {
        Commit commit = certificate.statement().commit();
        var question = new Question.Balance(accounts, commit.height());
        var _ = queries.ask(new Question.EarlyBalance(question), Nodes.Route.MEMBERS, deadlineNanos, (finding, _) -> {
                    if (!(finding instanceof Finding.EarlyBalance(var proofs)) || !areOf(question, proofs)) return null;
                    boolean stillHolds = late.stillHolds(certificate);
                    if (!stillHolds || !proofs.stream().allMatch(proof -> proof.isIn(commit))) return null;
                    var handovers = certificates.epochs().handoversTo(commit.epoch());
                    return proofs.stream()
                            .map(proof -> new BalanceProof(proof, null, certificate, handovers))
                            .toList();
                })
                .thenAccept(proofs -> serve(wants, proofs));
    }

    private static boolean areOf(Question.Balance question, List<AccountProof> proofs) {
        return proofs.stream().map(AccountProof::account).toList().equals(question.accounts());
    }

    /// The paths have passed the [Screen].
    private @Nullable List<BalanceProof> check(Question.Balance question, Finding finding, Anchor anchor) {
        if (!(finding instanceof Finding.Balance(var proofs)) || anchor.commit().height() < question.minHeight())
            return null;
        if (!areOf(question, proofs)) return null;
        var handovers = certificates.handoversFor(anchor);
        return proofs.stream()
                .map(proof -> new BalanceProof(proof, anchor, handovers))
                .toList();
    }

    private void serve(List<Want> wants, List<BalanceProof> proofs) {
        floor.give(proofs.getFirst().height());
        for (int i = 0; i < wants.size(); i++) wants.get(i).future.complete(proofs.get(i));
    }

    /// If the question only ran out of time, those who have more ask again.
    private void giveUp(List<Want> wants, Throwable failure) {
        long now = loop.nanoTime();
        boolean timedOut = wants.stream().anyMatch(want -> want.deadlineNanos - now <= 0);
        for (Want want : wants) {
            if (timedOut && want.deadlineNanos - now > 0 && !want.future.isDone()) gather(want);
            else want.future.completeExceptionally(failure);
        }
    }
}
