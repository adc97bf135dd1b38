package meridian.replica.flow;

import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;

/// What each bank may still add to the block log: a day's share at once, which comes back evenly over a day.
///
/// It is charged by final blocks and goes by ledger time, so members agree without talking, and a bank gains nothing by
/// showing each member other batches. Safe on any thread.
public final class LogShares {
    private static final System.Logger LOG = System.getLogger(LogShares.class.getName());
    private static final Duration DAY = Duration.ofDays(1);

    private final Map<Integer, TokenBucket> shares = new ConcurrentHashMap<>();
    private final Set<Integer> reported = ConcurrentHashMap.newKeySet();
    private volatile long bytesPerSecond;
    private volatile long ledgerNanos;

    /// Takes each final block in turn.
    public void charge(Block block, Roster roster) {
        bytesPerSecond = roster.parameters().get(Parameter.BANK_BYTES_PER_DAY) / DAY.toSeconds();
        ledgerNanos = block.header().timeMillis() * 1_000_000;
        for (Batch batch : block.batches()) {
            if (!roster.hasBank(batch.bank())) continue;
            shares.computeIfAbsent(batch.bank(), _ -> new TokenBucket(() -> bytesPerSecond, DAY, ledgerNanos))
                    .take(batch.sizeBytes(), ledgerNanos);
            if (isUsedUp(batch.bank()) && reported.add(batch.bank()))
                LOG.log(
                        WARNING,
                        "{0} is held to bank_bytes_per_day",
                        roster.bank(batch.bank()).name());
        }
    }

    public boolean isUsedUp(int bank) {
        TokenBucket share = shares.get(bank);
        return share != null && !share.hasTokens(ledgerNanos);
    }
}
