package meridian.gateway.payee;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import meridian.client.UnavailableException;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Customer;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.NotTaken;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Stance;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Verdict;
import meridian.gateway.json.Invalid;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// Applies the statuses of one request to the offers that they mean. It finds every objection before it takes a
/// yes, and gives each status an answer. Once it is made, it belongs to the hub.
final class Hearing {
    private static final int MAX_NOTE_LENGTH = 105;
    private static final int MAX_REF_LENGTH = 35;
    private static final String STAYS_REJECTED = "a rejection is final; its payer has to send a new payment";

    /// How often the statuses of a request may mean an offer that another of them has meant by the same name.
    private static final int MAX_REPEATED_LOOKS = 20_000;

    private record Sitting(OfferFinder finder, BiConsumer<Listing, OfferEvent.Judged> taker) {}

    private final List<SystemVerdict> said;
    /// By the position of a status. Null until it has been heard.
    private final List<@Nullable List<Pacs002.Entry>> answers = new ArrayList<>();

    private final Set<String> acceptedRefs = new HashSet<>();
    private final Set<String> objectedRefs = new HashSet<>();
    private final Set<String> objectedMessages = new HashSet<>();
    /// The offers that have a `TxInfAndSts` of their own, by their `MsgId`.
    private final Map<String, Set<Listing>> listed = new HashMap<>();

    private final boolean hasTransactions;

    /// A group's status that is given again, as in a report on each offer of a bulk, is heard and answered once.
    Hearing(List<SystemVerdict> said) {
        this.said = said;
        boolean hasAny = false;
        var creditors = new HashMap<String, Optional<Customer>>();
        var groups = new HashSet<SystemVerdict>();
        for (SystemVerdict each : said) {
            hasAny |= !each.isOfGroup();
            boolean isRepeated = each.isOfGroup() && each.fault().isEmpty() && !groups.add(each.lessItsReason());
            answers.add(isRepeated ? List.of() : null);
            if (each.stance() == Stance.YES) acceptedRefs.add(each.ref());
            // A yes that names no account means the offer's.
            Optional<Customer> creditor =
                    Optional.of(each.particulars().creditor()).filter(Customer::hasAccount);
            if ((creditor.isPresent() || each.stance() == Stance.YES)
                    && !creditor.equals(creditors.computeIfAbsent(each.ref(), _ -> creditor)))
                objectedRefs.add(each.ref());
            if (each.objects() && each.isOfGroup()) objectedMessages.add(SystemVerdict.nameIn(each.messageId()));
            else if (each.objects()) objectedRefs.add(each.ref());
        }
        hasTransactions = hasAny;
    }

    /// Those under which the store may know an offer that an open status means.
    List<UUID> idsToRecall(Listings listings) {
        var ids = new ArrayList<UUID>();
        for (int i = 0; i < said.size(); i++) {
            UUID id = isOpen(i) ? OfferFinder.idToRecall(said.get(i), listings) : null;
            if (id != null) ids.add(id);
        }
        return ids;
    }

    /// Hears what has found no offer so far, and says whether an offer that is yet to come could change an answer.
    /// Nothing else is tried again, since a later offer may have the same identifiers.
    ///
    /// @param taker gets each first verdict on an offer
    boolean proceed(OfferFinder finder, BiConsumer<Listing, OfferEvent.Judged> taker) {
        var sitting = new Sitting(finder, taker);
        List<Integer> open = new ArrayList<>();
        for (int i = 0; i < said.size(); i++) {
            if (isOpen(i)) open.add(i);
        }
        if (open.size() > 1 && repeatedLooks(finder) > MAX_REPEATED_LOOKS) {
            for (int i : open) answers.set(i, List.of(notTaken(said.get(i), NotTaken.TOO_MANY_ELEMENTS)));
            return false;
        }
        for (int i = 0; i < said.size(); i++) {
            if (isOpen(i) || !said.get(i).fault().isEmpty()) noteObjection(finder, said.get(i));
        }
        for (boolean isGroup : List.of(false, true)) {
            for (int i : open) {
                if (said.get(i).isOfGroup() == isGroup) answers.set(i, hear(sitting, said.get(i)));
            }
        }
        for (int i : open) {
            if (isOpen(i)) return true;
        }
        return false;
    }

    List<Pacs002.Entry> answers() {
        var all = new ArrayList<Pacs002.Entry>();
        for (List<Pacs002.Entry> each : answers) {
            if (each != null) all.addAll(each);
        }
        return all;
    }

