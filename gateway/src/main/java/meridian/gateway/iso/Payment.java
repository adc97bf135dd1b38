package meridian.gateway.iso;

import meridian.gateway.iso.Message.Transaction;

/// A transaction as it was written, and in this ledger's terms as far as it has any.
///
/// @param payerBank see [Payers#bankOf]. Negative if there is none
/// @param listedBank where the directory has it, which is where an earlier release may have paid it. Likewise
public record Payment(
        Message message, Transaction transaction, int payerBank, int listedBank, Instruction instruction) {
    /// The bank that is likeliest to have a word on it, or a negative number.
    public int bankToAsk() {
        return payerBank >= 0 ? payerBank : listedBank;
    }

    /// What the gateway of this bank is to settle. Any but the payer's only says whether it has paid.
    public Instruction instructionAt(int bank) {
        if (payerBank >= 0 && payerBank == bank) return instruction;
        Obstacle why = Obstacle.FOREIGN_ACCOUNT;
        if (bankToAsk() < 0) why = Obstacle.UNKNOWN_PAYER_BANK;
        else if (listedBank == bank) why = payerBank < 0 ? Obstacle.AGENT_NOT_REGISTERED : Obstacle.OTHER_PAYER;
        return bankToAsk() == bank
                ? instruction.with(instruction.from(), instruction.to(), why)
                : instruction.with(null, null, why);
    }
}
