package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.client.Reasons;
import meridian.client.core.Gateway;
import meridian.gateway.courier.Courier;
import meridian.gateway.courier.KeptMarks;
import meridian.gateway.iso.IdentifierCheck;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.StatusRequest.Sides;
import meridian.gateway.iso.Stored;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.payee.Receiving;
import meridian.gateway.payer.Offers;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Answers a bank's pacs.028. It gathers every [Leg] that a request may mean, settled or on offer, and gives a final
/// status only if one is left that agrees with all that the request says.
public record Statuses(Gateway gateway, Loop loop, Originals originals, Offers offers, Receiving receiving) {
    /// Pending: it asks about a message that moves no money, such as a recall.
    private static final String NOT_A_PAYMENT = "not_a_payment";

    /// Pending: what has these identifiers and no UETR is rejected. A copy with a UETR has them too, and can be
    /// paid.
    private static final String REJECTED_WITHOUT_UETR = "rejected_without_uetr";

    /// Pending: the only payment that fits went the other way.
    private static final String OTHER_DIRECTION = "other_direction";

    private static final Sides EITHER_WAY = new Sides(Sides.ANY, true, true, false, true);

    /// Any thread may call it. It fails as a [Gateway]'s read does.
    public CompletableFuture<Pacs002.Entry> of(
            StatusRequest request, OwnIds ownIds, Translator translator, Duration timeout) {
        if (!request.isAboutMoney()) return completedFuture(request.pending(null, NOT_A_PAYMENT));
        Original subject = request.subject(gateway.genesis().roster());
        UUID id = subject == null ? null : idOf(subject);
        Sides sides = request.sidesAt(gateway.bank(), translator);
        if (sides == null) return completedFuture(request.pending(id, Obstacle.UNKNOWN_BANK.label()));
        var question = new Question(request, sides, ownIds, translator, timeout);
        return orElse(
                        subject == null ? nothing() : about(subject, question),
                        () -> request.isAbout(Kind.RETURN) ? aboutWhatItQuotes(question) : nothing())
                .thenApply(found -> found.orElseGet(() -> request.pending(id, request.whyUnsettled())))
                .exceptionallyCompose(failure -> LedgerCalls.whyStillOpen(failure)
                        .map(reason -> completedFuture(request.pending(id, reason)))
                        .orElseGet(() -> failedFuture(failure)));
    }

    private record Question(
            StatusRequest request, Sides sides, OwnIds ownIds, Translator translator, Duration timeout) {}

    /// Empty only if this bank has no such payment in either direction.
    private CompletableFuture<Optional<Pacs002.Entry>> about(Original subject, Question question) {
        var search = new Search(question, subject, question.sides);
        return orElse(
                search.legs()
                        .thenCompose(search::withOpenOffers)
                        .thenCombineAsync(search.announcement(), search::answer, question.ownIds.executor()),
                () -> new Search(question, subject, EITHER_WAY)
                        .legs()
                        .thenApplyAsync(search::answerElsewhere, question.ownIds.executor()));
    }

    /// For a return that its payment's id does not find. The request may give its payment's place, or the return's
    /// own id or place.
    private CompletableFuture<Optional<Pacs002.Entry>> aboutWhatItQuotes(Question question) {
        StatusRequest request = question.request;
        return new Search(question, request.idAndPlace(), EITHER_WAY).legs().thenCompose(legs -> {
            CompletableFuture<Optional<Pacs002.Entry>> found = nothing();
            if (request.original().id() == null && !legs.isEmpty())
                found = about(request.returnOf(legs.getFirst().id()), question);
            for (Leg leg : legs) found = orElse(found, () -> aboutIfItIsAReturn(leg, question));
            return found;
        });
    }

