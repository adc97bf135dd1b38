package meridian.testkit.load.message;

/// Keeps a payer's resends from feeding an overload. While new payments fall due, resends add a tenth to their rate at
/// most. A second's worth is saved up, which covers the calls that are lost with a gateway.
final class ResendBudget {
    private static final double SHARE = 0.1;
    private static final double LEAST_PER_SECOND = 50;

    private final double perSecond;
    private double left;
    private long filledNanos;

    /// @param perSecond the payer's rate of new payments
    ResendBudget(double perSecond) {
        this.perSecond = Math.max(perSecond, LEAST_PER_SECOND);
        left = this.perSecond;
    }

    /// @param isAlone no new payment is left, so resends may take their place
    void fill(long nowNanos, boolean isAlone) {
        if (nowNanos <= filledNanos) return;
        left = Math.min(perSecond, left + (nowNanos - filledNanos) / 1e9 * perSecond * (isAlone ? 1 : SHARE));
        filledNanos = nowNanos;
    }

    boolean hasRoom() {
        return left > 0;
    }

    /// A file may overdraw it.
    void spend(int payments) {
        left -= payments;
    }
}
