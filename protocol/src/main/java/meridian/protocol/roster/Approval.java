package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A bank's signature under its governance key, not yet known to be valid.
public record Approval(String bank, Signature signature) implements Writable {
    public static Approval of(Signable subject, String bank, Signer governance, SigningDomain domain) {
        return new Approval(bank, domain.sign(governance, subject));
    }

    /// More than two thirds of the governors that are not suspended.
    public static int needed(Roster roster) {
        return (int) (2
                        * roster.governors().stream()
                                .filter(bank -> !bank.suspended())
                                .count()
                        / 3
                + 1);
    }

    /// Refuses unless the consortium approves.
    public static void requireConsortium(
            Signable subject, List<Approval> approvals, Roster roster, SigningDomain domain) {
        int needed = needed(roster);
        require(approvals.stream().map(Approval::bank).distinct().count() == approvals.size(), "a bank approves twice");
        require(approvals.size() >= needed, "too few approvals: " + approvals.size() + " of the " + needed + " needed");
        approvals.forEach(approval -> approval.check(subject, roster, domain));
    }

    /// Refuses unless it counts as a vote.
    public void check(Signable subject, Roster roster, SigningDomain domain) {
        checkSigned(subject, roster, domain);
        require(roster.requireBank(bank).governs(), bank + " is a participant, and has no vote");
    }

    /// Refuses unless it is the word of a bank of either class.
    public void checkSigned(Signable subject, Roster roster, SigningDomain domain) {
        require(!roster.requireBank(bank).suspended(), bank + " is suspended");
        checkKey(subject, roster, domain);
    }

    /// Refuses unless the bank has signed it, whatever its standing.
    public void checkKey(Signable subject, Roster roster, SigningDomain domain) {
        require(
                domain.verify(roster.requireBank(bank).governanceKey(), subject, signature),
                "the approval of " + bank + " is not its governance key's signature on this");
    }

    public static Approval read(Reader in) {
        return new Approval(Names.read(in), Signature.read(in));
    }

    @Override
    public void write(Writer out) {
        out.text(bank).put(signature);
    }
}
