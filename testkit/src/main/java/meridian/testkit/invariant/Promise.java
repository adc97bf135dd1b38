package meridian.testkit.invariant;

import java.util.function.Supplier;

/// What a simulation holds the system to.
public enum Promise {
    /// All honest nodes finalize one chain of blocks, and reach the same result at each height.
    ONE_ORDER,
    /// A result with an early certificate is never undone.
    EARLY_IS_FINAL,
    /// No read, feed, snapshot or index of ids holds anything that is not final.
    ONLY_FINAL_IS_SEEN,
    /// An honest member signs only what the voting rules allow.
    VOTING_RULES,
    /// No two statements of an honest key form an offence, and no honest node is convicted.
    NO_HONEST_OFFENCE,
    /// A signature leaves a process only once the record of it, and the block that it backs, would survive a power
    /// loss.
    DURABLE_BEFORE_SIGNED,
    /// A node is fenced only if its disk was lost, damaged, copied or rolled back.
    NO_NEEDLESS_FENCE,
    /// A member at no fault loses its seat only if that spreads the seats better.
    NO_NEEDLESS_SWAP,
    /// Every outcome and balance is what a separately written model computes.
    RIGHT_RESULTS,
    /// No balance is negative, and all of them add up to the supply.
    MONEY_KEPT,
    /// What a bank is told is certified is on the ledger, at that place and with that outcome.
    CERTIFIED_IS_TRUE,
    /// `ACSC` is said only of the one transaction that an id paid, and neither it nor `RJCT` ever changes.
    STATUS_IS_OF_WHAT_WAS_SENT,
    /// Two banks hear the same outcome of a payment by message, and it credits the payee once at most, and only if
    /// accepted.
    BANKS_AGREE,
    /// A payment's returns go to the account that paid, each once, and never add up to more than it.
    WITHIN_ORIGINAL,
    /// An honest bank's id is on the ledger at most once.
    EXACTLY_ONCE,
    /// At most one certified answer for an id is not marked as replayed, and its call came before the id was executed.
    ONE_FIRST_ANSWER,
    /// A refused attempt never applies, and neither does what a caller gave up by the manual.
    REFUSED_NEVER_APPLIES,
    /// A gateway does not say `unknown` of an operation whose outcome it has given, unless it has lost its memory.
    UNKNOWN_ONLY_IF_SO,
    /// A read is true at its height, and that is never below one that its bank has been given.
    READS_NEVER_GO_BACK,
    /// Until the rules switch, nothing is sent or stored that the earlier release cannot read, and a folder is marked
    /// before anything is.
    GATED,
    /// A process exits only for a cause that the scenario gave it.
    NO_NEEDLESS_STOP,
    /// Every honest node gets a proof against a key that has shown honest members rival proposals.
    CHEATS_ARE_PROVED,
    /// Liars cannot make a block log grow much faster than the banks do.
    BOUNDED_GROWTH,
    /// What a scenario waits for happens in time.
    PROGRESS;

    /// A broken promise.
    public static final class Violation extends AssertionError {
        private final Promise promise;

        private Violation(Promise promise, String detail) {
            super(promise + ": " + detail);
            this.promise = promise;
        }

        public Promise promise() {
            return promise;
        }
    }

    public void require(boolean holds, Supplier<String> detail) {
        if (!holds) throw broken(detail.get());
    }

    public Violation broken(String detail) {
        return new Violation(this, detail);
    }
}
