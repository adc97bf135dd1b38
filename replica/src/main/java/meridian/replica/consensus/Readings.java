package meridian.replica.consensus;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.chain.ClockReading;
import meridian.protocol.chain.Clocks;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// The last valid reading of each member's clock, this node's own included.
final class Readings {
    /// Leaves most of a block's lead for the reading's trip, and for clocks that differ.
    private static final long RENEW_MILLIS = Limits.CLOCK_LEAD_MILLIS / 5;

    private final SigningDomain domain;
    private final Committee committee;
    private final SigningGuard guard;
    private final Map<Integer, ClockReading> bySeat = new TreeMap<>();
    private @Nullable ClockReading own;
    private @Nullable Clocks last;

    Readings(SigningDomain domain, Committee committee, SigningGuard guard) {
        this.domain = domain;
        this.committee = committee;
        this.guard = guard;
    }

    /// This node's reading, which is signed anew once the last has aged.
    ClockReading own(long finalHeight, long wallMillis) {
        if (own == null
                || Math.abs(wallMillis - own.said().wallMillis()) >= RENEW_MILLIS
                || finalHeight - own.said().height() >= ClockReading.LASTS_BLOCKS / 4) {
            own = guard.readClock(new ClockReading.Said(committee.epoch(), finalHeight, wallMillis));
            bySeat.put(own.seat(), own);
        }
        return own;
    }

    void heard(int seat, @Nullable ClockReading reading) {
        if (reading == null || reading.seat() != seat) return;
        if (!reading.equals(bySeat.get(seat)) && reading.isValid(domain, committee)) bySeat.put(seat, reading);
    }

    /// A quorum's readings that allow a block of this height and time, if there are that many. They stay the
    /// same for as long as they will do, since the signing record stores each change.
    @Nullable
    Clocks allowing(long height, long timeMillis) {
        if (last != null && last.allow(height, timeMillis)) return last;
        List<ClockReading> found = bySeat.values().stream()
                .filter(reading -> reading.allows(height, timeMillis))
                .limit(committee.quorum())
                .toList();
        if (found.size() < committee.quorum()) return null;
        last = new Clocks(found);
        return last;
    }
}
