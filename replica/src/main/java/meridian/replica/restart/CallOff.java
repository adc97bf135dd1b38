package meridian.replica.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Writer;

/// A bank's word that it has not signed a restart, and never will. A signature cannot be taken back, since anyone
/// may hold a copy. So a bank that has signed is free only once the restart can no longer get enough others.
///
/// @param restart the hash of its order
public record CallOff(Hash restart) implements Signable {
    /// So many that too few banks are left even if f of them lie, and sign after all.
    public static int needed(Roster roster) {
        long banks = roster.banks().stream().filter(bank -> !bank.suspended()).count();
        return (int) banks - Approval.needed(roster) + 1 + roster.committee().faults();
    }

    /// Refuses unless these show that the restart can never be finished.
    public void requireFinal(List<Approval> refusals, Roster roster, SigningDomain domain) {
        refusals.forEach(refusal -> refusal.check(this, roster, domain));
        long banks = refusals.stream().map(Approval::bank).distinct().count();
        require(
                banks >= needed(roster),
                "the restart can still be finished: " + banks + " banks have refused it, of the " + needed(roster)
                        + " needed");
    }

    @Override
    public String purpose() {
        return "restart-refusal/1";
    }

    @Override
    public void write(Writer out) {
        out.put(restart);
    }
}
