package meridian.server.http;

/// How much has lately been served in a second. Not thread-safe.
final class RecentRate {
    private final double memoryNanos;
    private double perSecond;
    private long atNanos;

    /// @param memoryNanos what is this old counts about a third
    RecentRate(double memoryNanos, long now) {
        this.memoryNanos = memoryNanos;
        atNanos = now;
    }

    void add(long amount, long now) {
        raiseTo(perSecond(now) + amount * 1e9 / memoryNanos, now);
    }

    void raiseTo(double least, long now) {
        perSecond = Math.max(perSecond(now), least);
        atNanos = now;
    }

    double perSecond(long now) {
        return perSecond * Math.exp((atNanos - now) / memoryNanos);
    }
}
