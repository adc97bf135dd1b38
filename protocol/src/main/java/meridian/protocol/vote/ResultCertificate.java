package meridian.protocol.vote;

import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Either kind of certificate for a block's result, not yet known to be valid. [#VARIANTS] writes it with its kind.
public sealed interface ResultCertificate extends Writable {
    Variants<ResultCertificate> VARIANTS = new Variants<ResultCertificate>("certificate")
            .with(1, Committed.class, in -> new Committed(Certificate.readCommit(in)))
            .with(2, Early.class, in -> new Early(Certificate.readOutcome(in)));

    record Committed(Certificate<Commit> certificate) implements ResultCertificate {
        @Override
        public Commit commit() {
            return certificate.statement().commit();
        }

        @Override
        public void write(Writer out) {
            out.put(certificate);
        }
    }

    record Early(Certificate<Outcome> certificate) implements ResultCertificate {
        @Override
        public Commit commit() {
            return certificate.statement().commit();
        }

        @Override
        public void write(Writer out) {
            out.put(certificate);
        }
    }

    static ResultCertificate of(Certificate<? extends Result> certificate) {
        return switch (certificate.statement()) {
            case Commit commit -> new Committed(new Certificate<>(commit, certificate.signatures()));
            case Outcome outcome -> new Early(new Certificate<>(outcome, certificate.signatures()));
        };
    }

    Certificate<? extends Result> certificate();

    /// The result that it certifies.
    Commit commit();
}
