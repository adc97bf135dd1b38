package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.act.Change;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Which version of the execution rules holds at which height: `before` below `fromHeight`, and `version` from there.
public record RulesVersion(int before, int version, long fromHeight) implements Writable {
    /// The highest version that this build can execute.
    public static final int KNOWN = FifthRules.VERSION;

    /// Stops execution, and so all signing, where going on would mean guessing at the rules.
    public static final class UnknownException extends IllegalStateException {
        private UnknownException(int version, long height) {
            super("height " + height + " needs version " + version + " of the rules, and this build knows only up to "
                    + KNOWN + ": upgrade it");
        }
    }

    static RulesVersion founding(Genesis genesis) {
        return new RulesVersion(genesis.rulesVersion(), genesis.rulesVersion(), 0);
    }

    public int at(long height) {
        return height >= fromHeight ? version : before;
    }

    /// Whether a state with these rules has the [NewForms]. Their first block sets `before`, by [#begunAt].
    boolean hasNewForms() {
        return NewForms.holdUnder(before);
    }

    boolean hasFourthRules() {
        return FourthRules.holdUnder(before);
    }

    boolean hasFifthRules() {
        return FifthRules.holdUnder(before);
    }

    RulesVersion begunAt(long height) {
        return new RulesVersion(at(height), version, fromHeight);
    }

    void requireKnownAt(long height) {
        if (at(height) > KNOWN) throw new UnknownException(at(height), height);
    }

    /// A switch replaces one that is still to come, so switching to the present version calls it off.
    RulesVersion switched(Change.SwitchRules change, long height) {
        require(change.fromHeight() > height, "height " + change.fromHeight() + " has passed");
        require(change.version() >= at(height), "the rules never go back to an earlier version");
        return new RulesVersion(at(height), change.version(), change.fromHeight());
    }

    static RulesVersion read(Reader in) {
        return new RulesVersion(in.u16(), in.u16(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u16(before).u16(version).u64(fromHeight);
    }
}
