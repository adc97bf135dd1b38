package meridian.cli.restart;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import meridian.cli.Terminal;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;

/// The governance keys that this folder's nodes have seen come into force since a plan's roster.
record LaterKeys(Map<String, PublicKey> byBank, Roster roster, SigningDomain domain) {
    /// The banks that the roster lacks.
    List<String> admitted() {
        return byBank.keySet().stream()
                .filter(bank -> roster.bankNamed(bank) == null)
                .sorted()
                .toList();
    }

    boolean isUnderRostersKey(Approval word, Signable subject) {
        try {
            word.check(subject, roster, domain);
            return true;
        } catch (MalformedException other) {
            return false;
        }
    }

    /// Whether a signature under the roster's key is the bank's own. A replaced key may be a thief's, so the key that
    /// took its place must have signed the same.
    boolean trusts(String bank, Signable subject, Collection<Approval> countersignatures) {
        return !byBank.containsKey(bank)
                || countersignatures.stream()
                        .anyMatch(each -> each.bank().equals(bank) && isUnderLaterKey(each, subject));
    }

    List<Approval> among(Collection<Approval> countersignatures, Signable subject) {
        return countersignatures.stream()
                .distinct()
                .filter(each -> isUnderLaterKey(each, subject))
                .toList();
    }

    private boolean isUnderLaterKey(Approval word, Signable subject) {
        PublicKey later = byBank.get(word.bank());
        return later != null && domain.verify(later, subject, word.signature());
    }

    /// The same, with a note if it is not.
    boolean counts(Approval word, Signable subject, Collection<Approval> countersignatures) {
        if (trusts(word.bank(), subject, countersignatures)) return true;
        Terminal.note(
                "Not counted: " + word.bank() + " has signed with a key that has been replaced, and must sign again");
        return false;
    }
}
