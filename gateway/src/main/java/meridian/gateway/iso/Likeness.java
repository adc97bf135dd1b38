package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.OptionalInt;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// Decides whether the operation that the ledger holds under a transaction's id is that very transaction.
final class Likeness {
    /// Pending: the transfer was sealed with a secret that this gateway lacks.
    private static final String SALT_KEY_MISSING = "salt_key_missing";

    /// Ends the reason of a transaction that cannot be compared, and may be what was paid under its id.
    static final String ALREADY_APPLIED = ", but this id has already applied";

    static final Settlement DUPLICATE = Settlement.uncertified(Status.CONFLICT, Reasons.ID_REUSED);

    /// Neither settled nor rejected: it may be what was paid, and a rejection would have it paid again.
    static final Settlement UNDECIDED =
            Settlement.uncertified(Status.INVALID, Settlement.CONTENT_NOT_COMPARED + ALREADY_APPLIED);

    private Likeness() {}

    /// @param outcome of `stored`
    static Settlement judge(Instruction sent, Operation stored, Answer outcome, SaltKeys keys) {
        return switch (stored) {
            case Operation.Transfer transfer
            when transfer.amount() == sent.amount() ->
                transfer.reference().isEmpty()
                        ? judgeUnsealed(sent, transfer, outcome)
                        : judgeSealed(sent, transfer, outcome, keys);
            case Operation.Cancel cancel when Spacings.isPointer(cancel.reference()) -> Spacings.TAKEN;
            case Operation.Cancel cancel ->
                cancel.reference().isEmpty()
                        ? new Settlement(replayed(outcome, outcome.reason()), "")
                        : judgeSealed(sent, cancel.reference(), outcome, keys);
            default -> DUPLICATE;
        };
    }

    private static Settlement judgeSealed(Instruction sent, Operation.Transfer stored, Answer outcome, SaltKeys keys) {
        Settlement found = judgeSealed(sent, stored.reference(), outcome, keys);
        if (!found.equals(DUPLICATE)) return withAccounts(found, sent, stored);
        boolean mayBeOfAnotherVersion = sent.variants().mayBeOfAnotherVersionThan(stored.reference());
        return mayBeOfAnotherVersion && outcome.isApplied() && mayHaveHadAccountsOf(sent, stored)
                ? UNDECIDED
                : DUPLICATE;
    }

    private static Settlement judgeSealed(Instruction sent, Reference stored, Answer outcome, SaltKeys keys) {
        OptionalInt keyId = Seal.keyIdOf(stored);
        if (keyId.isEmpty()) return DUPLICATE;
        for (Hash content : sent.variants().after(sent.content())) {
            Seal seal = keys.sealWith(keyId.getAsInt(), content);
            if (seal == null) return Settlement.uncertified(Status.PENDING, SALT_KEY_MISSING);
            if (!seal.matches(stored)) continue;
            String reason = outcome.status() == Status.CANCELLED ? whyRejected(sent, stored) : outcome.reason();
            return new Settlement(replayed(outcome, reason), seal.salt());
        }
        return DUPLICATE;
    }

    /// A rejection from before 3.0.0 has no reason, so the present one is all there is.
    private static String whyRejected(Instruction sent, Reference stored) {
        return Seal.reasonIn(stored)
                .or(() -> Optional.ofNullable(sent.obstacle()).filter(Obstacle::canReject))
                .map(Obstacle::label)
                .orElse("");
    }

    /// The directory may have changed since.
    private static Settlement withAccounts(Settlement found, Instruction sent, Operation.Transfer stored) {
        boolean areAsSent = stored.from().equals(sent.from()) && stored.to().equals(sent.to());
        return areAsSent || found.salt().isEmpty() ? found : new Settlement(found.answer(), found.salt(), stored);
    }

    /// Whether a settlement stands only if release 1.0.0 made the transfer. Any later one would have sealed it.
    static boolean restsOnFirstRelease(Settlement found) {
        return found.answer().reason().equals(Settlement.CONTENT_NOT_COMPARED);
    }

    /// Release 1.0.0 rejected by a bare cancel, which from any later one is the bank's own. Null unless `stored` is
    /// such
    /// a cancel, and the transaction still has a cause.
    static @Nullable Settlement asFirstReleaseRejected(Instruction sent, Operation stored, Answer outcome) {
        if (!(stored instanceof Operation.Cancel cancel && cancel.reference().isEmpty())) return null;
        Obstacle cause = sent.obstacle();
        return cause == null || !cause.canReject() ? null : new Settlement(replayed(outcome, cause.label()), "");
    }

    /// Release 1.0.0 stored no more of a transaction than its accounts and its amount.
    static boolean couldBe(Instruction sent, Operation.Transfer unsealed) {
        return hasTermsOf(sent, unsealed) && hasAccountsOf(sent, unsealed);
    }

    private static boolean hasTermsOf(Instruction sent, Operation.Transfer unsealed) {
        return unsealed.amount() == sent.amount()
                && !unsealed.linked()
                && unsealed.deadlineMs() == Operation.NO_DEADLINE
                && sent.obstacle() != Obstacle.NO_PAYER_ACCOUNT
                && sent.obstacle() != Obstacle.NO_PAYEE_ACCOUNT;
    }

    private static boolean hasAccountsOf(Instruction sent, Operation.Transfer stored) {
        return mayBe(sent.from(), stored.from()) && mayBe(sent.to(), stored.to());
    }

    private static boolean mayHaveHadAccountsOf(Instruction sent, Operation.Transfer stored) {
        return sent.variants().isListed() || hasAccountsOf(sent, stored);
    }

    private static Settlement judgeUnsealed(Instruction sent, Operation.Transfer stored, Answer outcome) {
        if (!hasTermsOf(sent, stored) || !mayHaveHadAccountsOf(sent, stored)) return DUPLICATE;
        if (!hasAccountsOf(sent, stored)) return outcome.isApplied() ? UNDECIDED : DUPLICATE;
        if (!outcome.isApplied()) return new Settlement(replayed(outcome, outcome.reason()), "");
        if (sent.from() == null || sent.to() == null) {
            return Settlement.uncertified(
                    Status.INVALID, requireNonNull(sent.obstacle()).label() + ALREADY_APPLIED);
        }
        return new Settlement(replayed(outcome, Settlement.CONTENT_NOT_COMPARED), "");
    }

    private static boolean mayBe(@Nullable AccountId mapped, AccountId stored) {
        return mapped == null || mapped.equals(stored);
    }

    /// What was stored is known from a receipt, and so from the COMMIT certificate.
    private static Answer replayed(Answer outcome, String reason) {
        return new Answer(outcome.status(), reason, outcome.height(), outcome.index(), true, Basis.COMMIT);
    }
}