    /// One walk through the offers of a name costs no more than they did. This counts all further ones, before any is
    /// made, and so bounds both the work and the rows of the answer.
    private long repeatedLooks(OfferFinder finder) {
        Set<Collection<Listing>> walked = Collections.newSetFromMap(new IdentityHashMap<>());
        long looks = 0;
        for (int i = 0; i < said.size(); i++) {
            SystemVerdict each = said.get(i);
            if ((!isOpen(i) && each.fault().isEmpty()) || !Listings.refIn(each).isEmpty()) continue;
            Collection<Listing> named = finder.namedBy(each);
            if (!walked.add(named)) looks += named.size();
        }
        return looks;
    }

    private boolean isOpen(int position) {
        List<Pacs002.Entry> answer = answers.get(position);
        return answer == null
                || (answer.size() == 1
                        && answer.getFirst().verdict().detail().equals(NotTaken.UNKNOWN_PAYMENT.label())
                        && Listings.mayMeanOneNotHandedOut(said.get(position)));
    }

    /// One that gives no `ref` objects to every offer that it may mean. So does such a yes with an account, which
    /// is never taken, so that no other yes pays to another.
    private void noteObjection(OfferFinder finder, SystemVerdict verdict) {
        if (!(verdict.objects() || namesAccount(verdict))
                || verdict.isOfGroup()
                || !Listings.refIn(verdict).isEmpty()) return;
        for (Listing each : finder.namedBy(verdict)) {
            if (each.terms.hasIdentifiersIn(verdict)) objectedRefs.add(each.terms.ref());
        }
    }

    private List<Pacs002.Entry> hear(Sitting sitting, SystemVerdict verdict) {
        if (!verdict.fault().isEmpty()) {
            String cause = verdict.fault().substring(0, Math.min(verdict.fault().length(), MAX_NOTE_LENGTH));
            Pacs002.Entry answer = notTaken(verdict, NotTaken.MALFORMED_MESSAGE);
            return List.of(answer.saying(answer.verdict(), cause));
        }
        try {
            return verdict.isOfGroup() ? hearGroup(sitting, verdict) : List.of(hearTransaction(sitting, verdict));
        } catch (UnavailableException | Invalid _) {
            // The directory cannot be read just now.
            return List.of(notTaken(verdict, NotTaken.UNAVAILABLE));
        }
    }

    private Pacs002.Entry hearTransaction(Sitting sitting, SystemVerdict verdict) {
        return switch (sitting.finder.meantBy(verdict)) {
            case OfferFinder.Meant.Offer(Listing offer) -> {
                listed.computeIfAbsent(SystemVerdict.nameIn(offer.terms.messageId()), _ -> new HashSet<>())
                        .add(offer);
                yield judge(sitting, offer, verdict);
            }
            case OfferFinder.Meant.Forgotten(Fate fate) ->
                afterwards(Delivery.Ended.of(fate).status(), fate.isCredit(), verdict, false);
            case OfferFinder.Meant.Nothing(NotTaken why) -> notTaken(verdict, whyUndecided(verdict, why));
        };
    }

    /// A group's rejection ends each offer of its message. Any other status decides none, and is answered only if
    /// it stands alone, objects, or would accept an offer that is left waiting.
    private List<Pacs002.Entry> hearGroup(Sitting sitting, SystemVerdict group) {
        String name = SystemVerdict.nameIn(group.messageId());
        Set<Listing> own = listed.getOrDefault(name, Set.of());
        boolean hasRows = !own.isEmpty() || (name.isEmpty() && hasTransactions);
        if (hasRows && group.stance() == Stance.UNDECIDED) return List.of();
        // Each offer comes with its bulk's MsgId, so a report on one may count only that.
        if (group.stance() != Stance.NO && !name.isEmpty() && own.size() < group.groupSize()) {
            if (sitting.finder.leavesAnyWaiting(group, own, each -> !isAlsoAccepted(each)))
                return List.of(notTaken(group, whyUndecided(group, NotTaken.MISSING_REF)));
            if (hasRows && !group.objects()) return List.of();
        }
        List<Listing> offers = sitting.finder.ofMessage(group, own);
        List<Listing> rest = offers.stream()
                .filter(each -> own.contains(each) ? each.isWaiting() : own.size() < group.groupSize())
                .filter(each -> !isAlsoAccepted(each))
                .filter(each -> !hasRows || each.isWaiting() || (group.objects() && each.mayBePaid()))
                .toList();
        if (rest.isEmpty())
            return hasRows ? List.of() : List.of(notTaken(group, whyUndecided(group, NotTaken.UNKNOWN_PAYMENT)));
        if (group.stance() != Stance.NO && rest.stream().anyMatch(Listing::isWaiting))
            return List.of(notTaken(group, whyUndecided(group, NotTaken.MISSING_REF)));
        boolean isOfOnePayer =
                offers.stream().map(each -> each.terms.payer()).distinct().count() == 1;
        if (!isOfOnePayer || (offers.size() > group.groupSize() && own.size() < group.groupSize()))
            return List.of(notTaken(group, NotTaken.AMBIGUOUS_PAYMENT));
        return rest.stream().map(each -> judge(sitting, each, group)).toList();
    }

