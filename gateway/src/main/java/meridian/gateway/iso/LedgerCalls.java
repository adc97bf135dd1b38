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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import meridian.client.Answer;
import meridian.client.Answers;
import meridian.client.Await;
import meridian.client.Reasons;
import meridian.client.Rival;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Receipt;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// What settling one request asks of the ledger, all by one deadline. A future fails as a [Gateway]'s read does.
final class LedgerCalls {
    /// An outcome never changes, so it matters not how fresh a read of it is.
    static final long ANY_HEIGHT = 1;

    /// Has the members confirm the height.
    static final long NEWEST = 0;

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
    private final Await await;
    private final Gateway gateway;
    private final EarlierPayments earlier;
    private final long deadlineNanos;
    private final Map<Long, CompletableFuture<Integer>> versions = new ConcurrentHashMap<>();

    LedgerCalls(
            Gateway gateway,
            EarlierPayments earlier,
            LongSupplier nanoTime,
            Executor executor,
            Await await,
            Duration timeout) {
        this.gateway = gateway;
        this.earlier = earlier;
        this.nanoTime = nanoTime;
        this.executor = executor;
        this.await = await;
        deadlineNanos = nanoTime.getAsLong() + timeout.toNanos();
    }

    /// As far as this gateway knows. Such a bank can still read.
    boolean isSuspended() {
        Roster known = gateway.roster();
        return known.hasBank(gateway.bank()) && known.bank(gateway.bank()).suspended();
    }

    /// Brings the gateway's roster and register up to date if it can, in half of the time.
    CompletableFuture<?> refresh() {
        return gateway.confirmRoster(timeLeft().dividedBy(2)).handleAsync((roster, _) -> roster, executor);
    }

    /// Completes once the gateway has proof of version 4 of the rules. It fails as a read does if there is none.
    CompletableFuture<?> fourthRules() {
        if (gateway.agents().fourth() != null) return CompletableFuture.allOf();
        return refresh().thenRun(() -> {
            if (gateway.agents().fourth() == null)
                throw new UnavailableException("the gateway has no proof of version 4 of the rules");
        });
    }

    CompletableFuture<Answers> submit(byte[] packed, List<Rival> rivals, @Nullable Turn turn) {
        return gateway.submit(packed, rivals, turn, await, timeLeft()).thenApplyAsync(answers -> answers, executor);
    }

    CompletableFuture<Answer> submit(Operation operation) {
        return offLoop(gateway.submit(operation, timeLeft()));
    }

    /// Submits operations in this order, and fails unless each gets a certified outcome, or another has its id.
    CompletableFuture<List<Answer>> certified(List<Operation> operations) {
        var all = new ArrayList<Answer>(operations.size());
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (List<Operation> some : windowsOf(operations)) {
            done = done.thenCompose(_ -> gateway.submit(some, await, timeLeft()))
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

    /// Those of which this gateway knows an id to be used, without asking anyone. It may miss any.
    <T> CompletableFuture<List<T>> knownAmong(List<T> some, Function<T, List<UUID>> idsOf) {
        Set<T> known = ConcurrentHashMap.newKeySet();
        var looks = new ArrayList<CompletableFuture<?>>();
        for (T each : some) {
            looks.add(gateway.knowsAny(idsOf.apply(each), timeLeft()).thenAccept(isKnown -> {
                if (isKnown) known.add(each);
            }));
        }
        return CompletableFuture.allOf(looks.toArray(CompletableFuture<?>[]::new))
                .handleAsync((_, _) -> some.stream().filter(known::contains).toList(), executor);
    }

    CompletableFuture<Set<UUID>> usedAmong(List<UUID> ids, long minHeight) {
        CompletableFuture<Set<UUID>> all = completedFuture(new HashSet<>());
        for (List<UUID> some : windowsOf(ids)) {
            all = all.thenCompose(used -> usedPositions(some, minHeight)
                    .thenApplyAsync(
                            positions -> {
                                positions.stream().forEach(position -> used.add(some.get(position)));
                                return used;
                            },
                            executor));
        }
        return all;
    }

    /// In half of the time, so that the resends of the same request still get their answers.
    CompletableFuture<Map<UUID, UUID>> earlier(List<UUID> keys) {
        if (keys.isEmpty()) return completedFuture(Map.of());
        return offLoop(completedFuture(keys)
                .thenCompose(all -> earlier.under(all, timeLeft().dividedBy(2))));
    }

    /// A suspended bank may have no writer to ask, and cannot get one.
    private CompletableFuture<BitSet> usedPositions(List<UUID> ids, long minHeight) {
        Gateway reader = gateway.withOwnFloor();
        return isSuspended()
                ? reader.certifiedAmong(ids, minHeight, timeLeft())
                : reader.usedAmong(ids, minHeight, timeLeft());
    }

    /// Empty if the id is unused. It waits for an open one's outcome, and fails with [StillOpen] if none comes.
    CompletableFuture<Optional<Stored>> stored(UUID id) {
        return storedBy(id, ANY_HEIGHT);
    }

    CompletableFuture<Optional<Stored>> storedBy(UUID id, long minHeight) {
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

    private Duration timeLeft() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - nanoTime.getAsLong()));
    }
}
