package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.OptionalInt;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.gateway.iso.MeaningCheck.Finding;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// Decides whether the operation that the ledger holds under a transaction's id is that very transaction.
record Likeness(Instruction sent, Stored stored, SaltKeys keys, EarlierReleases earlier) {
    /// Pending: the transfer was sealed with a secret that this gateway lacks.
    static final String SALT_KEY_MISSING = "salt_key_missing";

    /// Ends the reason of a transaction that cannot be compared, and may be what was paid under its id.
    private static final String ALREADY_APPLIED = ", but this id has already applied";

    static Settlement judge(Instruction sent, Stored stored, SaltKeys keys, EarlierReleases earlier) {
        return new Likeness(sent, stored, keys, earlier).judge();
    }

    private Settlement judge() {
        return switch (stored.operation()) {
            case Operation.Transfer transfer
            when transfer.amount() == sent.amount() ->
                transfer.reference().isEmpty() ? judgeUnsealed(transfer) : judgeSealed(transfer);
            // The payee's bank may yet post it, or may have.
            case Operation.Hold hold
            when hold.amount() == sent.amount() && mayHaveMoved(hold.from(), hold.to()) -> undecided();
            case Operation.Cancel cancel ->
                cancel.reference().isEmpty() ? judgeBareCancel() : judgeRejection(cancel.reference());
            default -> duplicate();
        };
    }

    private Settlement judgeSealed(Operation.Transfer transfer) {
        Settlement found = judgeSeal(transfer.reference(), stored.outcome().reason());
        if (found == null) found = judgeMeaning(transfer);
        // The directory may have changed since.
        boolean areAsSent = transfer.from().equals(sent.from()) && transfer.to().equals(sent.to());
        if (areAsSent || !found.answer().status().isCertified()) return found;
        return new Settlement(found.id(), found.answer(), found.salt(), transfer, "", "");
    }

    /// For a seal of other content. No salt is given, since none opens it with this text.
    private Settlement judgeMeaning(Operation.Transfer transfer) {
        Reference reference = transfer.reference();
        OptionalInt keyId = Seal.keyIdOf(reference);
        Seal own = keyId.isEmpty() ? null : keys.sealWith(keyId.getAsInt(), sent.content());
        boolean mayHavePaid = mayHaveMoved(transfer.from(), transfer.to());
        if (own == null) return mayHavePaid ? undecided() : duplicate();
        Finding found = MeaningCheck.compare(reference, sent.variants().meanings(), own.checkKey());
        ZonedDates dates = sent.variants().zonedDates();
        if (found == Finding.NOTHING && dates != null) {
            boolean isSame = dates.contents()
                    .anyMatch(content -> requireNonNull(keys.sealWith(keyId.getAsInt(), content))
                            .matches(reference));
            if (isSame) found = Finding.SAME;
        }
        return switch (found) {
            case SAME -> replayed(stored.outcome().reason(), "");
            case SAME_BUT_FOR_TIMES -> stored.outcome().isApplied() ? undecided() : duplicate();
            case NOTHING -> mayHavePaid ? undecided() : duplicate();
            case ANOTHER ->
                mayHavePaid && sent.variants().mayBeOfAnotherVersionThan(reference) ? undecided() : duplicate();
        };
    }

    /// A rejection from before 3.0.0 has no reason, so the present one is all there is.
    private Settlement judgeRejection(Reference seal) {
        Optional<Obstacle> sealed = Seal.reasonIn(seal);
        if (sealed.filter(Obstacle::onlyHeldAPlace).isPresent()) return duplicate();
        String reason = sealed.or(this::presentCause).map(Obstacle::label).orElse("");
        Settlement found = judgeSeal(seal, reason);
        if (found != null) return found;
        boolean isTwins = sent.twins().byId() && sealed.equals(Optional.of(Obstacle.IDENTIFIERS_NOT_UNIQUE));
        return isTwins ? replayed(reason, "") : duplicate();
    }

    /// Release 1.0.0 rejected by a bare cancel, which from any later one is the bank's own.
    private Settlement judgeBareCancel() {
        Optional<Obstacle> cause = presentCause().filter(_ -> stored.isOfFirstRelease());
        return replayed(cause.map(Obstacle::label).orElse(stored.outcome().reason()), "");
    }

    private Optional<Obstacle> presentCause() {
        return Optional.ofNullable(sent.obstacle()).filter(Obstacle::canReject);
    }

    /// Null if it is no seal of this transaction.
    private @Nullable Settlement judgeSeal(Reference reference, String reason) {
        OptionalInt keyId = Seal.keyIdOf(reference);
        if (keyId.isEmpty()) return null;
        for (Hash content : sent.contents()) {
            Seal seal = keys.sealWith(keyId.getAsInt(), content);
            if (seal == null) return Settlement.uncertified(stored.id(), Status.PENDING, SALT_KEY_MISSING);
            if (seal.matches(reference))
                return replayed(seal.reasonOf(reference).orElse(reason), seal.salt());
        }
        return null;
    }

    /// A transfer from JSON, or one of an earlier release.
    private Settlement judgeUnsealed(Operation.Transfer transfer) {
        if (transfer.linked() || transfer.deadlineMs() != Operation.NO_DEADLINE) {
            return mayHaveMoved(transfer.from(), transfer.to()) ? undecided() : duplicate();
        }
        if (!stored.outcome().isApplied()) {
            boolean isAlike = givesBothAccounts() && hasAccounts(transfer.from(), transfer.to());
            return isAlike ? replayed(stored.outcome().reason(), "") : duplicate();
        }
        if (!mayHaveMoved(transfer.from(), transfer.to())) return duplicate();
        if (!hasAccounts(transfer.from(), transfer.to())) return undecided();
        if (sent.from() == null || sent.to() == null) {
            // With no obstacle, the payee's bank is to name the account.
            if (sent.obstacle() == null) return undecided();
            return Settlement.uncertified(
                    stored.id(), Status.INVALID, sent.obstacle().label() + ALREADY_APPLIED);
        }
        return earlier.paidWithNoSeal(sent, stored) ? replayed(Settlement.CONTENT_NOT_COMPARED, "") : undecided();
    }

    /// Whether the stored operation applied, between accounts that may have been this transaction's at the time.
    private boolean mayHaveMoved(AccountId from, AccountId to) {
        return stored.outcome().isApplied()
                && givesBothAccounts()
                && (sent.variants().isListed() || hasAccounts(from, to));
    }

    private boolean givesBothAccounts() {
        return sent.obstacle() != Obstacle.NO_PAYER_ACCOUNT && sent.obstacle() != Obstacle.NO_PAYEE_ACCOUNT;
    }

    private boolean hasAccounts(AccountId from, AccountId to) {
        return (sent.from() == null || sent.from().equals(from))
                && (sent.to() == null || sent.to().equals(to));
    }

    private Settlement duplicate() {
        return Settlement.uncertified(stored.id(), Status.CONFLICT, Reasons.ID_REUSED);
    }

    /// Neither settled nor rejected: it may be what was paid, and a rejection would have it paid again.
    private Settlement undecided() {
        return Settlement.uncertified(stored.id(), Status.INVALID, Settlement.CONTENT_NOT_COMPARED + ALREADY_APPLIED);
    }

    /// What was stored is known from a receipt, and so from the COMMIT certificate.
    private Settlement replayed(String reason, String salt) {
        Answer outcome = stored.outcome();
        var answer = new Answer(outcome.status(), reason, outcome.height(), outcome.index(), true, Basis.COMMIT);
        return new Settlement(stored.id(), answer, salt);
    }
}
