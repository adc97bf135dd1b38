package meridian.client.store;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// Of one of the [SealedBackups].
///
/// @param secret names the one that it is encrypted with
/// @param place stands for the gateway that made it
/// @param origin stands for the copy of a store that it is of, under all its names
/// @param reach how far it has got
record SealedSummary(int bank, long secret, long place, long origin, long reach) implements BackupSummary {
    static SealedSummary read(Reader in) {
        return new SealedSummary(in.u16(), in.i64(), in.i64(), in.i64(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u16(bank).i64(secret).i64(place).i64(origin).u64(reach);
    }
}
