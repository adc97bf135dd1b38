package meridian.protocol.evidence;

import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Two certificates of one committee that cannot both be of one ledger. Proofs against f+1 members do not show as much:
/// members who have left office can sign against themselves for ever, but make no quorum.
public record LedgerFork(Certificate<Commit> one, Certificate<Commit> other) implements Writable {
    /// Whether no honest member signs both.
    public static boolean separates(Commit one, Commit other) {
        return Offence.of(one, other) != null || Offence.of(other, one) != null;
    }

    public long epoch() {
        return Math.max(one.statement().epoch(), other.statement().epoch());
    }

    public boolean isValid(SigningDomain domain, Committee committee) {
        return separates(one.statement(), other.statement())
                && one.isValid(domain, committee)
                && other.isValid(domain, committee);
    }

    public String describe() {
        return "the certificates of heights %d and %d contradict each other"
                .formatted(one.statement().height(), other.statement().height());
    }

    public static LedgerFork read(Reader in) {
        return new LedgerFork(Certificate.readCommit(in), Certificate.readCommit(in));
    }

    @Override
    public void write(Writer out) {
        out.put(one).put(other);
    }
}
