package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;

/// What a bank's register of agents remembers, in the bank's own ids, so that all its gateways agree.
///
/// That an id is used proves nothing, since anyone can work it out and have it paid or cancelled. A note is a cancel
/// with a reference that no call can ask for. Where something else holds its id, it takes the next of a derived series.
record Notes(LedgerCalls ledger) {
    private static final Reference OF_THE_REGISTER = new Reference("6d61726b");

    /// The note that a bank's operator has given this waiver. No other note has such an id.
    static UUID ofWaiver(UUID waiver) {
        return derived("waived", waiver);
    }

    CompletableFuture<Void> make(List<UUID> notes) {
        if (notes.isEmpty()) return CompletableFuture.allOf();
        return ledger.certified(notes.stream().map(Notes::noting).toList())
                .thenCompose(answers -> make(nextOf(inConflict(notes, answers::get))));
    }

    /// Those that have been made.
    CompletableFuture<Set<UUID>> among(List<UUID> notes, long minHeight) {
        return among(notes, ids -> ledger.usedAmong(ids, minHeight));
    }

    /// The same by [LedgerCalls#knownAmong].
    CompletableFuture<Set<UUID>> knownAmong(List<UUID> notes) {
        return among(notes, ledger::knownAmong);
    }

    private CompletableFuture<Set<UUID>> among(
            List<UUID> notes, Function<List<UUID>, CompletableFuture<Set<UUID>>> usedAmong) {
        if (notes.isEmpty()) return completedFuture(Set.of());
        return usedAmong
                .apply(notes)
                .thenCompose(used -> heldByOthers(
                                notes.stream().distinct().filter(used::contains).toList())
                        .thenCompose(held -> among(nextOf(held), usedAmong)
                                .thenApply(later -> used.stream()
                                        .filter(id -> !held.contains(id) || later.contains(next(id)))
                                        .collect(toSet()))));
    }

    /// The gateway's index answers for these used ids. A plain cancel goes ahead of each, so that asking makes no note
    /// if an id was only open, and has become free again.
    private CompletableFuture<Set<UUID>> heldByOthers(List<UUID> ids) {
        return ledger.certified(ids.stream()
                        .flatMap(id -> Stream.of(new Operation.Cancel(id), noting(id)))
                        .toList())
                .thenApply(answers -> inConflict(ids, i -> answers.get(2 * i + 1)));
    }

    private static Operation noting(UUID id) {
        return new Operation.Cancel(id, OF_THE_REGISTER);
    }

    private static Set<UUID> inConflict(List<UUID> ids, IntFunction<Answer> answers) {
        return IntStream.range(0, ids.size())
                .filter(i -> answers.apply(i).status() == Status.CONFLICT)
                .mapToObj(ids::get)
                .collect(toSet());
    }

    private static List<UUID> nextOf(Collection<UUID> ids) {
        return ids.stream().map(Notes::next).toList();
    }

    private static UUID next(UUID id) {
        return derived("next", id);
    }

    private static UUID derived(String meaning, UUID from) {
        return new Mark(meaning, Agent.withBic("")).id(from.toString());
    }
}
