package meridian.protocol.vote;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;
import org.jspecify.annotations.Nullable;

/// Gathers a certificate for one position, such as one height's COMMIT. Each seat counts once, so memory is bounded,
/// and only valid signatures are kept, so a forgery cannot take a real one's place.
public final class Tally<S extends Statement> {
    private final SigningDomain domain;
    private final Committee committee;
    private final List<Signed<S>> counted = new ArrayList<>();
    private @Nullable Certificate<S> certificate;

    public Tally(SigningDomain domain, Committee committee) {
        this.domain = domain;
        this.committee = committee;
    }

    /// Checks and counts a signature. Returns the certificate if this very signature completed it. Signatures that
    /// come after that are not checked.
    public @Nullable Certificate<S> add(Signed<S> signed) {
        return wants(signed) && signed.isValid(domain, committee) ? addTrusted(signed) : null;
    }

    /// The same for a signature that the caller made or has checked.
    public @Nullable Certificate<S> addTrusted(Signed<S> signed) {
        if (!wants(signed)) return null;
        counted.add(signed);
        int needed = signed.statement().signersNeeded(committee);
        if (counted.size() < needed) return null;
        var matching = counted.stream()
                .filter(other -> other.statement().equals(signed.statement()))
                .map(other -> new Certificate.SeatSignature(other.seat(), other.signature()))
                .toList();
        if (matching.size() >= needed) certificate = new Certificate<>(signed.statement(), matching);
        return certificate;
    }

    public @Nullable Certificate<S> certificate() {
        return certificate;
    }

    private boolean wants(Signed<S> signed) {
        if (certificate != null) return false;
        for (var other : counted) {
            if (other.seat() == signed.seat()) return false;
        }
        return true;
    }
}
