package meridian.gateway.iso;

import java.util.List;
import meridian.gateway.iso.Instruction.Twins;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What the rest of its document said of a transaction. It decides which payments are copies, so whoever keeps a
/// transaction alone, in order to pay or reject it later, keeps this too.
///
/// @param isFlagged see [Identity#isFlagged]
public record Surroundings(boolean isFlagged, Twins twins) implements Writable {
    public static final Surroundings NONE = new Surroundings(false, Twins.NONE);

    public static Surroundings of(Instruction sent) {
        return new Surroundings(sent.identity().isFlagged(), sent.twins());
    }

    /// The payment as it was sent, by the present directory and register.
    ///
    /// @param xml a pacs.008 or a pacs.009 with that transaction alone
    public Payment paymentIn(Bytes xml, Translator translator) {
        Payment alone = translator
                .translate(List.of(Posted.ofLetter(xml).soleTransfer()))
                .getFirst();
        return alone.with(alone.instruction().asPartOf(isFlagged, twins));
    }

    public static Surroundings read(Reader in) {
        return new Surroundings(in.bool(), new Twins(in.bool(), in.bool(), in.i64()));
    }

    @Override
    public void write(Writer out) {
        out.bool(isFlagged).bool(twins.byId()).bool(twins.byTidyId()).i64(twins.crowd());
    }
}
