package meridian.protocol.vote;

import java.util.List;
import java.util.function.Function;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// One statement signed by as many members as it needs, not yet known to be valid.
public record Certificate<S extends Statement>(S statement, List<SeatSignature> signatures) implements Writable {
    public record SeatSignature(int seat, Signature signature) implements Writable {
        public static SeatSignature read(Reader in) {
            return new SeatSignature(in.u8(), Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.u8(seat).put(signature);
        }
    }

    public Certificate {
        signatures = List.copyOf(signatures);
    }

    /// Each signature as a statement of its own.
    public List<Signed<S>> signed() {
        return signatures.stream()
                .map(s -> new Signed<>(statement, s.seat(), s.signature()))
                .toList();
    }

    public boolean isValid(SigningDomain domain, Committee committee) {
        return Quorum.isSignedBy(signed(), domain, committee);
    }

    public static <S extends Statement> Certificate<S> read(Reader in, Function<Reader, S> statement) {
        return new Certificate<>(statement.apply(in), in.list(Committee.MAX_SIZE, SeatSignature::read));
    }

    public static Certificate<Commit> readCommit(Reader in) {
        return read(in, Commit::read);
    }

    public static Certificate<Outcome> readOutcome(Reader in) {
        return read(in, Outcome::read);
    }

    public static Certificate<Vote> readVote(Reader in) {
        return read(in, Vote::read);
    }

    /// The inverse of [#writeAny].
    public static Certificate<Statement> readAny(Reader in) {
        return read(in, Statement.VARIANTS::read);
    }

    /// Writes a certificate whose kind the reader does not know beforehand.
    public static void writeAny(Writer out, Certificate<?> certificate) {
        Statement.VARIANTS.write(out, certificate.statement);
        out.list(certificate.signatures);
    }

    @Override
    public void write(Writer out) {
        out.put(statement).list(signatures);
    }
}
