package meridian.protocol.evidence;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Two certificates, early or not, that cannot both be of one ledger. Proofs against f+1 members do not show as much:
/// members who have left office can sign against themselves for ever, but make no quorum.
///
/// @param earlier if present, it is this result in the history of `other` that contradicts `one`
public record LedgerFork(
        Certificate<? extends Result> one, Certificate<? extends Result> other, Anchor.@Nullable Earlier earlier)
        implements Writable {
    public LedgerFork(Certificate<? extends Result> one, Certificate<? extends Result> other) {
        this(one, other, null);
    }

    public static LedgerFork of(Certificate<? extends Result> one, Anchor other) {
        return new LedgerFork(one, other.certificate(), other.earlier());
    }

    /// Whether no ledger has both results.
    public static boolean separates(Result one, Result other) {
        if (one.height() == other.height()) return !one.commit().equals(other.commit());
        Result lower = one.height() < other.height() ? one : other;
        return one.epoch() == other.epoch() && lower.commit().endsEpoch();
    }

    /// The earliest that it concerns. A ceremony since then has settled it.
    public long epoch() {
        return Math.min(one.statement().epoch(), contradiction().epoch());
    }

    /// False too if the chain has not reached one of its epochs.
    public boolean isValid(EpochChain epochs) {
        return separates(one.statement(), contradiction())
                && (earlier == null
                        || earlier.proof()
                                .proves(earlier.commit(), other.statement().commit()))
                && isSigned(one, epochs)
                && isSigned(other, epochs);
    }

    /// The offences that the two certificates show by themselves. For an early one there may be none: see
    /// [Convictions].
    public List<Misbehaviour> offences() {
        return Convictions.pairs(
                one.signed(),
                other.signed(),
                (first, second) -> earlier == null
                        ? Misbehaviour.of(first, second)
                        : Misbehaviour.ofHistory(first, second, earlier));
    }

    public String describe() {
        return "the certificates of heights %s and %s contradict each other"
                .formatted(one.statement().height(), other.statement().height());
    }

    /// What [#one] contradicts.
    public Result contradiction() {
        return earlier == null ? other.statement() : earlier.commit();
    }

    private static boolean isSigned(Certificate<?> certificate, EpochChain epochs) {
        Committee committee = epochs.committeeOf(certificate.statement().epoch());
        return committee != null && certificate.isValid(epochs.domain(), committee);
    }

    public static LedgerFork read(Reader in) {
        if (in.version(2) == 1) return new LedgerFork(Certificate.readCommit(in), Certificate.readCommit(in));
        return new LedgerFork(
                ResultCertificate.VARIANTS.read(in).certificate(),
                ResultCertificate.VARIANTS.read(in).certificate(),
                in.optional(Anchor.Earlier::read));
    }

    @Override
    public void write(Writer out) {
        out.version(2);
        ResultCertificate.VARIANTS.write(out, ResultCertificate.of(one));
        ResultCertificate.VARIANTS.write(out, ResultCertificate.of(other));
        out.optional(earlier);
    }
}
