package meridian.protocol.proof;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The ledger's window of recent sealed credits, from version 5 of the rules. It is what the next block goes by.
///
/// @param credits the [StateTree] of its entries
/// @param floor it lists every credit above this height, so an acceptance must have seen at least this one
/// @param clockMillis its `WindowClock`
public record WindowSummary(RulesStamp stamp, TreeRoot credits, long floor, long clockMillis) implements Writable {
    static WindowSummary read(Reader in) {
        return new WindowSummary(RulesStamp.read(in), TreeRoot.read(in), in.u64(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.put(stamp).put(credits).u64(floor).u64(clockMillis);
    }
}
