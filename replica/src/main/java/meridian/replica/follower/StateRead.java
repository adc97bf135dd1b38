package meridian.replica.follower;

import meridian.protocol.proof.Anchor;
import meridian.replica.ledger.Ledger;

/// One read of the current state. [#take] is called at most once, and then exactly one of [#certified] and [#fail].
interface StateRead {
    long minHeight();

    /// Whether it must wait for a height whose commit covers the balances.
    default boolean needsBalances() {
        return false;
    }

    /// Whether it wants the state of exactly [#minHeight], whose certificate its asker holds. It is then given the
    /// newest anchor, which may be lower.
    default boolean isExact() {
        return false;
    }

    /// Whether there is something to report. A read that says no is taken anyway when its time is up.
    default boolean isWorthTaking(Ledger ledger) {
        return true;
    }

    /// Takes what it needs from a state that may not be certified yet. On the execution loop.
    void take(Ledger ledger);

    /// The state that it took is certified. On any loop.
    void certified(Anchor anchor);

    /// On any loop.
    void fail();
}
