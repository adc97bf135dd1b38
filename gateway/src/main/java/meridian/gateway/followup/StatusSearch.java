package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import meridian.client.Reasons;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.iso.IdentifierCheck;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.StatusRequest.Sides;
import meridian.gateway.iso.Stored;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// Gathers every [Leg] that a request for a status may mean, settled or on offer. It gives a final status only if one
/// is left that agrees with all that the request says. Its methods are rules of a [FactSheet].
final class StatusSearch {
    /// Pending: what has these identifiers and no UETR is rejected. A copy with a UETR has them too, and can be paid.
    private static final String REJECTED_WITHOUT_UETR = "rejected_without_uetr";

    /// Pending: the only payment that fits went the other way.
    private static final String OTHER_DIRECTION = "other_direction";

    private final Statuses question;
    private final StatusRequest request;
    private final Originals originals;
    private final FactSheet sheet;
    private final Translator translator;
    private final Original subject;
    private final @Nullable UUID id;
    private final Sides sides;
    private final int bank;

    StatusSearch(Statuses question, Original subject, Sides sides) {
        this.question = question;
        this.subject = subject;
        this.sides = sides;
        id = question.idOf(subject);
        request = question.request();
        originals = question.originals();
        sheet = originals.sheet();
        translator = question.translator();
        bank = originals.bank();
    }

    /// Empty if there is no leg between the request's banks in its direction.
    Optional<Pacs002.Entry> answer() {
        UUID aside = request.announcementId();
        List<List<Leg>> both =
                sheet.both(() -> withOpenOffers(legs()), () -> ownUnder(aside == null ? List.of() : List.of(aside)));
        return answer(both.getFirst(), both.getLast());
    }

    List<Leg> legs() {
        return originals.legsOf(subject, this::settledUnder);
    }

    private List<Leg> settledUnder(List<UUID> ids, boolean isTxId) {
        List<List<Leg>> both = sheet.both(
                () -> ownUnder(ids),
                () -> sides.mayBeOthers() || isTxId
                        ? withOwnLookedUp(originals.inFeed(subject, ids, isTxId))
                        : List.of());
        return between(both.stream().flatMap(List::stream));
    }

    /// That of the first of these ids that is used.
    private List<Leg> ownUnder(List<UUID> ids) {
        return ownUnder(ids, LedgerCalls.NEWEST);
    }

    private List<Leg> ownUnder(List<UUID> ids, long minHeight) {
        if (!sides.mayBeOwn()) return List.of();
        try {
            for (UUID each : ids) {
                Stored own = sheet.get(new Wanted.UnderOwnId(each, minHeight)).orElse(null);
                if (own != null) return List.of(Leg.of(own, verdictOf(own), bank));
            }
            return List.of();
        } catch (CompletionException failure) {
            if (!LedgerCalls.whyStillOpen(failure).equals(Optional.of(Reasons.ID_EXPIRED))) throw failure;
            return List.of(Leg.ofForgotten(bank, ids.getFirst()));
        }
    }

    /// Its sender stops at `ACSC`, and only a resend could bring back a message that is lost.
    private Verdict verdictOf(Stored own) {
        boolean hasMessage = own.outcome().isApplied()
                && own.operation() instanceof Operation.Transfer paid
                && IdentifierCheck.announcesMessage(paid.reference());
        return hasMessage && !sheet.get(new Wanted.IsKept(own.id()))
                ? Verdict.pending(Settlement.NOT_SAVED)
                : StatusRequest.verdictOf(
                        own,
                        question.keys(),
                        () -> sheet.get(new Wanted.UnderOwnId(BookkeepingIds.ofClosing(own.id()), LedgerCalls.NEWEST))
                                .isPresent());
    }

    /// The feed does not show whether a message is safe. Each is read at its own height, since the sheet may have
    /// its id as unused from a moment before.
    private List<Leg> withOwnLookedUp(List<Leg> inFeed) {
        List<Leg> own = inFeed.stream()
                .filter(leg -> leg.payer() == bank && leg.doubt() == null)
                .toList();
        List<List<Leg>> lookedUp =
                sheet.each(own, leg -> ownUnder(List.of(leg.id()), leg.place().height()));
        return Leg.distinct(Stream.concat(lookedUp.reversed().stream().flatMap(List::stream), inFeed.stream()));
    }

