package meridian.gateway.iso;

import meridian.gateway.iso.Message.Transaction;

/// A transaction as it was written, and in this ledger's terms as far as it has any.
///
/// @param payerBank negative if the debtor's agent is unknown
public record Payment(Message message, Transaction transaction, int payerBank, Instruction instruction) {}
