package meridian.replica.audit;

import java.lang.System.Logger.Level;
import java.util.Comparator;
import meridian.protocol.proof.EpochChain;
import org.jspecify.annotations.Nullable;

/// The alarm that a node shows, which is the lowest that it has raised. Any thread.
final class Alarms {
    private static final System.Logger LOG = System.getLogger(Alarms.class.getName());

    private final CaseFiles files;
    private volatile @Nullable Alarm current;

    Alarms(CaseFiles files) {
        this.files = files;
        this.current = lowestStored();
    }

    @Nullable
    Alarm current() {
        return current;
    }

    synchronized void raise(Alarm next, EpochChain epochs) {
        Alarm known = current;
        boolean addsNothing = known != null
                && (known.height() < next.height()
                        || (known.height() == next.height() && !known.signers().isEmpty()));
        if (addsNothing || next.isSettledBy(epochs)) return;
        files.store(next);
        current = next;
        LOG.log(Level.ERROR, "audit alarm: " + next.describe());
    }

    /// Ends the alarms of a fork that a restart ceremony has settled, or they would hide every later one.
    synchronized void follow(EpochChain epochs) {
        if (current == null) return;
        for (Alarm alarm : files.alarms()) {
            if (!alarm.isSettledBy(epochs)) continue;
            files.retire(alarm);
            LOG.log(Level.INFO, "a restart ceremony has ended the alarm: " + alarm.describe());
        }
        current = lowestStored();
    }

    private @Nullable Alarm lowestStored() {
        return files.alarms().stream()
                .min(Comparator.comparingLong(Alarm::height))
                .orElse(null);
    }
}
