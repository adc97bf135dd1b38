package meridian.client.core.port;

import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Result;
import org.jspecify.annotations.Nullable;

/// The last certificates that the gateways of a process have checked, so that each is checked once. One serves another
/// gateway only if that believes in the same ledger and committee. Thread-safe, and it takes no lock.
public final class SharedCertificates {
    /// About a second's worth under load.
    private static final int HEIGHTS = 256;

    private record Checked(Certificate<? extends Result> certificate, Hash ledger, Committee committee) {}

    private final AtomicReferenceArray<@Nullable Checked> recent = new AtomicReferenceArray<>(2 * HEIGHTS);

    /// A certificate of this statement that is valid under this committee, if one is remembered.
    public <S extends Result> @Nullable Certificate<S> of(S statement, SigningDomain domain, Committee committee) {
        Checked known = recent.get(slotOf(statement));
        boolean fits = known != null
                && known.certificate.statement().equals(statement)
                && known.ledger.equals(domain.ledger())
                && known.committee.equals(committee);
        return fits ? new Certificate<>(statement, known.certificate.signatures()) : null;
    }

    /// Says whether it is valid, and then remembers it.
    public boolean check(Certificate<? extends Result> certificate, SigningDomain domain, Committee committee) {
        boolean isValid = certificate.isValid(domain, committee);
        if (isValid) add(certificate, domain, committee);
        return isValid;
    }

    /// Takes one whose signatures have been checked.
    public void add(Certificate<? extends Result> certificate, SigningDomain domain, Committee committee) {
        recent.set(slotOf(certificate.statement()), new Checked(certificate, domain.ledger(), committee));
    }

    private static int slotOf(Result statement) {
        return 2 * Math.floorMod(statement.height(), HEIGHTS) + (statement instanceof Commit ? 0 : 1);
    }
}
