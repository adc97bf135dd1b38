package meridian.protocol.vote;

import java.util.function.Function;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A statement with the signature of one seat of its epoch's committee, not yet known to be valid.
public record Signed<S extends Statement>(S statement, int seat, Signature signature) implements Writable {
    public boolean isValid(SigningDomain domain, Committee committee) {
        return statement.epoch() == committee.epoch()
                && seat >= 0
                && seat < committee.size()
                && domain.verify(committee.member(seat).votingKey(), statement, signature);
    }

    public static <S extends Statement> Signed<S> read(Reader in, Function<Reader, S> statement) {
        return new Signed<>(statement.apply(in), in.u8(), Signature.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(statement).u8(seat).put(signature);
    }

    /// The inverse of [#writeAny].
    public static Signed<?> readAny(Reader in) {
        return read(in, Statement.VARIANTS::read);
    }

    /// Reads what [#writeAny] wrote of a COMMIT or an OUTCOME.
    public static Signed<Result> readResult(Reader in) {
        return read(in, from -> {
            if (Statement.VARIANTS.read(from) instanceof Result result) return result;
            throw new MalformedException("the statement is not a result");
        });
    }

    /// The same signature, as one on a statement of the type that the caller has found it to have.
    public <T extends Statement> Signed<T> as(Class<T> type) {
        return new Signed<>(type.cast(statement), seat, signature);
    }

    /// Writes a statement whose kind the reader does not know beforehand.
    public static void writeAny(Writer out, Signed<?> signed) {
        Statement.VARIANTS.write(out, signed.statement);
        out.u8(signed.seat).put(signed.signature);
    }
}
