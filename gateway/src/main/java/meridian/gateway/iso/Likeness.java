package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;

import java.util.OptionalInt;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// Decides whether the operation that the ledger holds under a transaction's id is that very transaction.
final class Likeness {
    /// Pending: the transfer was sealed with a secret that this gateway lacks.
    private static final String SALT_KEY_MISSING = "salt_key_missing";

    private static final Settlement DUPLICATE = Settlement.uncertified(Status.CONFLICT, Reasons.ID_REUSED);

    private Likeness() {}

    /// @param outcome of `stored`
    static Settlement judge(Instruction sent, Operation stored, Answer outcome, SaltKeys keys) {
        return switch (stored) {
            case Operation.Transfer transfer
            when transfer.amount() == sent.amount() ->
                transfer.reference().isEmpty()
                        ? judgeUnsealed(sent, transfer, outcome)
                        : judgeSealed(sent, transfer.reference(), outcome, keys);
            case Operation.Cancel cancel ->
                cancel.reference().isEmpty()
                        ? new Settlement(replayed(outcome, outcome.reason()), "")
                        : judgeSealed(sent, cancel.reference(), outcome, keys);
            default -> DUPLICATE;
        };
    }

    private static Settlement judgeSealed(Instruction sent, Reference stored, Answer outcome, SaltKeys keys) {
        OptionalInt keyId = Seal.keyIdOf(stored);
        if (keyId.isEmpty()) return DUPLICATE;
        Seal seal = keys.sealWith(keyId.getAsInt(), sent.content());
        if (seal == null) return Settlement.uncertified(Status.PENDING, SALT_KEY_MISSING);
        // The accounts may differ, as the directory may have changed since.
        if (!seal.reference().equals(stored)) return DUPLICATE;
        return new Settlement(replayed(outcome, outcome.reason()), seal.salt());
    }

    /// Release 1.0.0 stored no more of a transaction than its accounts and its amount.
    private static Settlement judgeUnsealed(Instruction sent, Operation.Transfer stored, Answer outcome) {
        Obstacle obstacle = sent.obstacle();
        boolean couldBeIt = !stored.linked()
                && stored.deadlineMs() == Operation.NO_DEADLINE
                && obstacle != Obstacle.NO_PAYER_ACCOUNT
                && obstacle != Obstacle.NO_PAYEE_ACCOUNT
                && mayBe(sent.from(), stored.from())
                && mayBe(sent.to(), stored.to());
        if (!couldBeIt) return DUPLICATE;
        if (!outcome.isApplied()) return new Settlement(replayed(outcome, outcome.reason()), "");
        if (sent.from() == null || sent.to() == null) {
            return Settlement.uncertified(
                    Status.INVALID, requireNonNull(obstacle).label() + ", but this id has already applied");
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
