package meridian.gateway.iso;

import meridian.gateway.iso.Message.Transaction;

/// A transaction as it was written, and in this ledger's terms as far as it has any.
///
/// @param payerBank where the directory has the debtor's agent. Negative if it is unknown
public record Payment(Message message, Transaction transaction, int payerBank, Instruction instruction) {
    /// What the gateway of this bank is to settle.
    public Instruction instructionAt(int bank) {
        if (payerBank == bank) return instruction;
        return instruction.asQuestion(payerBank < 0 ? Obstacle.UNKNOWN_PAYER_BANK : Obstacle.FOREIGN_ACCOUNT);
    }
}
