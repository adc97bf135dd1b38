package meridian.client.core;

import meridian.client.GatewayState;
import meridian.client.Reasons;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Whether the bank can pay through this gateway, and how fresh the gateway's knowledge of that is.
final class Fitness {
    /// Several ticks. A gateway that misses them was frozen, and the other one may have taken over meanwhile.
    private static final long FROZEN_NANOS = 250_000_000;

    /// Enough to hear from the members again, and to fetch what the other gateway has paid.
    private static final long LOOKING_NANOS = 1_000_000_000;

    /// Longer than any change of leader or committee, or the queue of an overloaded ledger.
    private static final long STUCK_NANOS = 5_000_000_000L;

    private final Loop loop;
    private final int bank;
    private final long quorumTimeoutNanos;
    private final Certificates certificates;
    private @Nullable Roster proven;
    private long tickNanos;
    private long wokenNanos;
    private long progressNanos;
    private long chainLength;

    Fitness(Environment environment, Certificates certificates) {
        loop = environment.loop();
        bank = environment.bank();
        quorumTimeoutNanos = environment.settings().quorumTimeout().toNanos();
        this.certificates = certificates;
        tickNanos = progressNanos = loop.nanoTime();
        wokenNanos = tickNanos - LOOKING_NANOS;
    }

    /// A roster from a file may be years old, so only one that was proven in this life counts.
    void follow(Roster roster) {
        proven = roster;
    }

    /// @param isWaiting something of the bank's chain is due: a batch in flight, or one that is still to be fetched
    void tick(long length, boolean isWaiting) {
        long now = loop.nanoTime();
        if (now - tickNanos > FROZEN_NANOS) wokenNanos = now;
        tickNanos = now;
        if (length != chainLength || !isWaiting || !hasQuorum()) progressNanos = now;
        chainLength = length;
    }

    boolean hasQuorum() {
        return certificates.ageNanos() < quorumTimeoutNanos;
    }

    /// Whether it was frozen until a moment ago, so that what it knows may be old.
    boolean hasJustWoken() {
        long now = loop.nanoTime();
        return now - tickNanos > FROZEN_NANOS || now - wokenNanos < LOOKING_NANOS;
    }

    /// Why the ledger takes no batch that this key signs, or null if it does.
    @Nullable
    String barTo(PublicKey paymentKey) {
        if (proven == null || !proven.hasBank(bank) || proven.mayPay(bank, paymentKey)) return null;
        return proven.bank(bank).suspended() ? Reasons.BANK_SUSPENDED : Reasons.KEY_NOT_IN_FORCE;
    }

    /// Whether the ledger has gone on for a while and the bank's chain has not, though it should have.
    boolean isStuck() {
        return tickNanos - progressNanos > STUCK_NANOS;
    }

    /// See [meridian.client.GatewayStatus#problem].
    String problem(GatewayState state, PublicKey paymentKey) {
        if (state == GatewayState.HALTED || state == GatewayState.STOPPED) return state.label();
        String bar = barTo(paymentKey);
        if (bar != null) return bar;
        if (!hasQuorum()) return Reasons.NO_QUORUM;
        if (isStuck()) return Reasons.CHAIN_STUCK;
        return state == GatewayState.OPENING ? state.label() : "";
    }
}
