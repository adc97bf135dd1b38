package meridian.client.core.trust;

import java.lang.System.Logger.Level;
import meridian.client.core.port.Environment;
import meridian.protocol.proof.RulesStamp;
import org.jspecify.annotations.Nullable;

/// Whether the ledger is proven to run a later version of the rules than this gateway knows. Such a version may give a
/// batch, an offer or an acceptance duties that this build would not keep, so it then makes none.
public final class RulesInForce {
    private static final System.Logger LOG = System.getLogger(RulesInForce.class.getName());

    private final Environment environment;
    private volatile boolean areUnknown;
    private boolean areProven;
    private long provenHeight;

    RulesInForce(Environment environment) {
        this.environment = environment;
        areUnknown = !knows(environment.genesis().rulesVersion());
    }

    public boolean knows(int version) {
        return version <= environment.rulesKnown();
    }

    /// Any thread may ask.
    public boolean areUnknown() {
        return areUnknown;
    }

    /// Whether a state has shown rules that this gateway knows.
    public boolean allowOpening() {
        return areProven && !areUnknown;
    }

    /// Takes the stamp of a proven state, which is null before version 5.
    public void inState(@Nullable RulesStamp stamp, long height) {
        areProven = true;
        if (height < provenHeight) return;
        provenHeight = height;
        inBlock(stamp, height);
        if (stamp == null || knows(stamp.version()))
            areUnknown = !knows(environment.genesis().rulesVersion());
    }

    /// The same of a block that may be old, and so cannot show that the rules are still known.
    public void inBlock(@Nullable RulesStamp stamp, long height) {
        if (stamp == null || knows(stamp.version())) return;
        provenHeight = Math.max(provenHeight, height);
        if (!areUnknown)
            LOG.log(
                    Level.ERROR,
                    "%s cannot pay: height %s has version %s of the rules, and this build knows only up to %s: upgrade it"
                            .formatted(environment.bankName(), height, stamp.version(), environment.rulesKnown()));
        areUnknown = true;
    }

    /// A restart ceremony uses heights again, and may have voided the switch. The next state tells.
    public void restarted() {
        provenHeight = 0;
    }
}