    /// Only a paid return's long seal tells it from a payment with no UETR.
    private CompletableFuture<Optional<Pacs002.Entry>> aboutIfItIsAReturn(Leg leg, Question question) {
        if (!leg.hasDerivedId() || !leg.isSealed()) return nothing();
        var unsure = completedFuture(Optional.of(question.request.pending(leg.id(), Settlement.CONTENT_NOT_COMPARED)));
        if (!leg.isPaid()) return unsure;
        return gateway.receiptAt(leg.place().height(), leg.place().index(), question.timeout)
                .thenCompose(receipt -> {
                    if (!(receipt.operation() instanceof Operation.Transfer paid)) return nothing();
                    if (IdentifierCheck.isOfReturn(paid.reference()))
                        return about(question.request.returnUnder(leg.id()), question);
                    return !paid.reference().isLongSeal() && Seal.isAccepted(paid.reference()) ? unsure : nothing();
                });
    }

    private @Nullable UUID idOf(Original subject) {
        return subject.ids(gateway.genesis().roster()).stream().findFirst().orElse(null);
    }

    private static CompletableFuture<Optional<Pacs002.Entry>> nothing() {
        return completedFuture(Optional.empty());
    }

    private static CompletableFuture<Optional<Pacs002.Entry>> orElse(
            CompletableFuture<Optional<Pacs002.Entry>> first,
            Supplier<CompletableFuture<Optional<Pacs002.Entry>>> second) {
        return first.thenCompose(found -> found.isPresent() ? completedFuture(found) : second.get());
    }

    private final class Search {
        private final Question question;
        private final StatusRequest request;
        private final Original subject;
        private final @Nullable UUID id;
        private final Sides sides;
        private final OwnIds ownIds;
        private final Translator translator;
        private final Duration timeout;
        private final int bank = gateway.bank();

        Search(Question question, Original subject, Sides sides) {
            this.question = question;
            this.subject = subject;
            this.sides = sides;
            id = idOf(subject);
            request = question.request;
            ownIds = question.ownIds;
            translator = question.translator;
            timeout = question.timeout;
        }

        CompletableFuture<List<Leg>> legs() {
            return originals.legsOf(subject, this::settledUnder, timeout);
        }

        CompletableFuture<List<Leg>> settledUnder(List<UUID> ids, boolean isTxId) {
            CompletableFuture<List<Leg>> inFeed = sides.mayBeOthers() || isTxId
                    ? originals.inFeed(ids, isTxId, timeout).thenCompose(this::withOwnLookedUp)
                    : completedFuture(List.of());
            return ownUnder(ids)
                    .thenCombine(inFeed, (own, others) -> between(Stream.concat(own.stream(), others.stream())));
        }

        CompletableFuture<List<Leg>> announcement() {
            UUID aside = request.announcementId();
            return ownUnder(aside == null ? List.of() : List.of(aside));
        }

        private CompletableFuture<List<Leg>> ownUnder(List<UUID> ids) {
            return ownIds.firstStored(sides.mayBeOwn() ? ids : List.of(), timeout)
                    .thenCompose(found -> found.map(
                                    own -> verdictOf(own).thenApply(verdict -> List.of(Leg.of(own, verdict, bank))))
                            .orElse(completedFuture(List.of())))
                    .exceptionallyCompose(
                            failure -> LedgerCalls.whyStillOpen(failure).equals(Optional.of(Reasons.ID_EXPIRED))
                                    ? completedFuture(List.of(Leg.ofForgotten(bank, ids.getFirst())))
                                    : failedFuture(failure));
        }

        /// Its sender stops at `ACSC`, and only a resend could bring back a message that is lost.
        private CompletableFuture<Verdict> verdictOf(Stored own) {
            Verdict verdict = StatusRequest.verdictOf(own, ownIds.keys());
            boolean hasMessage = own.outcome().isApplied()
                    && own.operation() instanceof Operation.Transfer paid
                    && IdentifierCheck.announcesMessage(paid.reference());
            if (!hasMessage) return completedFuture(verdict);
            return new KeptMarks(gateway)
                    .isSet(own.id(), timeout)
                    .thenApply(isKept -> isKept ? verdict : Verdict.pending(Courier.NOT_SAVED));
        }

