package meridian.gateway.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.SystemVerdict;

/// Finds the cases that a verdict may mean, among the open ones and the last that have ended.
final class CaseNames {
    private static final int ENDED_KEPT = 4096;

    private final Map<String, SequencedSet<Case>> byName = new HashMap<>();
    private final ArrayDeque<Case> ended = new ArrayDeque<>();

    void add(Case opened) {
        for (String name : namesOf(opened))
            byName.computeIfAbsent(name, _ -> LinkedHashSet.newLinkedHashSet(1)).add(opened);
    }

    void ended(Case over) {
        if (over.isKnownToSystem()) ended.add(over);
        else forget(over);
        if (ended.size() > ENDED_KEPT) forget(ended.remove());
    }

    /// It means exactly one, or none can be told. Those that this gateway has handed out come first, and of them the
    /// open ones.
    List<Case> meantBy(SystemVerdict verdict) {
        References given = verdict.references();
        String name = Stream.of(
                        refIn(verdict),
                        given.uetr(),
                        given.transaction(),
                        given.instruction(),
                        given.endToEnd(),
                        verdict.messageId())
                .filter(each -> !each.isEmpty())
                .findFirst()
                .orElse("");
        var best = new ArrayList<Case>(1);
        for (Case each : byName.getOrDefault(name, Collections.emptySortedSet())) {
            if (!fits(each, verdict) || (!best.isEmpty() && rank(each) > rank(best.getFirst()))) continue;
            if (!best.isEmpty() && rank(each) < rank(best.getFirst())) best.clear();
            best.add(each);
        }
        return best;
    }

    /// Empty unless it gives one of the gateway's.
    static String refIn(SystemVerdict verdict) {
        return verdict.ref().startsWith(Ticket.Ref.PREFIX) ? verdict.ref() : "";
    }

    /// The system may have had it from another gateway, but a `TxId` alone could as well be a stranger's.
    static boolean mayMeanOneNotHandedOut(SystemVerdict verdict) {
        return !refIn(verdict).isEmpty()
                || !verdict.references().uetr().isEmpty()
                || !verdict.messageId().isEmpty();
    }

    private static int rank(Case each) {
        return (each.isKnownToSystem() ? 0 : 2) + (each.fate == null && !each.isOverdue ? 0 : 1);
    }

    private static boolean fits(Case each, SystemVerdict verdict) {
        if (!refIn(verdict).isEmpty())
            return verdict.ref().equals(each.ticket.ref().toString());
        References given = verdict.references();
        References own = each.references();
        boolean hasUetr = !given.uetr().isEmpty();
        if (hasUetr && !given.uetr().equalsIgnoreCase(own.uetr())) return false;
        if (hasUetr && each.wasHandedOut) return true;
        if (!each.wasHandedOut && !mayMeanOneNotHandedOut(verdict)) return false;
        return agrees(verdict.messageId(), each.messageId)
                && agrees(given.transaction(), own.transaction())
                && agrees(given.instruction(), own.instruction())
                && agrees(given.endToEnd(), own.endToEnd());
    }

    private static boolean agrees(String given, String own) {
        return given.isEmpty() || given.equals(own);
    }

    void forget(Case old) {
        for (String name : namesOf(old))
            byName.computeIfPresent(name, (_, cases) -> cases.remove(old) && cases.isEmpty() ? null : cases);
    }

    private static List<String> namesOf(Case each) {
        References own = each.references();
        return Stream.of(
                        each.ticket.ref().toString(),
                        own.uetr().toLowerCase(Locale.ROOT),
                        own.transaction(),
                        own.instruction(),
                        own.endToEnd(),
                        each.messageId)
                .filter(name -> !name.isEmpty())
                .toList();
    }
}
