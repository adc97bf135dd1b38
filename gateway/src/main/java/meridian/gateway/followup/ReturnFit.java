package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import meridian.client.Reasons;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Stored;
import meridian.gateway.iso.Translator;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// Finds the credit that a return means, and whatever stops it short of its claim. It is a rule of a [FactSheet], and
/// serves one run of that.
final class ReturnFit {
    sealed interface Finding {}

    /// Its text gives another id than its payment does, and that first gets a pointer. So no copy goes elsewhere,
    /// whatever is credited later. Its name gets one too: see [Return#idOfItsName].
    record NeedsPointer(UUID from, UUID to) implements Finding {}

    /// It is paid, its message is not safe, and its payment is forgotten.
    record Untold(UUID id) implements Finding {}

    /// It would be called rejected, but may be a copy of a return that has paid or can.
    record BesideItsLike(UUID id, ClaimRow.Held held) implements Finding {}

    /// @param sent with the id that its payment gives it
    /// @param credit null unless exactly one fits
    /// @param original the id of the payment that it is of, even if it no longer fits that
    /// @param inOtherZones the ids that it has if its payment's stamp falls on another day
    /// @param needsClaim false with an obstacle, and if its id is used, since it cannot pay again then
    /// @param hasItsId whether every copy of it gets that id. Otherwise it has an obstacle that cannot reject
    record Fitted(
            Return sent,
            Return.@Nullable Credit credit,
            @Nullable UUID original,
            List<UUID> inOtherZones,
            @Nullable Obstacle obstacle,
            boolean needsClaim,
            boolean hasItsId)
            implements Finding {}

    private final Originals originals;
    private final FactSheet sheet;
    private final Translator translator;
    private final long amount;
    private final Map<Leg, Originals.Kept> offers = new HashMap<>();
    private Return sent;
    private List<Leg> credits = List.of();
    private @Nullable UUID original;

    private ReturnFit(Return sent, Originals originals, Translator translator) {
        this.sent = sent;
        this.originals = originals;
        this.translator = translator;
        sheet = originals.sheet();
        amount = Translator.amountOf(sent.transaction(), originals.genesis());
    }

    static Finding of(Return sent, Originals originals, Translator translator) {
        return new ReturnFit(sent, originals, translator).find();
    }

    private Finding find() {
        Original quoted = sent.original();
        List<List<Leg>> found =
                sheet.both(() -> originals.creditsOf(quoted), () -> originals.creditsInOtherZones(quoted));
        credits = found.getFirst().isEmpty() ? found.getLast() : found.getFirst();
        if (originals.isBeyondHorizon(quoted))
            credits = credits.stream()
                    .map(each -> each.inDoubt(Obstacle.BEYOND_HORIZON))
                    .toList();
        List<UUID> ofOtherDays = idsFor(found.getLast());
        lookUpOffers();
        Stored used = followItsId();
        if (original == null && !originals.isSureToBeFound(quoted)) {
            Stored paid = paidBefore();
            // Its message can go out again only with its payment's id.
            if (paid != null && original == null && !sheet.get(new Wanted.IsKept(paid.id())))
                return new Untold(paid.id());
        }
        List<Leg> fitting = fitting();
        Leg paid = fitting.size() == 1 ? fitting.getFirst() : null;
        List<UUID> ids = idsFor(fitting);
        if (used == null && ids.size() == 1 && !ids.contains(sent.id()))
            return new NeedsPointer(sent.id(), ids.getFirst());
        boolean mayBeARenamedCopy = credits.isEmpty() && sent.showsItsId() && isItsNameUsed();
        Obstacle doubt = paid == null
                ? whyNoneFits(fitting, mayBeARenamedCopy)
                : used == null ? doubtAbout(paid, ofOtherDays) : null;
        Obstacle why = first(sent.obstacleAt(originals.bank(), translator), doubt);
        if (why == null
                && used == null
                && !sheet.get(new Wanted.HasRoom(requireNonNull(paid).payer()))) why = Obstacle.TOO_MANY_MESSAGES;
        boolean needsClaim = why == null && used == null;
        if (needsClaim && sent.original().references().uetr().isEmpty() && !isItsNameUsed())
            return new NeedsPointer(sent.idOfItsName(amount), sent.id());
        boolean hasItsId = original != null
                || ids.equals(List.of(sent.id()))
                || (sent.showsItsId()
                        && !mayBeARenamedCopy
                        && idsFor(credits).stream().allMatch(sent.id()::equals));
        boolean mayEndRejected =
                used == null ? why != null && why.canReject() : used.operation() instanceof Operation.Cancel;
        if (hasItsId && mayEndRejected) {
            for (Leg each : credits) {
                ClaimRow.Held held = new ClaimRow(each.credit(), sent, amount).besideItsLikes(used, sheet);
                if (held != null) return new BesideItsLike(sent.id(), held);
            }
        }
        return new Fitted(
                sent,
                paid == null ? null : paid.credit(),
                paid == null ? original : paid.id(),
                Stream.concat(
                                ofOtherDays.stream(),
                                sent.idsInOtherZones(originals.genesis().roster()))
                        .distinct()
                        .toList(),
                why,
                needsClaim,
                hasItsId);
    }