        /// The feed does not show whether a message is safe.
        private CompletableFuture<List<Leg>> withOwnLookedUp(List<Leg> inFeed) {
            List<Leg> own = inFeed.stream()
                    .filter(leg -> leg.payer() == bank && leg.doubt() == null)
                    .toList();
            CompletableFuture<List<Leg>> all = completedFuture(inFeed);
            for (Leg leg : own)
                all = all.thenCombine(
                        ownUnder(List.of(leg.id())),
                        (rest, one) -> Leg.distinct(Stream.concat(one.stream(), rest.stream())));
            return all;
        }

        /// A cancel may be that of the leg onward, while the leg to this bank is on offer at another of its
        /// gateways. So that offer gets the time to come here too.
        CompletableFuture<List<Leg>> withOpenOffers(List<Leg> settled) {
            UUID under = id;
            if (under == null || subject.placeInLedger().isPresent()) return completedFuture(settled);
            boolean isInDoubt = sides.mayBeOthers()
                    && settled.size() == 1
                    && settled.getFirst().payee() < 0;
            return CompletableFuture.supplyAsync(
                    () -> between(Stream.of(
                                    settled.stream(),
                                    offers.openUnder(under).stream()
                                            .map(own -> Leg.ofOpenOffer(bank, under, own.payee(), own.amount())),
                                    receiving.openUnder(under).stream()
                                            .map(its -> Leg.ofOpenOffer(its.payer(), under, bank, its.amount())),
                                    // One may have ended meanwhile.
                                    sides.mayBeOthers()
                                            ? originals.credits().fatesOf(under).stream()
                                                    .map(fate -> Leg.of(fate, bank))
                                            : Stream.<Leg>of())
                            .flatMap(legs -> legs)),
                    task -> loop.after(isInDoubt ? receiving.arrivalNanos() : 0, task));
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
                    var itsWay = new Search(question, subject, new Sides(other, isOwn, !isOwn, false, isOwn));
                    return itsWay.answer(itsWay.between(legs.stream()), List.of());
                } else if (legs.stream()
                        .noneMatch(later -> request.quotesAgentsOf(later.payer(), later.payee(), translator))) {
                    return Optional.of(request.pending(id, OTHER_DIRECTION));
                }
            }
            return Optional.empty();
        }

        Optional<Pacs002.Entry> answer(List<Leg> found, List<Leg> announcement) {
            List<Leg> legs = Stream.concat(
                            found.stream(),
                            announcement.stream()
                                    .filter(_ -> found.isEmpty()
                                            || request.isAbout(Kind.PAYMENT)
                                            || subject.placeInLedger().isPresent())
                                    .filter(leg ->
                                            subject.placeInLedger().stream().allMatch(leg.place()::equals)))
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
            if (from != null && request.namesAnotherThan(from, translator))
                return Obstacle.CONFLICTING_IDENTIFIERS.label();
            // The bank's own rejection holds for any amount, since the id is used up.
            boolean isOwnRejection = leg.payer() == bank && leg.verdict().isRejection() && !sides.mayBeOthers();
            if (leg.amount() > 0
                    && !isOwnRejection
                    && !subject.particulars().mayHaveAmount(leg.amount(), gateway.genesis()))
                return Obstacle.OTHER_AMOUNT.label();
            boolean saysMore = !sides.mayBeOwn()
                    || subject.placeInLedger().isPresent()
                    || !subject.particulars().sums().isEmpty();
            boolean mayBeOfAMessage = leg.id().version() == 4 || leg.id().version() == 8;
            return leg.isSealed() || saysMore || !mayBeOfAMessage ? null : Settlement.CONTENT_NOT_COMPARED;
        }
    }
}
