package meridian.protocol.proof;

import meridian.protocol.genesis.FifthRules;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What every receipt and page of a feed shows of its block, from version 5 of the rules on.
///
/// @param version of the rules that held in the block
/// @param branch the id of the `CurrentBranch` after the block
public record RulesStamp(int version, long branch) implements Writable {
    public RulesStamp {
        MalformedException.require(FifthRules.holdUnder(version), "no version before 5 is named");
    }

    static RulesStamp read(Reader in) {
        return new RulesStamp(in.u16(), in.i64());
    }

    @Override
    public void write(Writer out) {
        out.u16(version).i64(branch);
    }
}
