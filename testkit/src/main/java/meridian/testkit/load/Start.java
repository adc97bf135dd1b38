package meridian.testkit.load;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.testkit.load.traffic.AccountDirectory;

/// What all hosts of a run must share. They begin when they get it, so their clocks need not agree.
///
/// @param height that of the balances before the run
record Start(long seed, long idSalt, long height, AccountDirectory accounts) implements Writable {
    static Start read(Reader in) {
        return new Start(in.i64(), in.i64(), in.u64(), AccountDirectory.read(in));
    }

    @Override
    public void write(Writer out) {
        out.i64(seed).i64(idSalt).u64(height).put(accounts);
    }
}