    /// A cancel may be that of the leg onward, while the leg to this bank is on offer at another of its gateways. So
    /// that offer gets the time to come here too.
    private List<Leg> withOpenOffers(List<Leg> settled) {
        if (id == null || subject.placeInLedger().isPresent()) return settled;
        boolean isInDoubt =
                sides.mayBeOthers() && settled.size() == 1 && settled.getFirst().payee() < 0;
        List<Leg> open = sheet.get(new Wanted.OnOffer(id, isInDoubt));
        boolean mayWait = sides.mayBeOwn() && settled.stream().noneMatch(leg -> leg.payer() == bank);
        List<Leg> queued = mayWait ? queuedUnder(id) : List.of();
        // One may have ended meanwhile.
        List<Leg> ended = sides.mayBeOthers() ? withOwnLookedUp(originals.inFeedSoFar(id)) : List.of();
        return between(Stream.of(settled, queued, open, ended).flatMap(List::stream));
    }

    private List<Leg> queuedUnder(UUID own) {
        return sheet.get(new Wanted.InQueue(own)).stream()
                .map(each -> Leg.pending(bank, own, each.payee(), each.amount(), each.reason()))
                .toList();
    }

    /// Those that are between the request's banks, in its direction.
    private List<Leg> between(Stream<Leg> legs) {
        boolean isAny = sides.other() == Sides.ANY;
        return Leg.distinct(legs.filter(leg -> leg.payer() == bank
                ? sides.mayBeOwn() && (isAny || leg.payee() < 0 || leg.payee() == sides.other())
                : sides.mayBeOthers() && (isAny || leg.payer() == sides.other())));
    }

    /// By the legs that are not between the request's banks in its direction. A leg with a third bank is another
    /// payment, unless it has used the very id that this bank asks about as its own.
    Optional<Pacs002.Entry> answerElsewhere(List<Leg> legs) {
        boolean isAny = sides.other() == Sides.ANY || sides.other() == bank;
        for (Leg leg : legs) {
            boolean isOwn = leg.payer() == bank;
            if (leg.payee() < 0) continue;
            if (isOwn && sides.mayBeOwn() && sides.meansOwn())
                return Optional.of(request.pending(id, Obstacle.CONFLICTING_IDENTIFIERS.label()));
            int other = isOwn ? leg.payee() : leg.payer();
            boolean hasItsPlace = subject.placeInLedger().equals(Optional.of(leg.place()));
            if (!isAny && other != sides.other()) {
                if (hasItsPlace) return Optional.of(request.pending(id, Obstacle.CONFLICTING_IDENTIFIERS.label()));
            } else if (hasItsPlace || request.quotesAgentsOf(leg.payer(), leg.payee(), translator)) {
                var itsWay = new StatusSearch(question, subject, new Sides(other, isOwn, !isOwn, false, isOwn));
                return itsWay.answer(itsWay.between(legs.stream()), List.of());
            } else if (legs.stream()
                    .noneMatch(later -> request.quotesAgentsOf(later.payer(), later.payee(), translator))) {
                return Optional.of(request.pending(id, OTHER_DIRECTION));
            }
        }
        return Optional.empty();
    }

    private Optional<Pacs002.Entry> answer(List<Leg> found, List<Leg> announcement) {
        List<Leg> legs = Stream.concat(
                        found.stream(),
                        announcement.stream()
                                .filter(_ -> found.isEmpty()
                                        || request.isAbout(Kind.PAYMENT)
                                        || subject.placeInLedger().isPresent())
                                .filter(leg -> subject.placeInLedger().stream().allMatch(leg.place()::equals)))
                .toList();
        return legs.isEmpty() ? Optional.empty() : Optional.of(choose(legs, found, announcement));
    }

