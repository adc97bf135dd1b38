package meridian.client.core.write;

import meridian.client.StampedIds;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Certificates;

/// Chooses when the index's floor rises, and says which ids may lie behind it. A wrong clock or setting can have new
/// ids refused, but never an old one paid. `model/horizon.py` checks the rules.
public final class Horizon {
    /// Each rise leaves marks in the index, so there are few.
    private static final int RISES_PER_HORIZON = 64;

    private final Environment environment;
    private final Certificates certificates;

    /// Zero until it is in force.
    private long horizonMs;

    private boolean isKnown;

    Horizon(Environment environment, Certificates certificates) {
        this.environment = environment;
        this.certificates = certificates;
        isKnown = environment.settings().idHorizon().isZero();
    }

    /// Whether it is known to be in force or not. A gateway that wrote before that could pay an id that has expired.
    boolean isKnown() {
        return isKnown;
    }

    /// The ledger is proven not to have switched yet.
    public void notInForce() {
        isKnown = true;
    }

    /// Call it only once the ledger has switched, since an earlier release knows no floor.
    public void review() {
        horizonMs = environment.settings().idHorizon().toMillis();
        isKnown = true;
        if (horizonMs == 0) return;
        // Forgetting cannot be undone, so it takes both clocks.
        long floorMs = Math.min(environment.loop().wallMillis(), certificates.timeMillis()) - horizonMs;
        if (floorMs - environment.store().floorMs() > horizonMs / RISES_PER_HORIZON)
            environment.store().raiseFloor(floorMs, environment.settings().idHorizon());
    }

    /// Ask only after the index has missed the id, since the floor may rise meanwhile.
    boolean hides(long idHigh, long idLow) {
        long stampMs = StampedIds.stampOf(idHigh, idLow);
        return stampMs != StampedIds.NONE
                && stampMs < Math.max(refusedBeforeMs(), environment.store().floorMs());
    }

    /// By the ledger's time, which never goes back and is the same at every gateway. So what has expired stays so.
    private long refusedBeforeMs() {
        return horizonMs == 0 ? 0 : certificates.timeMillis() - horizonMs;
    }
}
