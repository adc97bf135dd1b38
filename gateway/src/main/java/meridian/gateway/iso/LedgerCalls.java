package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Receipt;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Reads what a bank's own ids hold, all by one deadline. A future fails as a [Gateway]'s read does.
public final class LedgerCalls {
    /// An outcome never changes, so it matters not how fresh a read of it is.
    public static final long ANY_HEIGHT = 1;

    /// Has the members confirm the height.
    public static final long NEWEST = 0;

    private static final int IDS_AT_ONCE = 8192;

    /// An id is taken by an operation that has no outcome yet, and can still be lost, or may be forgotten.
    static final class StillOpen extends RuntimeException {
        private final transient Answer answer;

        StillOpen(Answer answer) {
            super(null, null, false, false);
            this.answer = answer;
        }

        Answer answer() {
            return answer;
        }
    }

    private final LongSupplier nanoTime;
    private final Executor executor;
    private final Gateway gateway;
    private final long deadlineNanos;
    private final Map<Long, CompletableFuture<Integer>> versions = new ConcurrentHashMap<>();

    /// @param executor goes on after an answer, where that is too much for the gateway's loop
    public LedgerCalls(Gateway gateway, LongSupplier nanoTime, Executor executor, Duration timeout) {
        this.gateway = gateway;
        this.nanoTime = nanoTime;
        this.executor = executor;
        deadlineNanos = nanoTime.getAsLong() + timeout.toNanos();
    }

    /// The answer where one of these has failed.
    ///
    /// @throws IllegalStateException if that was for no cause that a read may have
    public static Settlement unavailable(UUID id, Throwable failure) {
        if (causeOf(failure) instanceof StillOpen open) return new Settlement(id, open.answer(), "");
        if (causeOf(failure) instanceof UnavailableException)
            return Settlement.uncertified(id, Status.PENDING, "unavailable");
        throw new IllegalStateException("a transaction could not be settled", failure);
    }

    /// The reason, if a read has failed only because an id has no outcome yet, or none that is still known.
    public static Optional<String> whyStillOpen(Throwable failure) {
        return causeOf(failure) instanceof StillOpen open
                ? Optional.of(open.answer().reason())
                : Optional.empty();
    }

