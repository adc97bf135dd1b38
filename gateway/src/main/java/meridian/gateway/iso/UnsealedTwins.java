package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import meridian.client.Answer;
import meridian.protocol.operation.Operation;

/// Release 1.0.0 could pay later [Twins] and leave the first id unused, so that no seal says whose the ids are. Before
/// such an id is taken, the ids behind it are looked at. Unless the request has what they paid, in the same places, it
/// may have moved a paid transaction, and its first id is rejected.
final class UnsealedTwins {
    /// The ids are hashes, so each place must be tried by itself: see `journal/bug-unsealed-twins.md`.
    private static final int PLACES_BEHIND_THE_LAST = 16;

    private static final int MOST_PLACES_OF_A_REQUEST = 1 << 16;
    private static final int FETCHED_AT_ONCE = 256;

    private final LedgerCalls ledger;
    private final List<Instruction> instructions;
    private final Map<UUID, Instruction> byId = new HashMap<>();
    private final Map<UUID, Set<UUID>> unplacedByFirst = new HashMap<>();
    private int placesLeft = MOST_PLACES_OF_A_REQUEST;

    UnsealedTwins(LedgerCalls ledger, List<Instruction> instructions) {
        this.ledger = ledger;
        this.instructions = instructions;
    }

    /// @param takesId whether an instruction will use its id up
    CompletableFuture<List<Instruction>> guarded(Predicate<Instruction> takesId) {
        if (!ledger.mayHaveRunFirstRelease()) return completedFuture(instructions);
        for (Instruction each : instructions) {
            byId.putIfAbsent(each.id(), each);
            if (each.firstTwin() != null)
                unplacedByFirst
                        .computeIfAbsent(each.firstTwin(), _ -> new HashSet<>())
                        .add(each.id());
        }
        var idsByPosition = new TreeMap<Integer, List<UUID>>();
        for (int i = 0; i < instructions.size(); i++) {
            Instruction next = instructions.get(i);
            if (!next.identifiers().isEmpty() && takesId.test(next)) idsByPosition.put(i, idsFrom(next));
        }
        List<UUID> all = idsByPosition.values().stream().flatMap(List::stream).toList();
        // One for which the request had no room is left to the search for [MovedTwins].
        Predicate<UUID> isJudged = Instruction.leaveOutTwins(instructions) ? byId::containsKey : _ -> true;
        return ledger.usedAmong(all, LedgerCalls.ANY_HEIGHT).thenCompose(used -> {
            var guarded = new ArrayList<>(instructions);
            CompletableFuture<Void> done = CompletableFuture.allOf();
            for (var each : idsByPosition.entrySet()) {
                List<UUID> later = each.getValue().stream()
                        .filter(used::contains)
                        .filter(isJudged)
                        .toList();
                if (later.isEmpty() || used.contains(each.getValue().getFirst())) continue;
                int first = each.getKey();
                done = done.thenCompose(_ -> isAnyMoved(later)).thenAccept(isMoved -> {
                    if (isMoved) guarded.set(first, guarded.get(first).with(Obstacle.ID_REUSED));
                });
            }
            return done.thenApply(_ -> guarded);
        });
    }

    /// Of every place up to the request's last twin, and a few behind it.
    private List<UUID> idsFrom(Instruction first) {
        Set<UUID> unplaced = unplacedByFirst.getOrDefault(first.id(), new HashSet<>());
        var ids = new ArrayList<UUID>();
        do {
            ids.add(Ids.derived(first.identifiers(), ids.size() + 1));
            unplaced.remove(ids.getLast());
        } while (!unplaced.isEmpty() && placesLeft-- > 0);
        for (int i = 0; i < PLACES_BEHIND_THE_LAST; i++) ids.add(Ids.derived(first.identifiers(), ids.size() + 1));
        return ids;
    }

    private CompletableFuture<Boolean> isAnyMoved(List<UUID> used) {
        if (used.isEmpty()) return completedFuture(false);
        int end = Math.min(FETCHED_AT_ONCE, used.size());
        List<CompletableFuture<Boolean>> some =
                used.subList(0, end).stream().map(this::isMoved).toList();
        return CompletableFuture.allOf(some.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> some.stream().anyMatch(CompletableFuture::resultNow)
                        ? completedFuture(true)
                        : isAnyMoved(used.subList(end, used.size())));
    }

    private CompletableFuture<Boolean> isMoved(UUID later) {
        return ledger.lookup(later).thenCompose(found -> {
            Answer owner = found.answer();
            if (owner == null || !owner.isApplied()) return completedFuture(false);
            Instruction inPlace = byId.get(later);
            return ledger.operationOf(owner)
                    .thenApply(stored -> stored instanceof Operation.Transfer paid
                            && paid.reference().isEmpty()
                            && (inPlace == null || !Likeness.couldBe(inPlace, paid)));
        });
    }
}
