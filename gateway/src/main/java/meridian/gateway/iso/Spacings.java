package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.Answers;
import meridian.client.Status;
import meridian.client.UnavailableException;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;

/// Lets only one spacing of a transaction's identifiers be paid.
///
/// Surplus spaces are no [Content], but they have always gone into a derived id. So all spacings compete for the id of
/// the tidy one. That pays under it, and any other must first take it with a cancel that points to its own id.
final class Spacings {
    static final Settlement TAKEN = Settlement.uncertified(Status.INVALID, Obstacle.SPACED_OTHERWISE.label());

    /// Like the tags of a [Seal].
    private static final String POINTER = "0b";

    private static final Pattern RUN = Pattern.compile(" {2,}");

    private final List<Instruction> instructions;
    private final Map<UUID, SequencedSet<UUID>> idsByTidyId = new LinkedHashMap<>();
    private final Set<UUID> heldBack = new HashSet<>();

    /// @param takesId whether an instruction will use its id up
    Spacings(List<Instruction> instructions, Predicate<Instruction> takesId) {
        this.instructions = instructions;
        if (instructions.stream().map(Instruction::identifiers).allMatch(text -> text.equals(tidied(text)))) return;
        // The transactions of one message all differ in content, so what has another's is a copy.
        var idsByContent = new HashMap<Hash, UUID>();
        for (Instruction each : instructions) {
            if (each.identifiers().isEmpty() || !takesId.test(each)) continue;
            if (idsByContent.computeIfAbsent(each.content(), _ -> each.id()).equals(each.id())) {
                idsByTidyId
                        .computeIfAbsent(Ids.derived(tidied(each.identifiers()), 1), _ -> new LinkedHashSet<>())
                        .add(each.id());
            } else {
                heldBack.add(each.id());
            }
        }
    }

    static boolean isPointer(Reference ofCancel) {
        return ofCancel.hex().startsWith(POINTER);
    }

    /// What is held back is still looked up, so it gets any status that it has.
    CompletableFuture<List<Instruction>> guarded(
            LedgerCalls ledger, Function<List<Operation.Cancel>, CompletableFuture<Answers>> submit) {
        idsByTidyId.entrySet().removeIf(each -> each.getValue().contains(each.getKey()));
        if (idsByTidyId.isEmpty()) return completedFuture(withObstacles());
        List<UUID> firsts =
                idsByTidyId.values().stream().map(SequencedSet::getFirst).toList();
        return ledger.knownAmong(firsts).thenCompose(settled -> {
            idsByTidyId.values().removeIf(ids -> settled.contains(ids.getFirst()));
            if (idsByTidyId.isEmpty()) return completedFuture(withObstacles());
            var pointers = new ArrayList<Operation.Cancel>();
            idsByTidyId.forEach((tidy, ids) ->
                    pointers.add(new Operation.Cancel(tidy, new Reference(POINTER + Ids.compact(ids.getFirst())))));
            return submit.apply(pointers).thenApply(this::withoutLosers);
        });
    }

    private List<Instruction> withoutLosers(Answers toPointers) {
        int position = 0;
        for (Set<UUID> ids : idsByTidyId.values()) {
            Status status = toPointers.get(position++).status();
            if (status == Status.CONFLICT) heldBack.addAll(ids);
            else if (!status.isCertified()) throw new UnavailableException("the id of a tidy spacing was not taken");
        }
        return withObstacles();
    }

    private List<Instruction> withObstacles() {
        return instructions.stream()
                .map(each -> heldBack.contains(each.id()) ? each.with(Obstacle.SPACED_OTHERWISE) : each)
                .toList();
    }

    /// They are in form NFKC already, and have no control characters.
    private static String tidied(String identifiers) {
        if (identifiers.isEmpty()) return identifiers;
        return Stream.of(RUN.matcher(identifiers).replaceAll(" ").split("\n", -1))
                .map(String::strip)
                .collect(joining("\n"));
    }
}
