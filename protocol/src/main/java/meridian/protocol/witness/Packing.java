package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
/// Signed statements as one array, in which each statement stands once, followed by its signatures.

final class Packing {
    private Packing() {}

    static byte[] pack(List<Signed<?>> all) {
        var signers = new LinkedHashMap<Statement, List<Certificate.SeatSignature>>();
        for (Signed<?> signed : all) {
            signers.computeIfAbsent(signed.statement(), _ -> new ArrayList<>())
                    .add(new Certificate.SeatSignature(signed.seat(), signed.signature()));
        }
        var out = new Writer(128 * all.size());
        signers.forEach((statement, signatures) -> {
            Statement.VARIANTS.write(out, statement);
            out.list(signatures);
        });
        return out.toBytes();
    }

    static List<Signed<?>> unpack(byte[] packed) {
        var all = new ArrayList<Signed<?>>();
        var in = new Reader(packed);
        while (in.remaining() > 0) {
            Statement statement = Statement.VARIANTS.read(in);
            all.addAll(new Certificate<>(statement, in.list(packed.length, Certificate.SeatSignature::read)).signed());
        }
        return all;
    }
}
