package meridian.client.core.trust;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// Gathers the first early certificate of one height, of either grade. No signature is checked until enough members
/// agree to make a certificate, so a grade that falls short costs nothing, and a liar costs one check for each
/// statement that honest members have signed too.
final class EarlyTally {
    private static final class Signers {
        final BitSet heard = new BitSet();
        final List<Certificate.SeatSignature> valid = new ArrayList<>();
        final List<Signed<Outcome>> unchecked = new ArrayList<>();
    }

    private final SigningDomain domain;
    private final Committee committee;
    private final Map<Outcome, Signers> byStatement = new HashMap<>();

    EarlyTally(SigningDomain domain, Committee committee) {
        this.domain = domain;
        this.committee = committee;
    }

    /// Returns a valid certificate if this signature completes one.
    ///
    /// @param signed came from its seat's own connection, so a forgery takes no other member's place
    @Nullable
    Certificate<Outcome> add(Signed<Outcome> signed) {
        Signers signers = byStatement.computeIfAbsent(signed.statement(), _ -> new Signers());
        if (signers.heard.get(signed.seat())) return null;
        signers.heard.set(signed.seat());
        signers.unchecked.add(signed);
        int needed = signed.statement().signersNeeded(committee);
        while (signers.valid.size() < needed) {
            if (signers.valid.size() + signers.unchecked.size() < needed) return null;
            Signed<Outcome> next = signers.unchecked.removeLast();
            if (next.isValid(domain, committee))
                signers.valid.add(new Certificate.SeatSignature(next.seat(), next.signature()));
        }
        return new Certificate<>(signed.statement(), signers.valid);
    }
}
