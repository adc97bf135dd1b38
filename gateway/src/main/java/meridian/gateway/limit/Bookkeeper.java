package meridian.gateway.limit;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import meridian.client.GatewayState;
import meridian.client.core.Gateway;
import meridian.gateway.iso.LedgerCalls;
import meridian.protocol.port.Loop;

/// How one day's sum reaches the ledger. Its futures go on on the loop.
///
/// @param gateway is bound to a lineage, since a restart ceremony may void what was drawn
/// @param random belongs to the loop
record Bookkeeper(Gateway gateway, Loop loop, RandomGenerator random) {
    static final Duration PATIENCE = Duration.ofSeconds(5);

    /// After a failure.
    static final Duration PAUSE = Duration.ofMillis(250);

    LedgerCalls calls() {
        return new LedgerCalls(gateway, loop::nanoTime, loop::post, PATIENCE);
    }

    CompletableFuture<BitSet> certifiedAmong(List<UUID> ids, long minHeight) {
        return gateway.withOwnFloor()
                .certifiedAmong(ids, minHeight, PATIENCE)
                .thenApplyAsync(found -> found, loop::post);
    }

    long nonce() {
        return random.nextLong();
    }

    boolean isOver() {
        GatewayState state = gateway.status().state();
        return gateway.isOutdated() || state == GatewayState.STOPPED || state == GatewayState.HALTED;
    }
}
