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
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.GatewayState;
import meridian.client.Lookup;
import meridian.client.Status;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Receipt;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// What settling one request asks of the ledger on the side, all by one deadline.
/// A future fails as a [Gateway]'s read does.
final class LedgerCalls {
    /// An outcome never changes, so it matters not how fresh a read of it is.
    static final long ANY_HEIGHT = 1;

    /// Has the members confirm the height.
    static final long NEWEST = 0;

    private static final int IDS_AT_ONCE = 8192;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final LongSupplier nanoTime;
    private final Executor executor;
    private final Await await;
    private final Gateway gateway;
    private final long deadlineNanos;
    private final Map<Long, CompletableFuture<Integer>> versions = new ConcurrentHashMap<>();

    LedgerCalls(Gateway gateway, LongSupplier nanoTime, Executor executor, Await await, Duration timeout) {
        this.gateway = gateway;
        this.nanoTime = nanoTime;
        this.executor = executor;
        this.await = await;
        deadlineNanos = nanoTime.getAsLong() + timeout.toNanos();
    }

    /// For work that belongs to no request.
    static LedgerCalls inBackground(Gateway gateway) {
        return new LedgerCalls(gateway, System::nanoTime, Thread::startVirtualThread, Await.COMMIT, PATIENCE);
    }

    /// Waits until the deadline at most for work that goes on in the background.
    <T> CompletableFuture<T> awaiting(Function<LedgerCalls, CompletableFuture<T>> work) {
        return work.apply(inBackground(gateway))
                .thenApply(Optional::of)
                .completeOnTimeout(Optional.empty(), timeLeft().toNanos(), TimeUnit.NANOSECONDS)
                .thenApplyAsync(
                        done -> done.orElseThrow(() -> new UnavailableException("the register of agents is busy")),
                        executor);
    }

    Notes notes() {
        return new Notes(this);
    }

    int bank() {
        return gateway.bank();
    }

    Roster founders() {
        return gateway.genesis().roster();
    }

    /// Whether a release that claimed no agents may have run this ledger.
    boolean predatesClaims() {
        return gateway.genesis().admitsEarlierReleases();
    }

    boolean isFounder(Bank bank) {
        return founders().hasBank(bank.index());
    }

    List<Bank> othersIn(Roster roster) {
        return roster.banks().stream().filter(other -> other.index() != bank()).toList();
    }

    /// False too while this gateway has yet to learn its bank's name.
    boolean isCalled(String name) {
        Bank named = gateway.roster().bankNamed(name);
        return named != null && named.index() == bank();
    }

    boolean sharesBicOf(Agent agent) {
        return agent.restsOnSharedBic(founders(), gateway.roster());
    }

    boolean knowsOf(String bank) {
        return gateway.roster().bankNamed(bank) != null;
    }

    /// As far as this gateway knows. Such a bank can still read.
    boolean isSuspended() {
        Roster known = gateway.roster();
        return known.hasBank(bank()) && known.bank(bank()).suspended();
    }

    /// It is no older than this call.
    CompletableFuture<Roster> confirmedRoster() {
        return gateway.confirmRoster(timeLeft()).thenApplyAsync(roster -> roster, executor);
    }

    /// Submits operations in this order, and fails unless each gets a certified outcome, or another has its id.
    CompletableFuture<List<Answer>> certified(List<? extends Operation> operations) {
        var all = new ArrayList<Answer>(operations.size());
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (int first = 0; first < operations.size(); first += IDS_AT_ONCE) {
            var some = operations.subList(first, Math.min(first + IDS_AT_ONCE, operations.size()));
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
        throw new UnavailableException("the register of agents could not be written");
    }

    /// The used ones, though a spare may miss the latest. A single id that this gateway knows needs no node.
    CompletableFuture<Set<UUID>> knownAmong(List<UUID> ids) {
        if (ids.size() != 1 || isSuspended()) return usedAmong(ids, ANY_HEIGHT);
        return gateway.known(ids.getFirst(), timeLeft())
                .thenComposeAsync(
                        known -> known.isPresent() ? completedFuture(Set.copyOf(ids)) : usedAmong(ids, ANY_HEIGHT),
                        executor);
    }

    /// Those whose outcome a spare's own index has. None at a writer, where a replay costs no round trip.
    CompletableFuture<Set<UUID>> certifiedAtSpare(List<UUID> ids) {
        GatewayState state = gateway.status().state();
        if (state != GatewayState.SPARE && state != GatewayState.SUPERSEDED) return completedFuture(Set.of());
        return indexedAmong(ids, Status::isCertified);
    }

    /// As far as this gateway's own index knows.
    CompletableFuture<Set<UUID>> cancelledAmong(List<UUID> ids) {
        return indexedAmong(ids, status -> status == Status.CANCELLED);
    }

    private CompletableFuture<Set<UUID>> indexedAmong(List<UUID> ids, Predicate<Status> isWanted) {
        Set<UUID> found = ConcurrentHashMap.newKeySet();
        return CompletableFuture.allOf(ids.stream()
                        .map(id -> gateway.known(id, timeLeft()).thenAccept(known -> {
                            if (known.isPresent() && isWanted.test(known.get().status())) found.add(id);
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .handleAsync((_, _) -> found, executor);
    }

    Duration timeLeft() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - nanoTime.getAsLong()));
    }

    CompletableFuture<Set<UUID>> usedAmong(List<UUID> ids, long minHeight) {
        CompletableFuture<Set<UUID>> all = completedFuture(new HashSet<>());
        for (int first = 0; first < ids.size(); first += IDS_AT_ONCE) {
            List<UUID> some = ids.subList(first, Math.min(first + IDS_AT_ONCE, ids.size()));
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

    /// A suspended bank may have no writer to ask, and cannot get one.
    private CompletableFuture<BitSet> usedPositions(List<UUID> ids, long minHeight) {
        Gateway reader = gateway.withOwnFloor();
        return isSuspended()
                ? reader.certifiedAmong(ids, minHeight, timeLeft())
                : reader.usedAmong(ids, minHeight, timeLeft());
    }

    CompletableFuture<Boolean> hasOpened(Mark mark) {
        return gateway.balance(mark.accountAt(bank()), NEWEST, timeLeft())
                .thenApplyAsync(proof -> proof.state().isPresent(), executor);
    }

    CompletableFuture<Lookup> lookup(UUID id) {
        return gateway.withOwnFloor().lookup(id, ANY_HEIGHT, timeLeft());
    }

    CompletableFuture<Operation> operationOf(Answer certified) {
        return gateway.receiptAt(certified.height(), certified.index(), timeLeft())
                .thenApplyAsync(Receipt::operation, executor);
    }

    /// Only such a ledger begins on version 1 of the rules.
    boolean mayHaveRunFirstRelease() {
        return gateway.genesis().rulesVersion() == 1;
    }

    CompletableFuture<Boolean> isOfFirstRelease(long height) {
        if (!mayHaveRunFirstRelease()) return completedFuture(false);
        return versions.computeIfAbsent(height, _ -> gateway.blockVersion(height, timeLeft()))
                .thenApply(version -> version == 1);
    }
}
