package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
/// That holds within a message too, where two spacings may be [Twins] that were paid in one.
final class Spacings {
    static final Settlement TAKEN = Settlement.uncertified(Status.INVALID, Obstacle.SPACED_OTHERWISE.label());

    /// Like the tags of a [Seal].
    private static final String POINTER = "0b";

    private static final Pattern RUN = Pattern.compile(" {2,}");

    private final List<Instruction> instructions;
    private final Predicate<Instruction> takesId;
    private final Set<UUID> heldBack = new HashSet<>();

    /// Of the instructions that have surplus spaces, by their own ids.
    private final Map<UUID, UUID> tidyIds = new LinkedHashMap<>();

    /// The ids of those that have none.
    private final Set<UUID> sentTidy = new HashSet<>();

    /// @param takesId whether an instruction will use its id up
    Spacings(List<Instruction> instructions, Predicate<Instruction> takesId) {
        this.instructions = instructions;
        this.takesId = takesId;
        if (instructions.stream().map(Instruction::identifiers).allMatch(text -> text.equals(tidied(text)))) return;
        // The transactions of one message all differ in content, so what has another's is a copy.
        var idsByContent = new HashMap<Hash, UUID>();
        for (Instruction each : instructions) {
            if (each.identifiers().isEmpty() || each.agent() != null) continue;
            UUID tidy = Ids.derived(tidied(each.identifiers()), 1);
            if (!idsByContent.computeIfAbsent(each.content(), _ -> each.id()).equals(each.id()))
                heldBack.add(each.id());
            else if (tidy.equals(each.id())) sentTidy.add(tidy);
            else tidyIds.put(each.id(), tidy);
        }
    }

    static boolean isPointer(Reference ofCancel) {
        return ofCancel.hex().startsWith(POINTER);
    }

    /// What is held back is still looked up, so it gets any status that it has.
    CompletableFuture<List<Instruction>> guarded(
            LedgerCalls ledger, Function<List<Operation.Cancel>, CompletableFuture<Answers>> submit) {
        if (tidyIds.isEmpty()) return completedFuture(withObstacles());
        List<UUID> untidy = List.copyOf(tidyIds.keySet());
        return ledger.knownAmong(untidy)
                .thenCompose(used -> ledger.cancelledAmong(List.copyOf(used)).thenCompose(cancelled -> {
                    // One that has to wait competes too, since a cancel of its id must stop every spacing.
                    var competing = new ArrayList<UUID>();
                    for (UUID id : untidy) {
                        if (!used.contains(id)) heldBack.add(id);
                        boolean isTransfer = used.contains(id) && !cancelled.contains(id);
                        if (!isTransfer && !sentTidy.contains(tidyIds.get(id))) competing.add(id);
                    }
                    if (competing.isEmpty()) return completedFuture(withObstacles());
                    return submit.apply(competing.stream().map(this::pointerTo).toList())
                            .thenApply(answers -> withoutLosers(competing, answers));
                }));
    }

    private Operation.Cancel pointerTo(UUID id) {
        return new Operation.Cancel(requireNonNull(tidyIds.get(id)), new Reference(POINTER + Ids.compact(id)));
    }

    private List<Instruction> withoutLosers(List<UUID> competing, Answers toPointers) {
        for (int i = 0; i < competing.size(); i++) {
            Status status = toPointers.get(i).status();
            if (status.isCertified()) heldBack.remove(competing.get(i));
            else if (status != Status.CONFLICT && heldBack.contains(competing.get(i)))
                throw new UnavailableException("the id of a tidy spacing was not taken");
        }
        return withObstacles();
    }

    private List<Instruction> withObstacles() {
        return instructions.stream()
                .map(each -> heldBack.contains(each.id()) && takesId.test(each)
                        ? each.with(Obstacle.SPACED_OTHERWISE)
                        : each)
                .toList();
    }

    /// They are in form NFKC already, and have no control characters.
    static String tidied(String identifiers) {
        if (identifiers.isEmpty()) return identifiers;
        return Stream.of(RUN.matcher(identifiers).replaceAll(" ").split("\n", -1))
                .map(String::strip)
                .collect(joining("\n"));
    }
}
