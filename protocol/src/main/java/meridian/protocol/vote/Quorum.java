package meridian.protocol.vote;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;

/// The one rule for what counts as a quorum's word.
final class Quorum {
    private Quorum() {}

    /// As many signatures as their statements need, each valid, and no seat twice.
    static boolean isSignedBy(List<? extends Signed<?>> signatures, SigningDomain domain, Committee committee) {
        long seats = signatures.stream().mapToInt(Signed::seat).distinct().count();
        return seats == signatures.size()
                && seats >= committee.quorum()
                && signatures.stream()
                        .allMatch(signed -> seats >= signed.statement().signersNeeded(committee)
                                && signed.isValid(domain, committee));
    }
}
