package meridian.gateway.limit;

/// How much a gateway draws ahead of its payments, so that they need not wait for the ledger. It is what a crash
/// loses for the day, and what the bank's other gateway cannot spend meanwhile, so it is kept small.
final class SpendingPace {
    /// Of what is left of the sum.
    private static final int SHARE = 64;

    /// Fewer payments in a second are no stream.
    private static final int LEAST_PAYMENTS = 4;

    /// With room for fewer it draws nothing ahead, so the end of a sum can be spent to the last unit.
    private static final int LEAST_SERVED = 8;

    private long spent;
    private long count;
    private long spentBefore;
    private long countBefore;

    void took(long amount) {
        spent += Math.min(amount, Long.MAX_VALUE - spent);
        count++;
    }

    /// Call it once a second.
    void tick() {
        spentBefore = spent;
        countBefore = count;
        spent = 0;
        count = 0;
    }

    boolean isIdle() {
        return count == 0 && countBefore == 0;
    }

    /// About a second's spending.
    long ahead(long left) {
        long amount = spent > spentBefore ? spent : spentBefore;
        long payments = spent > spentBefore ? count : countBefore;
        long most = left / SHARE;
        return payments < LEAST_PAYMENTS || most / LEAST_SERVED < amount / payments ? 0 : Math.min(most, amount);
    }
}
