package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import meridian.client.Answer;
import meridian.protocol.operation.Operation;

/// Release 1.0.0 could pay later [Twins] and leave the first id unused, so that no seal says whose the ids are. Before
/// such an id is taken, the ids behind it are looked at. Unless the request has what they paid, in the same places, it
/// may have moved a paid transaction, and its first id is rejected.
record UnsealedTwins(LedgerCalls ledger, List<Instruction> instructions) {
    /// The ids are hashes, so each place must be tried by itself: see `journal/bug-unsealed-twins.md`.
    static final int LAST_PLACE = 17;

    /// @param takesId whether an instruction will use its id up
    CompletableFuture<List<Instruction>> guarded(Predicate<Instruction> takesId) {
        if (!ledger.mayHaveRunFirstRelease()) return completedFuture(instructions);
        var idsByPosition = new TreeMap<Integer, List<UUID>>();
        for (int i = 0; i < instructions.size(); i++) {
            Instruction next = instructions.get(i);
            if (!next.identifiers().isEmpty() && takesId.test(next)) idsByPosition.put(i, idsFrom(next));
        }
        List<UUID> all = idsByPosition.values().stream().flatMap(List::stream).toList();
        return ledger.usedAmong(all, LedgerCalls.ANY_HEIGHT).thenCompose(used -> {
            CompletableFuture<List<Instruction>> guarded = completedFuture(new ArrayList<>(instructions));
            for (var each : idsByPosition.entrySet()) {
                if (used.contains(each.getValue().getFirst())) continue;
                for (UUID later : each.getValue()) {
                    if (used.contains(later))
                        guarded = guarded.thenCompose(sofar -> guard(sofar, each.getKey(), later));
                }
            }
            return guarded;
        });
    }

    private static List<UUID> idsFrom(Instruction first) {
        return IntStream.rangeClosed(1, LAST_PLACE)
                .mapToObj(place -> Ids.derived(first.identifiers(), place))
                .toList();
    }

    private CompletableFuture<List<Instruction>> guard(List<Instruction> sofar, int first, UUID later) {
        return ledger.lookup(later).thenCompose(found -> {
            Answer owner = found.answer();
            if (owner == null || !owner.isApplied()) return completedFuture(sofar);
            return ledger.operationOf(owner).thenApply(stored -> {
                if (stored instanceof Operation.Transfer paid
                        && paid.reference().isEmpty()
                        && !isInPlace(paid)) {
                    sofar.set(first, sofar.get(first).with(Obstacle.ID_REUSED));
                }
                return sofar;
            });
        });
    }

    private boolean isInPlace(Operation.Transfer paid) {
        return instructions.stream().anyMatch(sent -> sent.id().equals(paid.id()) && Likeness.couldBe(sent, paid));
    }
}
