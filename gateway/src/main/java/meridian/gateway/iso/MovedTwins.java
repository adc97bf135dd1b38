package meridian.gateway.iso;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import meridian.client.Answer;
import meridian.client.core.Gateway;
import meridian.gateway.iso.UnsealedFile.Paid;

/// Rejects the transactions of a request that release 1.0.0 may have paid at another place among their [Twins], however
/// far away. Only one that resembles some of the bank's [UnsealedTransfers] needs a search.
final class MovedTwins {
    private static final int ASKED_AT_ONCE = 256;

    /// @param cleared how many of the instructions may be settled. The next is still being searched for
    record Guarded(List<Instruction> instructions, int cleared) {}

    private final UnsealedTransfers unsealed;
    private final List<Instruction> instructions;
    private final Predicate<Instruction> takesId;
    private final Map<UUID, Instruction> byId = new HashMap<>();
    private final Map<UUID, String> identifiersByFirst = new HashMap<>();

    /// @param takesId whether an instruction will use its id up
    MovedTwins(UnsealedTransfers unsealed, List<Instruction> instructions, Predicate<Instruction> takesId) {
        this.unsealed = unsealed;
        this.instructions = new ArrayList<>(instructions);
        this.takesId = takesId;
    }

    /// Searches for half of the time, so that what is cleared by then can be settled, and a resend goes on from there.
    CompletableFuture<Guarded> guarded(Gateway gateway, Supplier<Duration> timeLeft, Executor executor) {
        Set<UUID> doubted = instructions.stream()
                .filter(unsealed::mayInclude)
                .map(MovedTwins::firstOf)
                .collect(toSet());
        if (doubted.isEmpty()) return completedFuture(new Guarded(instructions, instructions.size()));
        List<UUID> ids = instructions.stream()
                .filter(each -> doubted.contains(firstOf(each)))
                .map(Instruction::id)
                .toList();
        Duration reserve = timeLeft.get().dividedBy(2);
        return CompletableFuture.supplyAsync(
                        () -> guarded(
                                usedUpAmong(ids, gateway, timeLeft),
                                () -> timeLeft.get().minus(reserve)),
                        Thread::startVirtualThread)
                .thenApplyAsync(guarded -> guarded, executor);
    }

    /// Blocks. An id whose operation is only on its way does not count, since that can still be lost.
    private static Set<UUID> usedUpAmong(List<UUID> ids, Gateway gateway, Supplier<Duration> timeLeft) {
        var usedUp = new HashSet<UUID>();
        ids.stream().gather(Gatherers.windowFixed(ASKED_AT_ONCE)).forEach(some -> {
            var answers =
                    some.stream().map(id -> gateway.known(id, timeLeft.get())).toList();
            for (int i = 0; i < some.size(); i++) {
                Answer known = answers.get(i).join().orElse(null);
                if (known != null && known.status().isCertified()) usedUp.add(some.get(i));
            }
        });
        return usedUp;
    }

    /// Blocks. An id that is used up pays nothing more, so it needs no search.
    Guarded guarded(Set<UUID> usedUp, Supplier<Duration> timeLeft) {
        var unusedByFirst = new LinkedHashMap<UUID, List<Integer>>();
        for (int i = 0; i < instructions.size(); i++) {
            Instruction next = instructions.get(i);
            byId.putIfAbsent(next.id(), next);
            if (!next.identifiers().isEmpty())
                identifiersByFirst.put(Ids.derived(next.identifiers(), 1), next.identifiers());
            if (takesId.test(next) && !usedUp.contains(next.id()))
                unusedByFirst
                        .computeIfAbsent(firstOf(next), _ -> new ArrayList<>())
                        .add(i);
        }
        for (var twins : unusedByFirst.entrySet()) {
            if (!clear(twins.getKey(), twins.getValue(), timeLeft))
                return new Guarded(instructions, twins.getValue().getFirst());
        }
        return new Guarded(instructions, instructions.size());
    }

    /// False if time ran out, or the request shows too few of the twins to tell.
    private boolean clear(UUID first, List<Integer> positions, Supplier<Duration> timeLeft) {
        if (!isAny(positions, unsealed::mayInclude)) return true;
        if (!unsealed.areKnownWithin(timeLeft.get())) return false;
        // Until they were known, every transaction was in doubt.
        if (!isAny(positions, unsealed::mayInclude)) return true;
        String identifiers = identifiersByFirst.get(first);
        if (identifiers == null) {
            stop(positions, unsealed::mayInclude, Obstacle.IDENTIFIERS_MISSING);
            return true;
        }
        List<Paid> found = unsealed.under(identifiers, timeLeft.get());
        if (found == null) return false;
        Predicate<Instruction> hasMoved = repeatsOneOutOfPlace(found);
        if (!isAny(positions, hasMoved)) return true;
        if (Instruction.leaveOutTwins(instructions)) return false;
        stop(positions, hasMoved.or(each -> each.id().equals(first)), Obstacle.ID_REUSED);
        return true;
    }

    private Predicate<Instruction> repeatsOneOutOfPlace(List<Paid> found) {
        if (found.size() == UnsealedTransfers.MOST_FOUND) return unsealed::mayInclude;
        var keys = new HashSet<Long>();
        for (Paid paid : found) {
            if (!isInPlace(paid)) UnsealedFilter.keysOf(paid, keys::add);
        }
        return each -> each.obstacle() == null && keys.contains(UnsealedFilter.keyOf(each));
    }

    /// An instruction whose accounts are unknown may be another transaction, which has taken the place.
    private boolean isInPlace(Paid paid) {
        Instruction there = byId.get(paid.id());
        return there != null
                && there.amount() == paid.amount()
                && paid.from().equals(there.from())
                && paid.to().equals(there.to());
    }

    private boolean isAny(List<Integer> positions, Predicate<Instruction> which) {
        return positions.stream().map(instructions::get).anyMatch(which);
    }

    private void stop(List<Integer> positions, Predicate<Instruction> which, Obstacle obstacle) {
        for (int at : positions) {
            if (which.test(instructions.get(at)))
                instructions.set(at, instructions.get(at).with(obstacle));
        }
    }

    private static UUID firstOf(Instruction twin) {
        return requireNonNullElse(twin.firstTwin(), twin.id());
    }
}
