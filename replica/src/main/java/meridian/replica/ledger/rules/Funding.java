package meridian.replica.ledger.rules;

import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Parameter;
import meridian.replica.ledger.tree.RecordTree;

/// Money entering and leaving the ledger, once for each reference and only with enough [Approvals].
final class Funding {
    static final int SETTLEMENT_BYTES = 1 + Reference.MAX_BYTES;

    private final Approvals approvals;
    private final RecordTree settlements;
    private final Set<byte[]> settled = new TreeSet<>(Arrays::compare);
    private final Accounts accounts;
    private long supply;

    Funding(Approvals approvals, RecordTree settlements, Accounts accounts, long supply) {
        this.approvals = approvals;
        this.settlements = settlements;
        this.accounts = accounts;
        this.supply = supply;
        for (int i = 0; i < settlements.size(); i++) settled.add(settlements.copyOf(i));
    }

    long supply() {
        return supply;
    }

    void restore(long earlierSupply) {
        supply = earlierSupply;
    }

    /// Approves, issues or redeems. A decline uses up neither the reference nor the approvals.
    Outcome apply(int bank, Operation.Funding funding, Law law) {
        if (funding.kind().isApproval() && !law.governs(bank)) return Outcome.NOT_A_GOVERNOR;
        if (funding.amount() <= 0) return Outcome.INVALID_AMOUNT;
        byte[] reference = Arrays.copyOf(funding.reference().encoded(), SETTLEMENT_BYTES);
        if (settled.contains(reference)) return Outcome.REFERENCE_USED;
        if (funding.kind().isApproval()) return approvals.add(bank, funding, law);
        if (!approvals.suffice(funding, law)) return Outcome.NOT_APPROVED;
        long slot = accounts.find(funding.account().key());
        boolean issue = funding.kind() == Kind.ISSUE;
        Outcome outcome = issue ? checkIssue(slot, funding.amount()) : checkRedemption(slot, funding);
        if (outcome != Outcome.APPLIED) return outcome;
        if (!law.isFirstVersion() && settled.size() >= law.get(Parameter.FUNDING_REFERENCES))
            return Outcome.QUOTA_EXCEEDED;
        long change = issue ? funding.amount() : -funding.amount();
        supply += change;
        accounts.post(slot, change);
        approvals.useUp(funding, law);
        useUp(reference);
        return Outcome.APPLIED;
    }

    private Outcome checkIssue(long slot, long amount) {
        Outcome payee = accounts.asPayee(slot);
        return payee == Outcome.APPLIED && amount > Long.MAX_VALUE - supply ? Outcome.OVERFLOW : payee;
    }

    private Outcome checkRedemption(long slot, Operation.Funding redemption) {
        Outcome payer = accounts.asPayer(slot);
        if (payer != Outcome.APPLIED) return payer;
        return redemption.amount()
                        > accounts.available(slot, redemption.account().key())
                ? Outcome.INSUFFICIENT_FUNDS
                : payer;
    }

    private void useUp(byte[] reference) {
        int record = settlements.append();
        System.arraycopy(reference, 0, settlements.edit(record), settlements.offset(record), SETTLEMENT_BYTES);
        settled.add(reference);
        settlements.onRollBack(() -> settled.remove(reference));
    }
}
