package meridian.protocol.act;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// "A member does not vote, nobody has replaced it, and one of these banks could fill the seat if it had an epoch
/// left."
public record Plea(String node, long epoch, Moment executed, List<String> banks) implements Word {
    public Plea {
        banks = List.copyOf(banks);
    }

    public static Plea read(Reader in) {
        return new Plea(Names.read(in), in.u64(), Moment.read(in), in.list(Committee.MAX_SIZE, Names::read));
    }

    @Override
    public String purpose() {
        return "plea/1";
    }

    @Override
    public void write(Writer out) {
        out.text(node).u64(epoch).put(executed).list(banks, Writer::text);
    }
}
