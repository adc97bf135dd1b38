package meridian.gateway.payee;

import java.util.List;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;
/// One offer as the hub knows it: the stage that its shard last reported, and what the bank's system has had and
/// said. The hub decides which verdict is the first, and answers its call without waiting for the shard.

final class Listing {
    private static final String ACCEPTED = "accepted";
    private static final String REJECTED = "rejected";

    final OfferTerms terms;
    OfferStage stage;
    boolean wasHandedOut;

    /// The one that the record of payments has had with the offer.
    @Nullable
    AccountId recordedAccount;

    /// Whether a copy with a later deadline has taken its place.
    boolean isSucceeded;

    /// With the verdict that the hub has taken, which the shard's next stage will have too.
    private @Nullable Consent heard;

    /// What the bank's system has said, here or at a twin. Null until it has.
    TwinVerdicts.@Nullable Standing standing;

    Listing(OfferTerms terms, OfferStage stage) {
        this.terms = terms;
        this.stage = stage;
    }

    /// Goes on where a copy with an earlier deadline left off.
    void succeed(Listing earlier) {
        wasHandedOut = earlier.wasHandedOut;
        recordedAccount = earlier.recordedAccount;
        heard = earlier.heard;
        standing = earlier.standing;
        earlier.isSucceeded = true;
    }

    /// Of one that [#isWaiting].
    void hear(OfferEvent.Judged verdict) {
        Consent consent = stage.consent().judged(verdict.code(), verdict.account());
        heard = stage instanceof OfferStage.Shown ? consent.ifCreditable() : consent;
    }

    private Consent consent() {
        return heard != null && stage.consent().isOpen() ? heard : stage.consent();
    }

    @Nullable
    AccountId account() {
        return consent().account();
    }

    boolean isKnownToSystem() {
        return wasHandedOut || heard != null;
    }

    /// For a verdict.
    boolean isWaiting() {
        return !stage.isOver() && consent().isOpen();
    }

    boolean mayBePaid() {
        return stage instanceof OfferStage.Ended(var _, Fate fate)
                ? fate.isCredit()
                : consent().isAcceptance();
    }

    Pacs002.Entry status() {
        Fate fate = stage instanceof OfferStage.Ended ended ? ended.fate() : null;
        return new Pacs002.Entry(
                terms.id(),
                terms.messageId(),
                terms.version(),
                terms.references(),
                verdict(fate),
                List.of(),
                terms.ref(),
                fate == null ? 0 : fate.height(),
                fate == null ? 0 : fate.index(),
                "",
                "");
    }

    /// Whether a [#status] says that the offer is open, and has a verdict.
    static boolean saysTaken(Pacs002.Entry status) {
        String reason = status.verdict().detail();
        return reason.equals(ACCEPTED) || reason.equals(REJECTED);
    }

    /// Of one that is over. With no outcome, it is what its payer was told here, or was left to conclude.
    Verdict ending() {
        if (stage instanceof OfferStage.Ended(var _, Fate fate)) return fate.verdict();
        return consent().isRejection()
                ? Verdict.rejected(consent().code(), "rejected_by_payee")
                : Verdict.rejected("AB05", "payee_silent");
    }

    private Verdict verdict(@Nullable Fate fate) {
        Consent consent = consent();
        if (fate == null)
            return Verdict.pending(consent.isOpen() ? "no_verdict" : consent.isAcceptance() ? ACCEPTED : REJECTED);
        if (!fate.isCredit()) return fate.verdict();
        if (consent.said() == Consent.Said.REJECTED)
            return new Verdict(fate.verdict().status(), "", Fate.THOUGH_REJECTED);
        return isPaidElsewhere(fate)
                ? new Verdict(fate.verdict().status(), "", Fate.TO_ANOTHER_ACCOUNT)
                : fate.verdict();
    }

    boolean isPaidElsewhere(Fate credit) {
        AccountId account = account();
        return account != null && !account.equals(credit.account());
    }
}
