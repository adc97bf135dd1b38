package meridian.gateway.iso;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.crypto.Sha256;

/// A debtor or creditor: its agent, and its account there. What the transaction does not give is empty.
///
/// @param hasNoAgent whether its agent is left out or `NOTPROVIDED`, so that it is the agent that settles
/// @param number the account's identifier, if that is no IBAN
/// @param qualifiers one for each [Qualifier]
public record Customer(Agent agent, boolean hasNoAgent, String iban, String number, List<String> qualifiers) {
    public boolean hasAccount() {
        return !iban.isEmpty() || !number.isEmpty();
    }

    /// The same wherever its account's IBAN or number is repeated.
    public long accountDigest() {
        return Sha256.of(
                        "quoted-account/1",
                        out -> out.text(Identifiers.compact(iban)).text(Content.normalised(number)))
                .a();
    }

    /// Whether its account is spelled as the original's, less any qualifiers.
    boolean repeatsAccountOf(Customer original) {
        return Identifiers.compact(iban).equals(Identifiers.compact(original.iban))
                && Content.normalised(number).equals(Content.normalised(original.number))
                && mayBeAt(original.agent, original.qualifiers);
    }

    /// A number means something only at its agent, and with its qualifiers.
    boolean mayBeAt(Agent its, List<String> itsQualifiers) {
        return (number.isEmpty() || hasNoAgent || !agent.differsFrom(its))
                && IntStream.range(0, qualifiers.size())
                        .allMatch(i ->
                                qualifiers.get(i).isEmpty() || qualifiers.get(i).equals(itsQualifiers.get(i)));
    }
}
