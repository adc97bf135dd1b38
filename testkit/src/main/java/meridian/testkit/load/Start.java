package meridian.testkit.load;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.testkit.load.traffic.AccountDirectory;

/// What all hosts of a run must share. They begin when they get it, so their clocks need not agree.
record Start(long seed, long idSalt, AccountDirectory accounts) implements Writable {
    static Start read(Reader in) {
        return new Start(in.i64(), in.i64(), AccountDirectory.read(in));
    }

    @Override
    public void write(Writer out) {
        out.i64(seed).i64(idSalt).put(accounts);
    }
}
