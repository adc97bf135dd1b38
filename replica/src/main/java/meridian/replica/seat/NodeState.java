package meridian.replica.seat;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.message.Doubt;
import meridian.replica.consensus.WindowPace;
import meridian.replica.flow.Load;
import meridian.replica.flow.LogShares;
import meridian.replica.flow.Pace;
import meridian.replica.liveness.Leaving;
import meridian.replica.liveness.Patience;
import meridian.replica.liveness.PeerHealth;
import meridian.replica.liveness.Silence;
import meridian.replica.liveness.Timeouts;
import meridian.replica.liveness.TurnAccounts;
import meridian.replica.pool.ActPool;
import meridian.replica.pool.Arrivals;
import meridian.replica.pool.BatchPool;
import meridian.replica.stopwatch.Stopwatch;
import meridian.replica.timing.Timing;

/// What ordering keeps from one epoch to the next. Confined to the ordering loop.
///
/// @param cheats the voting keys that a proof names
/// @param viewChanges how often a view has ended, by the doubt that most members gave
record NodeState(
        Timing timing,
        Arrivals arrivals,
        BatchPool batches,
        LogShares shares,
        ActPool acts,
        Load load,
        Pace pace,
        WindowPace windowPace,
        Timeouts timeouts,
        Patience patience,
        Silence silence,
        PeerHealth health,
        TurnAccounts turns,
        Leaving leaving,
        Set<PublicKey> cheats,
        Map<Doubt, Long> viewChanges,
        Stopwatch stopwatch) {

    static NodeState of(Timing timing, Arrivals arrivals) {
        var load = new Load(timing);
        var timeouts = new Timeouts(timing, load);
        var shares = new LogShares();
        var batches = new BatchPool(shares.room()::lets);
        return new NodeState(
                timing,
                arrivals,
                batches,
                shares,
                new ActPool(),
                load,
                new Pace(timing, load),
                new WindowPace(),
                timeouts,
                new Patience(timing, timeouts, batches, shares),
                new Silence(timing),
                new PeerHealth(timing),
                new TurnAccounts(timing),
                new Leaving(timing),
                new HashSet<>(),
                new EnumMap<>(Doubt.class),
                new Stopwatch());
    }
}
