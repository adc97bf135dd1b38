package meridian.gateway.payee;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.letter.SpareRoom;
import meridian.gateway.letter.Ticket;
import meridian.protocol.flow.Budget;

/// Finds the cases that a verdict may mean, among the open ones and the last that have ended.
final class CaseNames {
    private static final int ENDED_KEPT = 4096;

    private final Map<String, SequencedSet<Case>> byName = new HashMap<>();
    private final ArrayDeque<Case> ended = new ArrayDeque<>();

    private final SpareRoom room;

    CaseNames(Budget.Share heap) {
        room = new SpareRoom(heap);
    }

    void add(Case opened) {
        for (String name : namesOf(opened))
            byName.computeIfAbsent(name, _ -> LinkedHashSet.newLinkedHashSet(1)).add(opened);
    }

    void ended(Case over) {
        if (!over.isKnownToSystem()) {
            forget(over);
            return;
        }
        while (ended.size() >= ENDED_KEPT || room.isFull()) {
            room.charge(-ended.getFirst().restWeight);
            forget(ended.remove());
        }
        ended.add(over);
        room.charge(over.restWeight);
    }

    /// Those that have the most telling of its names.
    Collection<Case> namedBy(SystemVerdict verdict) {
        return names(refIn(verdict), verdict.references(), verdict.messageId()).stream()
                .findFirst()
                .<Collection<Case>>map(byName::get)
                .orElse(List.of());
    }

    /// Empty unless it gives one of the gateway's.
    static String refIn(SystemVerdict verdict) {
        return Ticket.Ref.mayBe(verdict.ref()) ? verdict.ref() : "";
    }

    /// The system may have had it from another gateway, but a `TxId` alone could as well be a stranger's.
    static boolean mayMeanOneNotHandedOut(SystemVerdict verdict) {
        return !refIn(verdict).isEmpty()
                || !verdict.references().uetr().isEmpty()
                || !SystemVerdict.nameIn(verdict.messageId()).isEmpty();
    }

    void forget(Case old) {
        for (String name : namesOf(old))
            byName.computeIfPresent(name, (_, cases) -> cases.remove(old) && cases.isEmpty() ? null : cases);
    }

    private static List<String> namesOf(Case each) {
        return names(each.ticket.ref().toString(), each.references(), each.messageId);
    }

    /// The most telling comes first.
    private static List<String> names(String ref, References references, String messageId) {
        return Stream.of(
                        ref,
                        references.uetr().toLowerCase(Locale.ROOT),
                        references.transaction(),
                        references.instruction(),
                        references.endToEnd(),
                        messageId)
                .map(SystemVerdict::nameIn)
                .filter(name -> !name.isEmpty())
                .toList();
    }
}
