package meridian.client.core.write;

import meridian.client.StampedIds;
import meridian.client.core.port.Environment;

/// Chooses when the index's floor rises, and says which ids may lie behind it. A wrong clock or setting can have new
/// ids refused, but never an old one paid. `model/horizon.py` checks the rules.
public final class Horizon {
    /// Each rise leaves marks in the index, so there are few.
    private static final int RISES_PER_HORIZON = 64;

    private final Environment environment;

    /// Keeps the answer the same at a gateway that has forgotten nothing yet.
    private long refusedBeforeMs;

    Horizon(Environment environment) {
        this.environment = environment;
    }

    /// Call it only once the ledger has switched, since an earlier release knows no floor.
    ///
    /// @param provenMs the ledger's time, or 0 if none is proven yet
    public void review(long provenMs) {
        long horizonMs = environment.settings().idHorizon().toMillis();
        if (horizonMs == 0) return;
        long wallMs = environment.loop().wallMillis();
        long floorMs = Math.min(wallMs, provenMs) - horizonMs;
        refusedBeforeMs = provenMs == 0 ? wallMs - horizonMs : floorMs;
        if (floorMs - environment.store().floorMs() > horizonMs / RISES_PER_HORIZON)
            environment.store().raiseFloor(floorMs, environment.settings().idHorizon());
    }

    /// Ask only after the index has missed the id, since the floor may rise meanwhile.
    boolean hides(long idHigh, long idLow) {
        long stampMs = StampedIds.stampOf(idHigh, idLow);
        return stampMs != StampedIds.NONE
                && stampMs < Math.max(refusedBeforeMs, environment.store().floorMs());
    }
}
