package meridian.client.core.trust;

import meridian.client.GatewayState;
import meridian.client.Reasons;
import meridian.client.core.port.Environment;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.LogUsage;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Whether the bank can pay through this gateway, and how fresh the gateway's knowledge of that is.
public final class Fitness {
    /// Several ticks. A loop that does nothing at all for so long was frozen, and the other gateway may have taken
    /// over.
    public static final long FROZEN_NANOS = 250_000_000;

    /// Enough to hear from the members again, and to fetch what the other gateway has paid.
    private static final long LOOKING_NANOS = 1_000_000_000;

    /// Longer than any change of leader or committee, or the queue of an overloaded ledger.
    private static final long STUCK_NANOS = 5_000_000_000L;

    /// Longer than a change of leader takes.
    private static final long STALLED_NANOS = 1_000_000_000;

    /// Callers wait through an opening, so a takeover is no problem unless it takes longer.
    private static final long TAKEOVER_NANOS = 1_000_000_000;

    private final Loop loop;
    private final int bank;
    private final long quorumTimeoutNanos;
    private final Certificates certificates;
    private final RulesInForce rules;
    private @Nullable Roster proven;
    private boolean isShareUsedUp;
    private boolean canSign = true;
    private long ranNanos;
    private long tickNanos;
    private long wokenNanos;
    private long lookedNanos;
    private long progressNanos;
    private long servedNanos;
    private long chainLength;
    private final long startedNanos;

    public Fitness(Environment environment, Certificates certificates) {
        loop = environment.loop();
        bank = environment.bank();
        quorumTimeoutNanos = environment.settings().quorumTimeout().toNanos();
        this.certificates = certificates;
        rules = new RulesInForce(environment);
        startedNanos = ranNanos = tickNanos = progressNanos = loop.nanoTime();
        wokenNanos = lookedNanos = tickNanos - LOOKING_NANOS;
        servedNanos = tickNanos - TAKEOVER_NANOS;
    }

    public RulesInForce rules() {
        return rules;
    }

    /// A roster from a file may be years old, so only one that was proven in this life counts.
    public void follow(Roster roster) {
        proven = roster;
    }

    /// Takes the bank's proven use of the log at a certified block of this time.
    public void follow(int bank, LogUsage used, long timeMillis) {
        isShareUsedUp = proven != null && used.leftBytesAt(timeMillis, proven.bytesPerDayOf(bank)) <= 0;
    }

    /// Takes note of whether the payment key's device signs, and says whether it has just come back.
    public boolean followKey(boolean isAvailable) {
        boolean isBack = isAvailable && !canSign;
        canSign = isAvailable;
        return isBack;
    }

    /// The problem of a chain that stands still.
    public String whyStuck() {
        return isShareUsedUp ? Reasons.SHARE_USED_UP : Reasons.CHAIN_STUCK;
    }

    /// Takes note of how the bank's chain stands.
    ///
    /// @param isWaiting something of the bank's chain is due: a batch in flight, or one that is still to be fetched
    public void tick(GatewayState state, long length, boolean isWaiting) {
        long now = running();
        tickNanos = now;
        if (length != chainLength || !isWaiting || !hasQuorum()) progressNanos = now;
        chainLength = length;
        if (state != GatewayState.OPENING) servedNanos = now;
    }

    public boolean hasQuorum() {
        return certificates.ageNanos() < quorumTimeoutNanos;
    }

    /// Whether it has run for long enough to expect a new certificate, and has none.
    public boolean lacksQuorum() {
        return !hasQuorum() && loop.nanoTime() - startedNanos >= quorumTimeoutNanos;
    }

    /// Whether it was frozen until a moment ago, so that what it knows may be old.
    public boolean hasJustWoken() {
        return running() - wokenNanos < LOOKING_NANOS;
    }

    /// The bank's head has been proven in answer to a question that was first asked at this time. A batch is such a
    /// question, since it applies only if no other gateway has taken over.
    public void looked(long askedNanos) {
        if (askedNanos - lookedNanos > 0) lookedNanos = askedNanos;
    }

    public boolean owesALook() {
        return hasJustWoken() && lookedNanos - wokenNanos < 0;
    }

    public long lookingUntilNanos() {
        return wokenNanos + LOOKING_NANOS;
    }

    /// Notes that the loop runs, so that one whose ticks are late because it is busy is not taken for frozen. Returns
    /// the time.
    public long running() {
        long now = loop.nanoTime();
        if (now - ranNanos > FROZEN_NANOS) wokenNanos = now;
        ranNanos = now;
        return now;
    }

    /// Why no batch of this key can be applied or may be signed, or null.
    public @Nullable String barTo(PublicKey paymentKey) {
        if (rules.areUnknown()) return Reasons.UNKNOWN_RULES;
        if (proven == null || !proven.hasBank(bank) || proven.mayPay(bank, paymentKey))
            return canSign ? null : Reasons.KEY_UNAVAILABLE;
        return proven.bank(bank).suspended() ? Reasons.BANK_SUSPENDED : Reasons.KEY_NOT_IN_FORCE;
    }

    /// Whether the ledger has gone on for a while and the bank's chain has not, though it should have.
    public boolean isStuck() {
        return tickNanos - progressNanos > STUCK_NANOS;
    }

    /// Whether another gateway that sees the ledger go on might do better.
    public boolean isStalled() {
        return !hasQuorum() || tickNanos - progressNanos > STALLED_NANOS;
    }

    /// See [meridian.client.GatewayStatus#problem].
    public String problem(GatewayState state, PublicKey paymentKey) {
        if (state == GatewayState.HALTED || state == GatewayState.STOPPED) return state.label();
        String bar = barTo(paymentKey);
        if (bar != null) return bar;
        if (!hasQuorum()) return Reasons.NO_QUORUM;
        if (isStuck()) return whyStuck();
        return state == GatewayState.OPENING && tickNanos - servedNanos >= TAKEOVER_NANOS ? state.label() : "";
    }
}
