package meridian.protocol.proof;

import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Why a commit can be believed: its own certificate, or a later one whose history holds it. A height may never
/// gather a certificate of its own, for instance when members restart.
public record Anchor(
        Certificate<Commit> certificate, @Nullable Earlier earlier) implements Writable {
    /// A commit in the history of the certified one.
    public record Earlier(Commit commit, HistoryProof proof) implements Writable {
        public static Earlier read(Reader in) {
            return new Earlier(Commit.read(in), HistoryProof.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(commit).put(proof);
        }
    }

    public static Anchor of(Certificate<Commit> certificate) {
        return new Anchor(certificate, null);
    }

    public static Anchor through(Commit commit, HistoryProof proof, Certificate<Commit> later) {
        return new Anchor(later, new Earlier(commit, proof));
    }

    /// The commit that this vouches for.
    public Commit commit() {
        return earlier == null ? certificate.statement() : earlier.commit();
    }

    /// Whether the certificate's statement leads to [#commit]. The caller checks the certificate's signatures.
    public boolean isLinked() {
        return earlier == null || earlier.proof().proves(earlier.commit(), certificate.statement());
    }

    public static Anchor read(Reader in) {
        return new Anchor(Certificate.readCommit(in), in.optional(Earlier::read));
    }

    @Override
    public void write(Writer out) {
        out.put(certificate).optional(earlier);
    }
}