    private static @Nullable Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException ? failure.getCause() : failure;
    }

    /// As far as this gateway knows. Such a bank can still read.
    public boolean isSuspended() {
        Roster known = gateway.roster();
        return known.hasBank(gateway.bank()) && known.bank(gateway.bank()).suspended();
    }

    /// Brings the gateway's roster and register up to date if it can, in half of the time.
    public CompletableFuture<?> refresh() {
        return gateway.confirmRoster(timeLeft().dividedBy(2)).handleAsync((roster, _) -> roster, executor);
    }

    CompletableFuture<Answer> submit(Operation operation) {
        return offLoop(gateway.submit(operation, timeLeft()));
    }

    /// Submits operations in this order, and fails unless each gets a certified outcome, or another has its id.
    public CompletableFuture<List<Answer>> certified(List<Operation> operations) {
        var all = new ArrayList<Answer>(operations.size());
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (List<Operation> some : windowsOf(operations)) {
            done = done.thenCompose(_ -> gateway.submit(some, timeLeft()))
                    .thenAcceptAsync(
                            answers -> {
                                for (int i = 0; i < some.size(); i++) all.add(requireCertified(answers.get(i)));
                            },
                            executor);
        }
        return done.thenApply(_ -> all);
    }

    private static Answer requireCertified(Answer answer) {
        if (answer.status().isCertified() || answer.status() == Status.CONFLICT) return answer;
        throw new UnavailableException("the outcome of a used id is not known");
    }

    <T> CompletableFuture<T> offLoop(CompletableFuture<T> future) {
        return future.thenApplyAsync(value -> value, executor);
    }

    /// Those that this gateway knows to be used, without asking anyone. It may miss any.
    public CompletableFuture<Set<UUID>> knownAmong(List<UUID> ids) {
        return among(ids, some -> gateway.knownAmong(some, timeLeft()));
    }

    /// Those of them whose outcome is certified.
    public CompletableFuture<Set<UUID>> settledAmong(List<UUID> ids) {
        return among(ids, some -> gateway.settledAmong(some, timeLeft()));
    }

    /// Those that are used at this height or above, by this gateway's own index. It needs no writer.
    public CompletableFuture<Set<UUID>> certifiedAmong(List<UUID> ids, long minHeight) {
        return among(ids, some -> gateway.withOwnFloor().certifiedAmong(some, minHeight, timeLeft()));
    }

    public CompletableFuture<Set<UUID>> usedAmong(List<UUID> ids, long minHeight) {
        return among(ids, some -> usedPositions(some, minHeight));
    }

    /// A window at a time, since each takes one turn of the gateway's loop.
    private CompletableFuture<Set<UUID>> among(List<UUID> ids, Function<List<UUID>, CompletableFuture<BitSet>> look) {
        CompletableFuture<Set<UUID>> all = completedFuture(new HashSet<>());
        for (List<UUID> some : windowsOf(ids)) {
            all = all.thenCompose(used -> look.apply(some)
                    .thenApplyAsync(
                            positions -> {
                                for (int at = positions.nextSetBit(0); at >= 0; at = positions.nextSetBit(at + 1))
                                    used.add(some.get(at));
                                return used;
                            },
                            executor));
        }
        return all;
    }

    /// A suspended bank may have no writer to ask, and cannot get one.
    private CompletableFuture<BitSet> usedPositions(List<UUID> ids, long minHeight) {
        Gateway reader = gateway.withOwnFloor();
        return isSuspended()
                ? reader.certifiedAmong(ids, minHeight, timeLeft())
                : reader.usedAmong(ids, minHeight, timeLeft());
    }

    /// Empty if the id is unused. It waits for an open one's outcome, and fails with [StillOpen] if none comes.
    public CompletableFuture<Optional<Stored>> stored(UUID id) {
        return storedBy(id, ANY_HEIGHT);
    }

    public CompletableFuture<Optional<Stored>> storedBy(UUID id, long minHeight) {
        return gateway.withOwnFloor().lookup(id, minHeight, timeLeft()).thenCompose(found -> {
            Answer owner = found.answer();
            if (owner == null) return completedFuture(Optional.empty());
            if (owner.status().isCertified()) {
                return gateway.receiptAt(owner.height(), owner.index(), timeLeft())
                        .thenComposeAsync(receipt -> stored(receipt, owner), executor)
                        .thenApply(Optional::of);
            }
            if (owner.status() == Status.EXPIRED || owner.reason().equals(Reasons.NOT_THE_WRITER))
                throw new StillOpen(owner);
            if (timeLeft().isZero()) throw new StillOpen(Answer.uncertified(Status.PENDING, Reasons.TIMEOUT));
            return gateway.certifiedHeight(found.asOf() + 1, timeLeft()).thenCompose(_ -> stored(id));
        });
    }

    private CompletableFuture<Stored> stored(Receipt receipt, Answer outcome) {
        Operation operation = receipt.operation();
        long timeMs = receipt.anchor().commit().timeMillis();
        boolean isUnsealed = switch (operation) {
            case Operation.Transfer transfer -> transfer.reference().isEmpty();
            case Operation.Cancel cancel -> cancel.reference().isEmpty();
            default -> false;
        };
        // Only a ledger that release 1.0.0 founded begins on version 1 of the rules.
        if (!isUnsealed || gateway.genesis().rulesVersion() != 1)
            return completedFuture(new Stored(operation, outcome, timeMs, false));
        return versions.computeIfAbsent(receipt.height(), height -> gateway.blockVersion(height, timeLeft()))
                .thenApplyAsync(version -> new Stored(operation, outcome, timeMs, version == 1), executor);
    }

    private static <T> List<List<T>> windowsOf(List<T> all) {
        if (all.size() <= IDS_AT_ONCE) return all.isEmpty() ? List.of() : List.of(List.copyOf(all));
        return all.stream().gather(Gatherers.windowFixed(IDS_AT_ONCE)).toList();
    }

    long height() {
        return gateway.status().height();
    }

    long runningMs() {
        return nanoTime.getAsLong() / 1_000_000;
    }

    void requireTimeLeft() {
        if (timeLeft().isZero()) throw new StillOpen(Answer.uncertified(Status.PENDING, Reasons.TIMEOUT));
    }

    public Duration timeLeft() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - nanoTime.getAsLong()));
    }
}
