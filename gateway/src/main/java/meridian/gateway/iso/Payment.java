package meridian.gateway.iso;

import meridian.gateway.iso.Message.Transaction;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// A transaction as it was written, and in this ledger's terms as far as it has any.
///
/// @param payerBank negative if the debtor's agent is unknown
public record Payment(Message message, Transaction transaction, int payerBank, Instruction instruction) {
    /// Whether its debtor's agent is the name or BIC that the paying bank has in the genesis. No row may contradict
    /// those, so no directory has had another bank pay it.
    public boolean hasFixedBank(Roster founders) {
        if (payerBank < 0 || !founders.hasBank(payerBank)) return false;
        Bank bank = founders.bank(payerBank);
        Message.Party debtor = transaction.debtor();
        return bank.name().equals(debtor.memberId())
                || bank.name().equals(debtor.otherAgent())
                || (bank.bic() != null && Identifiers.fullBic(bank.bic()).equals(Identifiers.fullBic(debtor.bic())));
    }
}
