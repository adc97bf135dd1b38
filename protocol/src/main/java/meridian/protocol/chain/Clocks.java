package meridian.protocol.chain;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Exactly a quorum's readings, not yet known to be valid. They show anyone that f+1 honest clocks allowed a block's
/// time, which is as much as its notarization would show. Readings that allow a block allow its ancestors too.
public record Clocks(List<ClockReading> readings) implements Writable {
    public Clocks {
        readings = List.copyOf(readings);
    }

    public boolean allow(long height, long timeMillis) {
        return readings.stream().allMatch(reading -> reading.allows(height, timeMillis));
    }

    public boolean isValid(SigningDomain domain, Committee committee) {
        return readings.size() == committee.quorum()
                && readings.stream().mapToInt(ClockReading::seat).distinct().count() == readings.size()
                && readings.stream().allMatch(reading -> reading.isValid(domain, committee));
    }

    public static Clocks read(Reader in) {
        return new Clocks(in.list(Committee.MAX_SIZE, ClockReading::read));
    }

    @Override
    public void write(Writer out) {
        out.list(readings);
    }
}
