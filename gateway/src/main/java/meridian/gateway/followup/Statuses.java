package meridian.gateway.followup;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import meridian.gateway.iso.IdentifierCheck;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.StatusRequest.Sides;
import meridian.gateway.iso.Translator;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// Answers one transaction of a bank's pacs.028, as a rule of a [FactSheet].
record Statuses(StatusRequest request, Originals originals, Translator translator, SaltKeys keys) {
    /// Pending: it asks about a message that moves no money, such as a recall.
    static final String NOT_A_PAYMENT = "not_a_payment";

    private static final Sides EITHER_WAY = new Sides(Sides.ANY, true, true, false, true);

    /// @param subject what to look for first, or null
    Pacs002.Entry of(@Nullable Original subject) {
        UUID id = subject == null ? null : idOf(subject);
        Sides sides = request.sidesAt(originals.bank(), translator);
        if (sides == null) return request.pending(id, Obstacle.UNKNOWN_BANK.label());
        try {
            return Optional.ofNullable(subject)
                    .flatMap(given -> about(given, sides))
                    .or(() -> request.isAbout(Kind.RETURN) ? aboutWhatItQuotes(sides) : Optional.empty())
                    .orElseGet(() -> request.pending(id, whyNotFound()));
        } catch (CompletionException failure) {
            return request.pending(id, LedgerCalls.whyStillOpen(failure).orElseThrow(() -> failure));
        }
    }

    private String whyNotFound() {
        return !request.isAbout(Kind.RETURN) && originals.isBeyondHorizon(request.original())
                ? Obstacle.BEYOND_HORIZON.label()
                : request.whyUnsettled();
    }

    @Nullable
    UUID idOf(Original subject) {
        return subject.ids(originals.genesis().roster()).stream().findFirst().orElse(null);
    }

    /// Empty only if this bank has no such payment in either direction.
    private Optional<Pacs002.Entry> about(Original subject, Sides sides) {
        var search = new StatusSearch(this, subject, sides);
        return search.answer().or(() -> search.answerElsewhere(new StatusSearch(this, subject, EITHER_WAY).legs()));
    }

    /// For a return that its payment's id does not find. The request may give its payment's place, or the return's
    /// own id or place.
    private Optional<Pacs002.Entry> aboutWhatItQuotes(Sides sides) {
        List<Leg> legs = new StatusSearch(this, request.idAndPlace(), EITHER_WAY).legs();
        Optional<Pacs002.Entry> found = request.original().id() == null && !legs.isEmpty()
                ? about(request.returnOf(legs.getFirst().id()), sides)
                : Optional.empty();
        for (Leg leg : legs) found = found.or(() -> aboutIfItIsAReturn(leg, sides));
        return found;
    }

    /// Only a paid return's long seal tells it from a payment with no UETR.
    private Optional<Pacs002.Entry> aboutIfItIsAReturn(Leg leg, Sides sides) {
        if (!leg.hasDerivedId() || !leg.isSealed()) return Optional.empty();
        var unsure = Optional.of(request.pending(leg.id(), Settlement.CONTENT_NOT_COMPARED));
        if (!leg.isPaid()) return unsure;
        if (!(originals.sheet().get(new Wanted.OperationAt(leg.place())) instanceof Operation.Transfer paid))
            return Optional.empty();
        if (IdentifierCheck.isOfReturn(paid.reference())) return about(request.returnUnder(leg.id()), sides);
        return !paid.reference().isLongSeal() && Seal.isAccepted(paid.reference()) ? unsure : Optional.empty();
    }
}
