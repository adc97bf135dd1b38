package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// Keeps the returns of one payment within its amount, with no state but the ledger's. A return first *claims* its
/// amount, by a cancel under the first unused one of a row of ids. It is paid only if it fits beside every earlier
/// claim that has been paid or still can be, and is the *twin* of none of them. Twins have no `RtrId`, and the same
/// amount and date. `model/messages.py` checks that.
public final class Claims {
    private static final int MOST = 100;
    private static final byte TAG = 0x0E;
    private static final int BYTES = 1 + 3 * Long.BYTES + Integer.BYTES;
    /// A claim that has been first for this long is taken to have lost its gateway, and its id is cancelled.
    private static final long ABANDONED_MS = 7_000;
    /// No gap between two blocks counts for more, since nobody could resend during an outage.
    private static final long LONGEST_STEP_MS = 2_000;

    /// @param mark see [Return#mark]
    private record Claim(UUID id, long amount, int mark) {}

    private final LedgerCalls ledger;
    private final Return.Credit original;
    private final UUID id;
    private final long amount;
    private final int mark;
    private final Set<Integer> marksOfTwins;
    private final Supplier<CompletableFuture<?>> pause;
    /// The earlier claims whose ids were unused at the last look.
    private final List<Claim> unsettled = new ArrayList<>();

    private final Set<UUID> counted = new HashSet<>();
    private long left;
    private boolean hasPaidTwin;
    private @Nullable UUID awaited;
    private long waitedMs;
    private long lookedMs;
    private long lookedHeight;

    public Claims(
            LedgerCalls ledger,
            Return.Credit original,
            Return sent,
            long amount,
            Supplier<CompletableFuture<?>> pause) {
        this.ledger = ledger;
        this.original = original;
        id = sent.id();
        mark = sent.mark();
        marksOfTwins = sent.marksOfTwins();
        this.amount = amount;
        this.pause = pause;
        left = original.amount();
    }

    /// Completes with nothing once the return may be paid, which then holds for ever.
    public CompletableFuture<Optional<Obstacle>> make() {
        return unlessStopped(() -> walk(1));
    }

    private CompletableFuture<Optional<Obstacle>> walk(int place) {
        if (place > MOST) return completedFuture(Optional.of(Obstacle.TOO_MANY_RETURNS));
        UUID at = Ids.ofClaim(original.from().bank(), original.id(), place);
        return ledger.offLoop(ledger.stored(at)).thenCompose(found -> {
            if (found.isEmpty())
                return look().thenCompose(_ -> unlessStopped(() -> claim(at).thenCompose(_ -> walk(place))));
            Claim claim = claimIn(found.get());
            if (claim != null && claim.id.equals(id) && claim.amount == amount && claim.mark == mark)
                return awaitTurn();
            // An id pays once, so a copy with another amount cannot be paid beside this one.
            if (claim != null && !claim.id.equals(id)) unsettled.add(claim);
            return walk(place + 1);
        });
    }

    /// Only reading the place again tells who has got it.
    private CompletableFuture<?> claim(UUID at) {
        if (ledger.isSuspended())
            throw new LedgerCalls.StillOpen(Answer.uncertified(Status.PENDING, Reasons.BANK_SUSPENDED));
        var bytes = ByteBuffer.allocate(BYTES).put(TAG);
        bytes.putLong(id.getMostSignificantBits())
                .putLong(id.getLeastSignificantBits())
                .putLong(amount)
                .putInt(mark);
        return ledger.certified(List.of(new Operation.Cancel(at, Reference.of(bytes.array()))))
                .thenRun(ledger::requireTimeLeft);
    }

    private static @Nullable Claim claimIn(Stored stored) {
        if (!(stored.operation() instanceof Operation.Cancel cancel)) return null;
        var bytes = ByteBuffer.wrap(cancel.reference().bytes());
        if (bytes.remaining() != BYTES || bytes.get() != TAG) return null;
        return new Claim(new UUID(bytes.getLong(), bytes.getLong()), bytes.getLong(), bytes.getInt());
    }

    private CompletableFuture<Optional<Obstacle>> awaitTurn() {
        return look().thenCompose(_ -> unlessStopped(() -> {
            List<Claim> ahead =
                    fitsBesideAll() ? unsettled.stream().filter(this::isTwin).toList() : unsettled;
            if (ahead.isEmpty()) return completedFuture(Optional.empty());
            ledger.requireTimeLeft();
            countWaitFor(ahead.getFirst().id);
            List<Operation> cancel = ahead.stream()
                    .limit(waitedMs > ABANDONED_MS ? 1 : 0)
                    .<Operation>map(claim -> new Operation.Cancel(claim.id))
                    .toList();
            return ledger.certified(cancel).thenCompose(_ -> pause.get()).thenCompose(_ -> awaitTurn());
        }));
    }

    /// Each has its own time, since it may itself have been waiting until now. It counts while blocks come, and by the
    /// monotonic clock, since ledger time may stand still.
    private void countWaitFor(UUID first) {
        long height = ledger.height();
        if (first.equals(awaited) && height == lookedHeight) return;
        long nowMs = ledger.runningMs();
        waitedMs = first.equals(awaited) ? waitedMs + Math.min(nowMs - lookedMs, LONGEST_STEP_MS) : 0;
        awaited = first;
        lookedMs = nowMs;
        lookedHeight = height;
    }

    private boolean isTwin(Claim claim) {
        return marksOfTwins.contains(claim.mark) && claim.amount == amount;
    }

    private boolean fitsBesideAll() {
        long free = left - amount;
        for (Claim claim : unsettled) {
            if (claim.amount > free) return false;
            free -= Math.max(0, claim.amount);
        }
        return true;
    }

    private CompletableFuture<Void> look() {
        List<CompletableFuture<Optional<Stored>>> looks =
                unsettled.stream().map(Claim::id).distinct().map(ledger::stored).toList();
        return ledger.offLoop(CompletableFuture.allOf(looks.toArray(CompletableFuture<?>[]::new)))
                .thenRun(() -> looks.forEach(each -> each.join().ifPresent(this::settled)));
    }

    private void settled(Stored used) {
        if (used.outcome().isApplied() && used.operation() instanceof Operation.Transfer paid) {
            if (counted.add(used.id())) left = Math.max(0, left - paid.amount());
            hasPaidTwin |= paid.amount() == amount
                    && unsettled.stream().anyMatch(claim -> claim.id.equals(used.id()) && isTwin(claim));
        }
        unsettled.removeIf(claim -> claim.id.equals(used.id()));
    }

    private CompletableFuture<Optional<Obstacle>> unlessStopped(Supplier<CompletableFuture<Optional<Obstacle>>> next) {
        if (hasPaidTwin) return completedFuture(Optional.of(Obstacle.SAME_AS_EARLIER_RETURN));
        return amount > left ? completedFuture(Optional.of(Obstacle.ABOVE_ORIGINAL)) : next.get();
    }
}
