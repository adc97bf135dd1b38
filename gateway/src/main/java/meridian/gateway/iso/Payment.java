package meridian.gateway.iso;

import meridian.gateway.iso.Message.Transaction;

/// A transaction as it was written, and in this ledger's terms as far as it has any.
///
/// @param payerBank the only bank that may pay or reject it: see [AgentHistory]. Negative if the debtor's agent has
///     never been known, or the roster lacks that bank
public record Payment(Message message, Transaction transaction, int payerBank, Instruction instruction) {
    /// What the gateway of this bank is to settle.
    public Instruction instructionAt(int bank) {
        if (payerBank < 0 || payerBank == bank) return instruction;
        return instruction.asQuestion(hasMovedDebtor() ? Obstacle.ASK_FORMER_BANK : Obstacle.FOREIGN_ACCOUNT);
    }

    public boolean hasMovedDebtor() {
        return instruction.obstacle() == Obstacle.DEBTOR_MOVED;
    }
}