    /// A reason to wait comes before a rejection, which might be that of another payment's return.
    private static @Nullable Obstacle first(@Nullable Obstacle own, @Nullable Obstacle ofPayment) {
        return own == null || (own.canReject() && ofPayment != null && !ofPayment.canReject()) ? ofPayment : own;
    }

    /// See [Return#idOfItsName]. An id that is behind the horizon has been used.
    private boolean isItsNameUsed() {
        try {
            return sheet.get(new Wanted.UnderOwnId(sent.idOfItsName(amount), LedgerCalls.NEWEST))
                    .isPresent();
        } catch (CompletionException failure) {
            if (LedgerCalls.whyStillOpen(failure).equals(Optional.of(Reasons.ID_EXPIRED))) return true;
            throw failure;
        }
    }

    /// Only if none fits by the directory, so that no bank's offer can draw a return away from another's payment.
    private void lookUpOffers() {
        if (!fitting().isEmpty()) return;
        List<Leg> sealed = credits.stream()
                .filter(each -> each.doubt() == null && each.isSealed())
                .toList();
        List<Originals.Kept> kept = sheet.each(sealed, originals::recordOf);
        for (int i = 0; i < sealed.size(); i++) offers.put(sealed.get(i), kept.get(i));
    }

    /// Where its id is used, it keeps only the credits that this or its pointer means. Returns what the id that
    /// it ends with holds, or null.
    private @Nullable Stored followItsId() {
        if (credits.isEmpty()) return null;
        Optional<Stored> used = sheet.get(new Wanted.UnderOwnId(sent.id(), LedgerCalls.NEWEST));
        if (used.isEmpty()) return null;
        UUID id = requireNonNullElse(used.get().pointsTo(), used.get().id());
        List<Leg> meant = credits.stream()
                .filter(each -> sent.of(each.id()).id().equals(id))
                .toList();
        if (meant.isEmpty()) {
            credits = credits.stream()
                    .map(each -> each.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS))
                    .toList();
            return used.get();
        }
        credits = meant;
        original = credits.getFirst().id();
        if (id.equals(sent.id())) return used.get();
        sent = sent.of(original);
        return followItsId();
    }

    /// The transfer under its id or its pointer, if that has applied. It takes its payment's id from its text, if that
    /// gives the transfer's.
    private @Nullable Stored paidBefore() {
        Stored used = sheet.get(new Wanted.UnderOwnId(sent.id(), LedgerCalls.NEWEST))
                .flatMap(own -> own.pointsTo() == null
                        ? Optional.of(own)
                        : sheet.get(new Wanted.UnderOwnId(requireNonNull(own.pointsTo()), LedgerCalls.NEWEST)))
                .orElse(null);
        if (used == null || !used.outcome().isApplied() || !(used.operation() instanceof Operation.Transfer))
            return null;
        for (UUID payment : sent.original().ids(originals.genesis().roster())) {
            if (sent.of(payment).id().equals(used.id())) original = payment;
        }
        return used;
    }

    private List<UUID> idsFor(List<Leg> payments) {
        return payments.stream().map(each -> sent.of(each.id()).id()).distinct().toList();
    }

    private List<Leg> fitting() {
        return credits.stream().filter(each -> obstacleTo(each) == null).toList();
    }

    /// One of a list that was cut also stands for the unread ones of its bank. So all of that list fit unless the bank
    /// does not, and none is chosen.
    private @Nullable Obstacle obstacleTo(Leg paid) {
        if (paid.doubt() == Obstacle.AMBIGUOUS_ORIGINAL) return sent.parties().obstacleToBank(paid.payer(), translator);
        if (paid.doubt() != null) return paid.doubt();
        Originals.Kept kept = offers.get(paid);
        Obstacle why = sent.obstacleTo(paid.credit(), kept == null ? null : kept.offer(), translator);
        boolean isOfAnother = why == null ? amount > paid.amount() : why.canReject();
        if (isOfAnother && mayBeOfAForgottenOne()) return Obstacle.BEYOND_HORIZON;
        // The gateway that had the offer may pay it.
        boolean lacksOffer = kept != null && kept.wasOffered() && kept.offer() == null;
        return lacksOffer && why != null && why.canReject() ? Obstacle.CONFLICTING_IDENTIFIERS : why;
    }

    /// If so, what was found may be a later copy, and must not get it rejected.
    private boolean mayBeOfAForgottenOne() {
        Original quoted = sent.original();
        return !originals.isSureToBeFound(quoted)
                && credits.stream().noneMatch(each -> quoted.placeInLedger().equals(Optional.of(each.place())));
    }

    /// Only a payment's id is sure to find it, and gives every copy of the return one id. Any other name that finds
    /// nothing, or a payment of other parties, may have missed the one for which a copy has paid.
    private Obstacle whyNoneFits(List<Leg> fitting, boolean mayBeARenamedCopy) {
        if (!fitting.isEmpty()) return Obstacle.AMBIGUOUS_ORIGINAL;
        if (credits.isEmpty()) {
            if (mayBeOfAForgottenOne()) return Obstacle.BEYOND_HORIZON;
            if (mayBeARenamedCopy) return Obstacle.POSSIBLE_DUPLICATE;
            return sent.showsItsId() ? Obstacle.NOT_CREDITED : Obstacle.UNKNOWN_WITHOUT_UETR;
        }
        // It is rejected only if no credit leaves a doubt.
        Obstacle why = credits.stream()
                .map(each -> requireNonNull(obstacleTo(each)))
                .min(Comparator.comparing(Obstacle::canReject).thenComparing(Obstacle.NOT_THE_PAYING_BANK::equals))
                .orElseThrow();
        return why.canReject() && !sent.showsItsId() ? Obstacle.CONFLICTING_IDENTIFIERS : why;
    }

    /// Null unless a new return may yet be of another payment than the one credit that fits it.
    private @Nullable Obstacle doubtAbout(Leg paid, List<UUID> ofOtherDays) {
        if (sheet.each(ofOtherDays, id -> sheet.get(new Wanted.UnderOwnId(id, LedgerCalls.NEWEST))).stream()
                .anyMatch(Optional::isPresent)) return Obstacle.CONFLICTING_IDENTIFIERS;
        Originals.Kept kept = originals.recordOf(paid);
        return sent.doubtAbout(paid.credit(), kept.seal(), kept.offer(), translator);
    }
}
