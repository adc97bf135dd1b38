package meridian.gateway.mirror;

import java.util.List;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What the mirrors of a bank's gateways say to each other. Any may be lost, repeated or overtaken.
sealed interface TwinWord extends Writable {
    int MOST_IN_ONE = 8192;

    Variants<TwinWord> VARIANTS = new Variants<TwinWord>("word between twins")
            .with(1, Heads.class, Heads::read)
            .with(2, Fetch.class, in -> new Fetch(LogName.read(in), in.u32(), in.u32()))
            .with(3, Page.class, Page::read)
            .with(4, RollCall.class, in -> new RollCall(in.u64()))
            .with(5, Present.class, in -> new Present(in.u64(), Heads.read(in)));

    /// What a disk has of a log.
    ///
    /// @param held it has every chunk through this one
    /// @param last and none beyond this one
    record Head(LogName log, int held, int last) implements Writable {
        static Head read(Reader in) {
            return new Head(LogName.read(in), in.u32(), in.u32());
        }

        @Override
        public void write(Writer out) {
            out.put(log).u32(held).u32(last);
        }
    }

    /// Some of what one life of a gateway has synced. It is both the news of rows and their receipt.
    ///
    /// @param logs how many it has in all
    record Heads(long life, long disk, int logs, List<Head> heads) implements TwinWord {
        static Heads read(Reader in) {
            return new Heads(in.u64(), in.i64(), in.u32(), in.list(MOST_IN_ONE, Head::read));
        }

        @Override
        public void write(Writer out) {
            out.u64(life).i64(disk).u32(logs).list(heads);
        }
    }

    /// Asks for a page.
    ///
    /// @param last what the twin has named as its last chunk. It may give fewer, or more
    record Fetch(LogName log, int from, int last) implements TwinWord {
        @Override
        public void write(Writer out) {
            out.put(log).u32(from).u32(last);
        }
    }

    /// All that this life has of a log, from one chunk through another.
    record Page(long life, LogName log, int from, int through, List<Chunk> chunks) implements TwinWord {
        static Page read(Reader in) {
            return new Page(in.u64(), LogName.read(in), in.u32(), in.u32(), in.list(MOST_IN_ONE, Chunk::read));
        }

        @Override
        public void write(Writer out) {
            out.u64(life).put(log).u32(from).u32(through).list(chunks);
        }
    }

    /// Asks what a twin has at this moment.
    record RollCall(long number) implements TwinWord {
        @Override
        public void write(Writer out) {
            out.u64(number);
        }
    }

    /// The answer. Its chunks need not be synced, so it is no receipt and holds none.
    record Present(long number, Heads heads) implements TwinWord {
        @Override
        public void write(Writer out) {
            out.u64(number).put(heads);
        }
    }

    static byte[] encode(TwinWord word) {
        var out = new Writer();
        VARIANTS.write(out, word);
        return out.toBytes();
    }
}
