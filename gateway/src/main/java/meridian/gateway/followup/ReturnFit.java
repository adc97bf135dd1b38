package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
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
    /// whatever is credited later.
    record NeedsPointer(UUID from, UUID to) implements Finding {}

    /// It is paid, its message is not safe, and its payment is forgotten.
    record Untold(UUID id) implements Finding {}

    /// @param sent with the id that its payment gives it
    /// @param credit null unless exactly one fits
    /// @param original the id of the payment that it is of, even if it no longer fits that
    /// @param inOtherZones the ids that it has if its payment's stamp falls on another day
    /// @param needsClaim false with an obstacle, and if its id is used, since it cannot pay again then
    record Fitted(
            Return sent,
            Return.@Nullable Credit credit,
            @Nullable UUID original,
            List<UUID> inOtherZones,
            @Nullable Obstacle obstacle,
            boolean needsClaim)
            implements Finding {}

    private final Originals originals;
    private final FactSheet sheet;
    private final Translator translator;
    private final Map<Leg, Originals.Kept> offers = new HashMap<>();
    private Return sent;
    private List<Leg> credits = List.of();
    private @Nullable UUID original;

    private ReturnFit(Return sent, Originals originals, Translator translator) {
        this.sent = sent;
        this.originals = originals;
        this.translator = translator;
        sheet = originals.sheet();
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
        boolean isUsed = followItsId();
        if (original == null && !originals.isSureToBeFound(quoted)) {
            Stored paid = paidBefore();
            // Its message can go out again only with its payment's id.
            if (paid != null && original == null && !sheet.get(new Wanted.IsKept(paid.id())))
                return new Untold(paid.id());
        }
        if (!isUsed) {
            boolean isRejected = credits.stream().map(this::obstacleTo).allMatch(why -> why != null && why.canReject());
            List<UUID> ids = idsFor(isRejected ? credits : fitting());
            if (ids.size() == 1 && !ids.contains(sent.id())) return new NeedsPointer(sent.id(), ids.getFirst());
        }
        List<Leg> fitting = fitting();
        Return.Credit credit = fitting.size() == 1 ? fitting.getFirst().credit() : null;
        Obstacle why = obstacle(fitting);
        if (why == null && !isUsed) why = doubtAbout(fitting.getFirst(), ofOtherDays);
        return new Fitted(
                sent,
                credit,
                credit == null ? original : credit.id(),
                Stream.concat(
                                ofOtherDays.stream(),
                                sent.idsInOtherZones(originals.genesis().roster()))
                        .distinct()
                        .toList(),
                why,
                why == null && !isUsed);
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

    /// Where its id is used, it keeps only the credits that this or its pointer means. Says whether the id that it
    /// ends with is used.
    private boolean followItsId() {
        if (credits.isEmpty()) return false;
        Optional<Stored> used = sheet.get(new Wanted.UnderOwnId(sent.id(), LedgerCalls.NEWEST));
        if (used.isEmpty()) return false;
        UUID id = requireNonNullElse(used.get().pointsTo(), used.get().id());
        credits = credits.stream()
                .filter(each -> sent.of(each.id()).id().equals(id))
                .toList();
        if (credits.isEmpty()) return true;
        original = credits.getFirst().id();
        if (id.equals(sent.id())) return true;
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
        boolean isOfAnother = why == null
                ? Translator.amountOf(sent.transaction(), originals.genesis()) > paid.amount()
                : why.canReject();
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

    /// Null only if exactly one fits.
    private @Nullable Obstacle obstacle(List<Leg> fitting) {
        Obstacle why = sent.obstacleAt(originals.bank(), translator);
        if (why != null || fitting.size() == 1) return why;
        if (fitting.size() > 1) return Obstacle.AMBIGUOUS_ORIGINAL;
        // It is rejected only if no credit leaves a doubt.
        return credits.stream()
                .map(each -> requireNonNull(obstacleTo(each)))
                .min(Comparator.comparing(Obstacle::canReject).thenComparing(Obstacle.NOT_THE_PAYING_BANK::equals))
                .orElse(mayBeOfAForgottenOne() ? Obstacle.BEYOND_HORIZON : Obstacle.NOT_CREDITED);
    }

    /// What keeps a new return from claiming the one credit that fits it.
    private @Nullable Obstacle doubtAbout(Leg paid, List<UUID> ofOtherDays) {
        if (sheet.each(ofOtherDays, id -> sheet.get(new Wanted.UnderOwnId(id, LedgerCalls.NEWEST))).stream()
                .anyMatch(Optional::isPresent)) return Obstacle.CONFLICTING_IDENTIFIERS;
        Originals.Kept kept = originals.recordOf(paid);
        Obstacle doubt = sent.doubtAbout(paid.credit(), kept.seal(), kept.offer(), translator);
        if (doubt != null) return doubt;
        return sheet.get(new Wanted.HasRoom(paid.credit().from().bank())) ? null : Obstacle.TOO_MANY_MESSAGES;
    }
}
