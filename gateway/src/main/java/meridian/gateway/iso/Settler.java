package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.client.Await;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Decider.Past;
import meridian.gateway.iso.Decider.Rejecting;
import org.jspecify.annotations.Nullable;

/// Settles transactions so that every final answer is certified, and is about the transaction that was sent. It finds
/// out what a [Decider] must know of the ledger, and an [Attempt] carries the decisions out. With no proof of version 4
/// of the rules it settles nothing.
///
/// @param zone of a `CreDtTm` that has no offset, if it is known
/// @param nanoTime the clock that timeouts run by
/// @param executor runs the work that is too much for the gateway's loop
public record Settler(
        Gateway gateway,
        SaltKeys keys,
        EarlierPayments earlier,
        FinalAnswers finals,
        @Nullable ZoneId zone,
        LongSupplier nanoTime,
        Executor executor) {
    private static final String UNDER_WAY = Obstacle.UNDER_WAY.label();

    /// One serves one request. Its decisions rest on what it reads, so it signs nothing after a restart ceremony.
    public Settler {
        gateway = gateway.untilRestart();
    }

    /// By what a gateway has proven so far.
    public static Payers payersAt(Gateway gateway) {
        var view = gateway.agents();
        return new Payers(gateway.genesis(), gateway.roster(), view);
    }

    /// Completes on the executor with a settlement for each instruction, by the timeout at the latest.
    public CompletableFuture<List<Settlement>> settle(
            List<Instruction> instructions, Rejecting rejecting, @Nullable Turn turn, Await await, Duration timeout) {
        return run(instructions, rejecting, false, await, timeout, Recollection.NONE, attempt -> attempt.settle(turn));
    }

    /// The same, but it pays only what the payee's bank accepts. When the caller's patience ends, it answers with what
    /// it has, and goes on until the timeout.
    public CompletableFuture<List<Settlement>> askAndSettle(
            List<Instruction> instructions, Asking asking, Await await, Duration timeout, CompletionStage<?> patience) {
        boolean makesOffers = !(asking instanceof Asking.Nobody);
        Recollection known = finals.at(gateway, keys, await);
        var begun = new AtomicReference<Attempt>();
        CompletableFuture<List<Settlement>> answer = completedFuture(instructions)
                .thenCompose(all -> run(all, Rejecting.ALL, makesOffers, await, timeout, known, attempt -> {
                    begun.set(attempt);
                    return attempt.askAndSettle(asking);
                }))
                .whenComplete((_, _) -> asking.ended())
                // Completing a stage early would skip its action.
                .copy();
        var _ = patience.thenRunAsync(
                () -> {
                    Attempt attempt = begun.get();
                    answer.complete(
                            attempt != null
                                    ? attempt.soFar(UNDER_WAY)
                                    : eachId(instructions, known, Settler::underWay));
                },
                executor);
        return answer;
    }

    public static Settlement underWay(UUID id) {
        return Settlement.uncertified(id, Status.PENDING, UNDER_WAY);
    }

    /// The answer where a read of the ledger has failed.
    public static Settlement unavailable(UUID id, Throwable failure) {
        return Attempt.unavailable(id, failure);
    }

    /// The reason, if a read has failed only because an id has no outcome yet, or none that is still known.
    public static Optional<String> whyStillOpen(Throwable failure) {
        return failure.getCause() instanceof LedgerCalls.StillOpen open
                ? Optional.of(open.answer().reason())
                : Optional.empty();
    }

    /// What a return needs before it is settled: see [Claims]. It fails as a [Gateway]'s read does.
    ///
    /// @param pause completes a moment later
    public CompletableFuture<Optional<Obstacle>> claim(
            Return.Credit original, Return sent, long amount, Supplier<CompletableFuture<?>> pause, Duration timeout) {
        return new Claims(calls(timeout), original, sent, amount, pause).make();
    }

    /// What the first of these ids holds that is used, at the newest height. It fails likewise.
    public CompletableFuture<Optional<Stored>> firstStored(List<UUID> ids, Duration timeout) {
        LedgerCalls ledger = calls(timeout);
        CompletableFuture<Optional<Stored>> first = completedFuture(Optional.empty());
        for (UUID id : ids)
            first = first.thenCompose(
                    found -> found.isPresent() ? completedFuture(found) : ledger.storedBy(id, LedgerCalls.NEWEST));
        return first;
    }

    /// Completes once the first id is used, by a pointer to the second unless another came first. It fails likewise.
    public CompletableFuture<?> point(UUID from, UUID to, Duration timeout) {
        return calls(timeout).certified(List.of(Stored.pointer(from, to)));
    }

    private LedgerCalls calls(Duration timeout) {
        return new LedgerCalls(gateway, earlier, nanoTime, executor, Await.DEFAULT, timeout);
    }

    private CompletableFuture<List<Settlement>> run(
            List<Instruction> instructions,
            Rejecting rejecting,
            boolean makesOffers,
            Await await,
            Duration timeout,
            Recollection known,
            Function<Attempt, CompletableFuture<List<Settlement>>> way) {
        var ledger = new LedgerCalls(gateway, earlier, nanoTime, executor, await, timeout);
        return ledger.fourthRules()
                .thenCompose(_ -> upToDate(instructions, ledger))
                .thenCompose(_ -> keys.deposit().agree(gateway.post(), ledger, makesOffers))
                .thenCompose(_ -> {
                    Payers payers = payersAt(gateway);
                    List<Agent> claimed = instructions.stream()
                            .map(Instruction::identity)
                            .filter(decider(payers, rejecting, Set.of())::restsOnClaim)
                            .map(Identity::debtorAgent)
                            .distinct()
                            .toList();
                    return WonAgents.among(claimed, ledger).thenApply(won -> decider(payers, rejecting, won));
                })
                .thenCompose(decider -> way.apply(new Attempt(decider, keys, instructions, ledger, known)))
                .exceptionallyAsync(
                        failure -> eachId(instructions, known, id -> Attempt.unavailable(id, failure)), executor);
    }

    private List<Settlement> eachId(
            List<Instruction> instructions, Recollection known, Function<UUID, Settlement> answer) {
        Decider decider = decider(payersAt(gateway), Rejecting.ALL, Set.of());
        return instructions.stream()
                .map(each -> known.keep(each, answer.apply(decider.decide(each).id())))
                .toList();
    }

    private Decider decider(Payers payers, Rejecting rejecting, Set<Agent> won) {
        return new Decider(payers, gateway.bank(), rejecting, new Past(won::contains, zone));
    }

    /// An agent may have been registered a moment ago, or a day may have begun. Without a quorum it goes on with what
    /// it knows.
    private CompletableFuture<?> upToDate(List<Instruction> instructions, LedgerCalls ledger) {
        Payers known = payersAt(gateway);
        boolean isStale = instructions.stream()
                .filter(each -> each.obstacle() == null || each.obstacle().canReject())
                .map(Instruction::identity)
                .anyMatch(each -> known.bankOf(each) != gateway.bank() || !known.isDue(each));
        return isStale ? ledger.refresh() : completedFuture(known);
    }
}
