package meridian.gateway.payee;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.NotTaken;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// Finds the offers that the bank's system means. It belongs to the hub.
///
/// @param recalled what the store knows of the ids that [#idToRecall] has given
record OfferFinder(
        Gateway gateway, Supplier<Translator> translator, Listings listings, Map<UUID, List<Fate>> recalled) {
    /// What the status of one transaction is about.
    sealed interface Meant {
        record Offer(Listing offer) implements Meant {}

        /// An offer of which only the outcome is left.
        record Forgotten(Fate fate) implements Meant {}

        record Nothing(NotTaken why) implements Meant {}
    }

    /// The UETR under which a status may mean an offer of which only the outcome is left, or null.
    static @Nullable UUID idToRecall(SystemVerdict verdict, Listings listings) {
        String uetr = verdict.references().uetr();
        if (uetr.isEmpty() || listings.has(verdict.ref()) || !Kind.PAYMENT.mayBe(verdict.type())) return null;
        return UUID.fromString(uetr);
    }

    Collection<Listing> namedBy(SystemVerdict verdict) {
        return listings.namedBy(verdict, Listings.refIn(verdict));
    }

    Meant meantBy(SystemVerdict verdict) {
        String ref = Listings.refIn(verdict);
        Collection<Listing> named = listings.namedBy(verdict, ref);
        List<Listing> meant = meantAmong(fitting(named, verdict, ref), verdict);
        List<Fate> forgotten = forgottenFor(verdict, ref, named);
        if (meant.size() + forgotten.size() > 1) return new Meant.Nothing(NotTaken.AMBIGUOUS_PAYMENT);
        if (!meant.isEmpty()) return new Meant.Offer(meant.getFirst());
        if (!forgotten.isEmpty()) return new Meant.Forgotten(forgotten.getFirst());
        boolean hasStranger = !named.isEmpty() && banksOf(verdict).anyMatch(bank -> bank < 0);
        return new Meant.Nothing(hasStranger ? NotTaken.UNKNOWN_BANK : NotTaken.UNKNOWN_PAYMENT);
    }

    /// The offers of a group's message, whether or not they have been handed out yet.
    ///
    /// @param listed those that the report names one by one. If there are any, they show the payer, and if they are
    ///     as many as the group counts, it means no other
    List<Listing> ofMessage(SystemVerdict group, Set<Listing> listed) {
        Collection<Listing> named = !listed.isEmpty() && listed.size() >= group.groupSize() ? listed : namedBy(group);
        List<Listing> fitting = fitting(named, group, Listings.refIn(group));
        Set<Integer> payers = (listed.isEmpty() ? meantAmong(fitting, group) : listed)
                .stream().map(each -> each.terms.payer()).collect(Collectors.toSet());
        return fitting.stream()
                .filter(each -> payers.contains(each.terms.payer()))
                .sorted(Comparator.comparingLong(each -> each.terms.number()))
                .toList();
    }

    /// Whether one of [#ofMessage] still waits for a verdict. It takes no walk through the message. With none listed,
    /// it looks only at those that have been handed out.
    boolean leavesAnyWaiting(SystemVerdict group, Set<Listing> listed, Predicate<Listing> isLeft) {
        Set<Integer> payers = listed.stream().map(each -> each.terms.payer()).collect(Collectors.toSet());
        return listings.isAnyWaiting(
                SystemVerdict.nameIn(group.messageId()),
                each -> (listed.isEmpty() ? each.isKnownToSystem() : payers.contains(each.terms.payer()))
                        && isLeft.test(each)
                        && fits(each, group, Listings.refIn(group)));
    }

    private boolean fits(Listing offer, SystemVerdict verdict, String ref) {
        return offer.terms.fits(
                verdict, ref, gateway.genesis(), () -> translator.get().router());
    }

    private List<Listing> fitting(Collection<Listing> named, SystemVerdict verdict, String ref) {
        var fitting = new ArrayList<Listing>(1);
        for (Listing each : named) {
            if (fits(each, verdict, ref)) fitting.add(each);
        }
        return fitting;
    }

    /// An offer that has ended counts as much as an open one, since a verdict can be late or repeated. Those that
    /// this gateway has not handed out count only if no other fits.
    private static List<Listing> meantAmong(List<Listing> fitting, SystemVerdict verdict) {
        if (fitting.size() == 1 && fitting.getFirst().isKnownToSystem()) return fitting;
        List<Listing> known = fitting.stream().filter(Listing::isKnownToSystem).toList();
        return known.isEmpty() && Listings.mayMeanOneNotHandedOut(verdict) ? fitting : known;
    }

    /// The offers under its UETR that it may mean, and of which only the outcome is left.
    private List<Fate> forgottenFor(SystemVerdict verdict, String ref, Collection<Listing> named) {
        UUID id = idToRecall(verdict, listings);
        if (id == null) return List.of();
        return recalled.getOrDefault(id, List.of()).stream()
                .filter(fate -> fate.isSealed()
                        && (ref.isEmpty() || ref.equals(fate.ref().toString())))
                .filter(fate -> named.stream()
                        .noneMatch(each -> each.terms.ticket().ref().equals(fate.ref())))
                .filter(fate ->
                        fate.amount() == 0 || verdict.particulars().mayHaveAmount(fate.amount(), gateway.genesis()))
                .filter(fate -> banksOf(verdict).allMatch(bank -> bank == fate.payer() || bank == gateway.bank()))
                .toList();
    }

    /// The account of this bank that a verdict names. Null unless there is exactly one.
    @Nullable
    AccountId accountFor(Listing offer, SystemVerdict verdict) {
        return verdict.accountFor(offer.terms.route(), offer.account(), gateway.bank(), translator.get());
    }

    private IntStream banksOf(SystemVerdict verdict) {
        return verdict.agents().stream().mapToInt(agent -> translator.get().bankOf(agent));
    }
}