    private Pacs002.Entry choose(List<Leg> legs, List<Leg> found, List<Leg> announcement) {
        List<Leg> fitting = legs.stream().filter(leg -> whyNot(leg) == null).toList();
        if (fitting.isEmpty()) return request.pending(id, requireNonNull(whyNot(legs.getFirst())));
        if (sides.hasStranger() && fitting.stream().anyMatch(leg -> leg.payer() != bank))
            return request.pending(id, Obstacle.UNKNOWN_BANK.label());
        Leg leg = fitting.getFirst();
        boolean mayMeanCover = announcement.contains(leg)
                && !request.isAbout(Kind.PAYMENT)
                && subject.placeInLedger().isEmpty();
        boolean isCut = legs.stream().anyMatch(each -> each.doubt() == Obstacle.AMBIGUOUS_ORIGINAL);
        if (fitting.size() > 1 || mayMeanCover || isCut)
            return request.pending(id, Obstacle.AMBIGUOUS_ORIGINAL.label());
        if (mayLackOthers(leg)) return request.pending(id, Obstacle.BEYOND_HORIZON.label());
        if (sides.isAgainst(leg.payer() == bank) && subject.placeInLedger().isEmpty())
            return request.pending(id, OTHER_DIRECTION);
        Verdict verdict = leg.verdict();
        if (!verdict.isRejection() || !request.mayLackUetr())
            return request.answer(
                    leg.id(), verdict, leg.place(), announcement.contains(leg) ? warningOfCover(found) : "");
        return request.answer(
                leg.id(),
                Verdict.pending(REJECTED_WITHOUT_UETR),
                leg.place(),
                "with no UETR it was rejected with " + verdict.code() + ", but a copy with a UETR can be paid");
    }

    /// Whether the store may have forgotten another leg that the request means, or a copy that has paid.
    private boolean mayLackOthers(Leg leg) {
        long height = leg.place().height();
        if (!originals.isBeyondHorizon(subject)
                && (height == 0 || !sheet.floor().hides(height))) return false;
        boolean isSingledOut = subject.placeInLedger().isPresent() || (subject.id() != null && !sides.mayBeOthers());
        return !isSingledOut || (!leg.isPaid() && subject.hasTxId());
    }

    private String warningOfCover(List<Leg> found) {
        return found.stream()
                .filter(leg -> leg.payer() == bank && leg.isPaid())
                .map(cover -> "its UETR has paid at %d/%d; do not pay it again"
                        .formatted(cover.place().height(), cover.place().index()))
                .findFirst()
                .orElse("");
    }

    /// Null if the request may mean it. Any bank can send a plain transfer under the id of this bank's
    /// message, so with such an id it counts only if the request says more of it.
    private @Nullable String whyNot(Leg leg) {
        if (leg.isForgotten()) return Reasons.ID_EXPIRED;
        AccountId from = leg.from();
        Obstacle doubt = leg.doubt();
        if (doubt != null) return doubt.label();
        if (from != null && request.namesAnotherThan(from, translator)) return Obstacle.CONFLICTING_IDENTIFIERS.label();
        boolean mayPassOn = sides.other() != Sides.ANY;
        if (leg.payee() >= 0 && request.namesAnotherCreditor(leg.payee(), leg.to(), mayPassOn, translator))
            return Obstacle.CONFLICTING_IDENTIFIERS.label();
        // The bank's own rejection holds for any amount, since the id is used up.
        boolean isOwnRejection = leg.payer() == bank && leg.verdict().isRejection() && !sides.mayBeOthers();
        if (leg.amount() > 0
                && !isOwnRejection
                && !subject.particulars().mayHaveAmount(leg.amount(), originals.genesis()))
            return Obstacle.OTHER_AMOUNT.label();
        boolean saysMore = !sides.mayBeOwn()
                || subject.placeInLedger().isPresent()
                || !subject.particulars().sums().isEmpty();
        boolean mayBeOfAMessage = leg.id().version() == 4 || leg.id().version() == 8;
        return leg.isSealed() || saysMore || !mayBeOfAMessage ? null : Settlement.CONTENT_NOT_COMPARED;
    }
}