    private Pacs002.Entry judge(Sitting sitting, Listing offer, SystemVerdict verdict) {
        boolean namesAccount = namesAccount(verdict);
        AccountId account = namesAccount && (offer.isWaiting() || offer.mayBePaid())
                ? sitting.finder.accountFor(offer, verdict)
                : null;
        if (!offer.isWaiting()) {
            boolean isDiverted = account != null && offer.account() != null && !account.equals(offer.account());
            return afterwards(offer.status(), offer.mayBePaid(), verdict, isDiverted);
        }
        if (verdict.stance() == Stance.YES) {
            // Any other name may be copied from an offer of which this gateway has no trace.
            if (Listings.refIn(verdict).isEmpty()) return notTaken(verdict, NotTaken.MISSING_REF);
            if (isObjectedTo(offer)) return notTaken(verdict, NotTaken.CONFLICTING_STATUSES);
            if (namesAccount && account == null && !verdict.repeatsAccountOf(offer.terms.route()))
                return notTaken(verdict, NotTaken.UNKNOWN_ACCOUNT);
        } else if (verdict.stance() != Stance.NO) {
            return notTaken(verdict, whyUndecided(verdict, NotTaken.NOT_A_VERDICT));
        } else if (isAlsoAccepted(offer)) {
            return notTaken(verdict, NotTaken.CONFLICTING_STATUSES);
        }
        sitting.taker.accept(offer, new OfferEvent.Judged(verdict.code(), account));
        return offer.status();
    }

    private static boolean namesAccount(SystemVerdict verdict) {
        return verdict.stance() == Stance.YES
                && verdict.particulars().creditor().hasAccount();
    }

    private boolean isObjectedTo(Listing offer) {
        return objectedRefs.contains(offer.terms.ref())
                || objectedMessages.contains(SystemVerdict.nameIn(offer.terms.messageId()))
                || objectedMessages.contains("");
    }

    private boolean isAlsoAccepted(Listing offer) {
        return acceptedRefs.contains(offer.terms.ref());
    }

    /// The first verdict stands. One that goes against it is told what is left to do.
    private static Pacs002.Entry afterwards(
            Pacs002.Entry status, boolean mayBePaid, SystemVerdict verdict, boolean isDiverted) {
        Verdict now = status.verdict();
        if (!mayBePaid) return verdict.stance() == Stance.YES ? status.saying(now, STAYS_REJECTED) : status;
        if (!verdict.objects() && !isDiverted) return status;
        NotTaken why = NotTaken.ALREADY_ACCEPTED;
        return status.saying(new Verdict(now.status(), "", why.label()), why.advice());
    }

    /// @param otherwise the reason for a yes or a no
    private static NotTaken whyUndecided(SystemVerdict verdict, NotTaken otherwise) {
        return switch (verdict.stance()) {
            case YES, NO -> otherwise;
            case NOT_POSTED -> NotTaken.NOT_POSTED;
            case UNDECIDED -> NotTaken.NOT_A_VERDICT;
            case UNKNOWN -> NotTaken.UNKNOWN_STATUS;
        };
    }

    private static Pacs002.Entry notTaken(SystemVerdict verdict, NotTaken why) {
        boolean isRead = verdict.fault().isEmpty();
        return new Pacs002.Entry(
                null,
                isRead ? verdict.messageId() : "",
                verdict.type().isEmpty() ? Kind.PAYMENT.type() : verdict.type(),
                verdict.references(),
                Verdict.pending(why.label()),
                List.of(why.advice()),
                isRead || verdict.ref().length() <= MAX_REF_LENGTH ? verdict.ref() : "",
                0,
                0,
                "",
                "");
    }
}
