package meridian.gateway.payee;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.letter.SpareRoom;
import meridian.gateway.letter.Ticket;
import meridian.protocol.flow.Budget;
import org.jspecify.annotations.Nullable;
/// Finds the open offers and the last that have ended, by what the feed, a payer or a verdict gives. It belongs to
/// the hub.

final class Listings {
    private static final int ENDED_KEPT = 4096;

    private final Map<UUID, List<Listing>> openById = new HashMap<>();
    private final Map<String, Listing> openByRef = new LinkedHashMap<>();
    private final SequencedMap<String, Listing> endedByRef = new LinkedHashMap<>();
    private final SpareRoom room;

    /// Null until the first verdict that gives no `ref`, which most systems never send.
    private @Nullable Map<String, Set<Listing>> byName;

    /// By the name of their message, the open offers that may still wait for a verdict. Null until it is first asked.
    private @Nullable Map<String, Set<Listing>> unjudged;

    Listings(Budget.Share heap) {
        room = new SpareRoom(heap);
    }

    void open(Listing offer) {
        openById.computeIfAbsent(offer.terms.id(), _ -> new ArrayList<>(1)).add(offer);
        openByRef.put(offer.terms.ref(), offer);
        if (byName != null) name(offer, byName);
        if (unjudged != null) noteUnjudged(offer, unjudged);
    }

    /// One that has an outcome is kept for a while if the bank's system has had it, since a verdict can be late.
    void close(Listing offer) {
        openById.computeIfPresent(offer.terms.id(), (_, all) -> all.remove(offer) && all.isEmpty() ? null : all);
        openByRef.remove(offer.terms.ref());
        if (unjudged != null)
            unjudged.computeIfPresent(messageOf(offer), (_, all) -> all.remove(offer) && all.isEmpty() ? null : all);
        if (!(offer.stage instanceof OfferStage.Ended) || !offer.isKnownToSystem()) {
            unname(offer);
            return;
        }
        while (endedByRef.size() >= ENDED_KEPT || room.isFull())
            forget(endedByRef.pollFirstEntry().getValue());
        Listing earlier = endedByRef.putLast(offer.terms.ref(), offer);
        if (earlier != null) forget(earlier);
        room.charge(OfferRooms.weightOfTerms(offer.terms.textBytes()));
    }

    private void forget(Listing ended) {
        room.charge(-OfferRooms.weightOfTerms(ended.terms.textBytes()));
        unname(ended);
    }

    List<Listing> openUnder(UUID id) {
        return openById.getOrDefault(id, List.of());
    }

    @Nullable
    Listing openWith(String ref) {
        return openByRef.get(ref);
    }

    /// The open one, or else one that has ended.
    @Nullable
    Listing lastWith(String ref) {
        Listing open = openByRef.get(ref);
        return open != null ? open : endedByRef.get(ref);
    }

    boolean has(String ref) {
        return openByRef.containsKey(ref) || endedByRef.containsKey(ref);
    }

    /// Those that have the most telling of its names.
    ///
    /// @param ref see [#refIn]
    Collection<Listing> namedBy(SystemVerdict verdict, String ref) {
        if (!ref.isEmpty()) {
            var found = new ArrayList<Listing>(2);
            Listing ended = endedByRef.get(ref);
            Listing open = openByRef.get(ref);
            if (ended != null) found.add(ended);
            if (open != null) found.add(open);
            return found;
        }
        List<String> names = namesIn(verdict.references(), verdict.messageId());
        return names.isEmpty() ? List.of() : byName().getOrDefault(names.getFirst(), Set.of());
    }

    /// Whether such an offer of that message waits for a verdict. One that has had it is passed over only once.
    boolean isAnyWaiting(String message, Predicate<Listing> isMeant) {
        if (unjudged == null) {
            unjudged = new HashMap<>();
            for (Listing each : openByRef.values()) noteUnjudged(each, unjudged);
        }
        Set<Listing> offers = unjudged.get(message);
        if (offers == null) return false;
        for (Iterator<Listing> rest = offers.iterator(); rest.hasNext(); ) {
            Listing offer = rest.next();
            if (!offer.isWaiting()) rest.remove();
            else if (isMeant.test(offer)) return true;
        }
        if (offers.isEmpty()) unjudged.remove(message);
        return false;
    }

    private static void noteUnjudged(Listing offer, Map<String, Set<Listing>> unjudged) {
        unjudged.computeIfAbsent(messageOf(offer), _ -> LinkedHashSet.newLinkedHashSet(1))
                .add(offer);
    }

    private static String messageOf(Listing offer) {
        return SystemVerdict.nameIn(offer.terms.messageId());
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

    private Map<String, Set<Listing>> byName() {
        if (byName == null) {
            byName = new HashMap<>();
            for (Listing each : endedByRef.values()) name(each, byName);
            for (Listing each : openByRef.values()) name(each, byName);
        }
        return byName;
    }

    private static void name(Listing offer, Map<String, Set<Listing>> byName) {
        for (String name : namesIn(offer.terms.references(), offer.terms.messageId()))
            byName.computeIfAbsent(name, _ -> LinkedHashSet.newLinkedHashSet(1)).add(offer);
    }

    private void unname(Listing offer) {
        if (byName == null) return;
        for (String name : namesIn(offer.terms.references(), offer.terms.messageId()))
            byName.computeIfPresent(name, (_, all) -> all.remove(offer) && all.isEmpty() ? null : all);
    }

    /// The most telling comes first.
    private static List<String> namesIn(References references, String messageId) {
        return Stream.of(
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
