package meridian.gateway.iso;

import java.time.Duration;
import meridian.gateway.iso.Message.Transaction;
import org.jspecify.annotations.Nullable;

/// A transaction as it was written, and in this ledger's terms as far as it has any.
///
/// @param payerBank see [Payers#bankOf]. Negative if there is none
/// @param listedBank where the directory has the agent that pays. Likewise
/// @param formerBank another than the payer at which a release up to 3.0.0 would have paid it. Likewise
/// @param payeeBank likewise
/// @param leeway null unless it may wait
public record Payment(
        Message message,
        Transaction transaction,
        int payerBank,
        int listedBank,
        int formerBank,
        int payeeBank,
        Instruction instruction,
        @Nullable Leeway leeway) {

    public Payment with(Instruction other) {
        return new Payment(message, transaction, payerBank, listedBank, formerBank, payeeBank, other, leeway);
    }

    /// With the deadline of its [Leeway], if it has one.
    public Payment atLeisure() {
        return leeway == null ? this : with(instruction.until(leeway.deadlineMs()));
    }

    /// Whether it could have had a [Leeway] by its date, under an earlier stamp.
    public boolean mayHaveBeenDated() {
        return transaction.route().haste() != Route.Haste.INSTANT
                && transaction.period().fromMs() > 0;
    }
    /// The deadline that it would have without the gateway's own limit for messages.
    public long ownDeadlineMs() {
        Period own = transaction.route().limit(transaction.period(), Duration.ZERO);
        return Math.max(instruction.deadlineMs(), own.untilMs());
    }

    public int bankOfAccounts() {
        return payerBank >= 0 ? payerBank : listedBank;
    }

    /// What the gateway of this bank is to settle. Any but the payer's only says whether it has paid.
    public Instruction instructionAt(int bank) {
        if (payerBank >= 0 && payerBank == bank) return instruction;
        Obstacle why = Obstacle.FOREIGN_ACCOUNT;
        if (bankOfAccounts() < 0) why = Obstacle.UNKNOWN_PAYER_BANK;
        else if (listedBank == bank) why = payerBank < 0 ? Obstacle.AGENT_NOT_REGISTERED : Obstacle.OTHER_PAYER;
        return bankOfAccounts() == bank
                ? instruction.with(instruction.from(), instruction.to(), why)
                : instruction.with(null, null, why);
    }
}
