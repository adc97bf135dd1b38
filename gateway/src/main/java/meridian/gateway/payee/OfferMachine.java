package meridian.gateway.payee;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.payee.OfferEvent.Rival;
import meridian.gateway.payee.OfferRouting.Placement;
import meridian.gateway.payee.OfferStage.Accepted;
import meridian.gateway.payee.OfferStage.Behind;
import meridian.gateway.payee.OfferStage.Checking;
import meridian.gateway.payee.OfferStage.Clearing;
import meridian.gateway.payee.OfferStage.Ended;
import meridian.gateway.payee.OfferStage.Forgotten;
import meridian.gateway.payee.OfferStage.Held;
import meridian.gateway.payee.OfferStage.Overdue;
import meridian.gateway.payee.OfferStage.Rejected;
import meridian.gateway.payee.OfferStage.Shown;
import meridian.gateway.payee.OfferStage.Text;
import meridian.gateway.payee.OfferStage.Unchecked;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Fates;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// Every rule of one offer at its payee: [#next] takes a stage and an event to the next stage and to effects. An
/// offer ends only by the certified use of its id, never by a verdict or a deadline.
record OfferMachine(OfferTerms offer, Consumer<OfferEffect> effects) {
    private static final String DUPLICATE = "AM05";
    private static final String TOO_LATE = "AB05";

    /// @param consent that of a new offer, or what an earlier copy has left
    OfferStage first(Consent consent, Text text) {
        if (!consent.isRejection()) return check(consent, text);
        effects.accept(new OfferEffect.Look());
        return reject(consent);
    }

    /// Gives the very stage back if nothing changes.
    OfferStage next(OfferStage stage, OfferEvent event) {
        if (stage.isOver()) return stage;
        return switch (event) {
            case OfferEvent.Repeated() -> repeated(stage);
            case OfferEvent.Proven(List<Fate> fates) -> proven(stage, fates);
            case OfferEvent.Unused(Rival rival, Placement placement) ->
                stage instanceof Checking checking ? checked(checking, rival, placement) : stage;
            case OfferEvent.TooSoon() ->
                stage instanceof Checking(Consent consent, Text text) ? new Held(consent, text) : stage;
            case OfferEvent.Woken() ->
                stage instanceof Unchecked waiting && !(stage instanceof Checking)
                        ? check(waiting.consent(), waiting.text())
                        : stage;
            case OfferEvent.Judged(String code, AccountId account) ->
                judged(stage, stage.consent().judged(code, account));
            case OfferEvent.Cleared cleared ->
                stage instanceof Clearing(Consent consent) ? accept(consent, cleared.sight()) : stage;
            case OfferEvent.Lapsed() -> stage.isInTime() ? lapse(stage.consent()) : stage;
            case OfferEvent.Unpaid(Fate fate) -> unpaid(stage.consent(), fate);
            case OfferEvent.Evicted() -> stage instanceof Overdue(Consent consent) ? new Forgotten(consent) : stage;
        };
    }

    /// A verdict can be lost with its line, and an acceptance can grow too old to be used.
    private OfferStage repeated(OfferStage stage) {
        Consent consent = stage.consent();
        if (consent.isRejection()) sayNo(consent.code());
        return stage instanceof Accepted ? answer(consent) : stage;
    }

    private OfferStage proven(OfferStage stage, List<Fate> fates) {
        if (fates.isEmpty()) return stage;
        Fate fate = Fates.of(offer.ticket(), offer.amount(), fates);
        if (fate != null) {
            // Its payer may not know what became of the id, and finds out when it tries to cancel it.
            if (stage instanceof Unchecked)
                sayNo(fate.isCredit() ? DUPLICATE : fate.verdict().code());
            return end(stage.consent(), fate);
        }
        if (fates.stream().noneMatch(offer::wasPaidBy)) return stage;
        Consent refused = stage.consent().refused(DUPLICATE);
        return stage instanceof Overdue ? new Overdue(refused) : reject(refused);
    }

    private OfferStage checked(Checking stage, Rival rival, Placement placement) {
        Consent consent = stage.consent();
        // Only an earlier release makes one with a short ref, while it has no proof of version 4 of the rules.
        if (!offer.ticket().ref().isLong()) return reject(consent.refused(TOO_LATE));
        // The system sees one offer of a payment at a time, but may have had this one from another gateway.
        boolean isChosen = consent.isAcceptance() && !offer.needsNoVerdict();
        if (rival == Rival.ACCEPTED || (rival == Rival.SHOWN && !isChosen)) return new Behind(consent, stage.text());
        return switch (placement) {
            case Placement.Unknown() -> new Held(consent, stage.text());
            case Placement.Unreadable _ -> new Forgotten(consent);
            case Placement.Misrouted(String code) -> reject(consent.refused(code));
            case Placement.Here(AccountId account) ->
                consent.isOpen()
                        ? new Shown(consent.admitted(account), stage.text().xml())
                        : answer(consent.admitted(account));
        };
    }

    private OfferStage judged(OfferStage stage, Consent consent) {
        if (consent.equals(stage.consent())) return stage;
        return switch (stage) {
            case Unchecked _ when consent.isRejection() -> reject(consent);
            case Checking checking -> new Checking(consent, checking.text());
            case Unchecked waiting -> check(consent, waiting.text());
            case Shown _ -> answer(consent);
            case Rejected _ -> new Rejected(consent);
            case Overdue _ -> new Overdue(consent);
            case Clearing _, Accepted _, Ended _, Forgotten _ -> stage;
        };
    }

    private OfferStage check(Consent consent, Text text) {
        effects.accept(new OfferEffect.Look());
        return new Checking(consent, text);
    }

    /// Of an offer that is admitted and has a verdict.
    private OfferStage answer(Consent given) {
        Consent consent = given.ifCreditable();
        if (consent.isRejection()) return reject(consent);
        effects.accept(new OfferEffect.Clear());
        return new Clearing(consent);
    }

    /// The ledger can check nothing of a payment that has no name.
    private OfferStage accept(Consent consent, SignedVerdict.@Nullable Sight sight) {
        Ticket ticket = offer.ticket();
        long account = requireNonNull(consent.account()).number();
        effects.accept(new OfferEffect.Say(new SignedVerdict.Word(
                ticket.ref(), "", account, ticket.deadlineMs(), offer.isNamed() ? sight : null)));
        return new Accepted(consent);
    }

    /// It overrules an acceptance that has not left yet.
    private OfferStage reject(Consent consent) {
        sayNo(consent.code());
        return new Rejected(consent);
    }

    private void sayNo(String code) {
        effects.accept(new OfferEffect.Say(new SignedVerdict.Word(offer.ticket().ref(), code, 0, 0)));
    }

    /// The end of another offer under its id may have ended it too, which only the store shows.
    private OfferStage lapse(Consent consent) {
        if (!consent.mayConcernSystem(offer)) return new Forgotten(consent);
        effects.accept(new OfferEffect.Look());
        return new Overdue(consent);
    }

    private OfferStage unpaid(Consent consent, Fate fate) {
        if (consent.mayHaveBeenCleared()) effects.accept(new OfferEffect.Release());
        return end(consent, fate);
    }

    private OfferStage end(Consent consent, Fate fate) {
        if (fate.isCredit()) effects.accept(new OfferEffect.KeepGist(fate));
        else if (consent.mayConcernSystem(offer)) effects.accept(new OfferEffect.Remember(fate));
        return new Ended(consent, fate);
    }
}
