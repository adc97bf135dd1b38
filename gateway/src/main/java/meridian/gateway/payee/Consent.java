package meridian.gateway.payee;

import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;
/// What has been said of an offer. It passes from each copy to the next.
///
/// @param code the reason of a rejection, or empty
/// @param account to credit. Null until the directory or the bank's system has named one
/// @param wasAdmitted whether a copy has passed the gateway's checks, so that the bank's system may have it

record Consent(Said said, String code, @Nullable AccountId account, boolean wasAdmitted) {
    static final Consent OPEN = new Consent(Said.NOTHING, "", null, false);

    private static final String NO_SUCH_ACCOUNT = "AC03";

    enum Said {
        NOTHING,
        ACCEPTED,
        REJECTED,
        /// By the gateway, before any verdict. A copy with a later deadline is checked anew.
        REFUSED,
        /// By the gateway, after an acceptance.
        OVERRULED
    }

    static Consent ofNew(OfferTerms offer) {
        return offer.needsNoVerdict() ? OPEN.judged("", null) : OPEN;
    }

    /// For a copy with a later deadline.
    Consent inherited() {
        return said == Said.REFUSED ? new Consent(Said.NOTHING, "", null, wasAdmitted) : this;
    }

    /// The first verdict stands. One that has crossed the gateway's refusal makes that final.
    ///
    /// @param reason empty for an acceptance
    /// @param named to credit in place of the directory's
    Consent judged(String reason, @Nullable AccountId named) {
        return switch (said) {
            case NOTHING ->
                new Consent(
                        reason.isEmpty() ? Said.ACCEPTED : Said.REJECTED,
                        reason,
                        named == null ? account : named,
                        wasAdmitted);
            case REFUSED -> new Consent(reason.isEmpty() ? Said.OVERRULED : Said.REJECTED, code, account, wasAdmitted);
            case ACCEPTED, REJECTED, OVERRULED -> this;
        };
    }

    Consent refused(String reason) {
        Said now = switch (said) {
            case NOTHING, REFUSED -> Said.REFUSED;
            case ACCEPTED, OVERRULED -> Said.OVERRULED;
            case REJECTED -> Said.REJECTED;
        };
        return new Consent(now, reason, account, wasAdmitted);
    }

    /// @param listed the directory's account
    Consent admitted(@Nullable AccountId listed) {
        return new Consent(said, code, account == null ? listed : account, true);
    }

    /// Of an offer that is admitted: an acceptance that has no account is a rejection.
    Consent ifCreditable() {
        return isAcceptance() && account == null ? new Consent(Said.REJECTED, NO_SUCH_ACCOUNT, null, true) : this;
    }

    boolean isOpen() {
        return said == Said.NOTHING;
    }

    boolean isAcceptance() {
        return said == Said.ACCEPTED;
    }

    boolean isRejection() {
        return !isOpen() && !isAcceptance();
    }

    /// Whether this gateway or another of the bank's may have set out to accept it.
    boolean mayHaveBeenCleared() {
        return said != Said.REJECTED && said != Said.REFUSED;
    }

    /// Whether the bank's system may ask about it. Another of the bank's gateways may have handed it out.
    boolean mayConcernSystem(OfferTerms offer) {
        return wasAdmitted || (!isOpen() && said != Said.REFUSED && !offer.needsNoVerdict());
    }
}
