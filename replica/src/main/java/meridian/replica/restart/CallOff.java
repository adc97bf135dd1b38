package meridian.replica.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Writer;

/// A bank's word that it stands by no confirmation in any ballot up to this number, and will give none.
public record CallOff(long ceremony, long number) implements Signable {
    /// Not yet known to be valid.
    public record Refusal(CallOff callOff, Approval approval) {}

    /// So many that too few banks are left even if f of them lie, and confirm after all.
    public static int needed(Roster roster) {
        long banks =
                roster.governors().stream().filter(bank -> !bank.suspended()).count();
        return (int) banks - Approval.needed(roster) + 1 + roster.committee().faults();
    }

    public boolean covers(Ballot ballot) {
        return ceremony == ballot.ceremony() && number >= ballot.number();
    }

    /// Refuses unless these show that no plan is ever chosen in this ballot or an earlier one.
    public static void requireFinal(Ballot ballot, List<Refusal> refusals, Roster roster, SigningDomain domain) {
        refusals.forEach(refusal -> refusal.approval.check(refusal.callOff, roster, domain));
        long banks = refusals.stream()
                .filter(refusal -> refusal.callOff.covers(ballot))
                .map(refusal -> refusal.approval.bank())
                .distinct()
                .count();
        require(
                banks >= needed(roster),
                "the restart can still be finished: " + banks + " banks have refused ballot " + ballot.number()
                        + " with 'meridian restart refuse', of the " + needed(roster) + " needed");
    }

    @Override
    public String purpose() {
        return "restart-refusal/1";
    }

    @Override
    public void write(Writer out) {
        out.u64(ceremony).u64(number);
    }
}
