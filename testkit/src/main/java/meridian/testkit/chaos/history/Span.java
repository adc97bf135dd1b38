package meridian.testkit.chaos.history;

import meridian.client.Basis;

/// One answer to `count` transfers with consecutive serial numbers. If it is certified, their indexes are consecutive
/// too. This is what keeps the record of 50 million transfers small.
public record Span(
        int first, int count, Status status, String reason, long height, int index, boolean replayed, Basis basis) {
    public static Span open(int first, int count, Status status) {
        return new Span(first, count, status, "", 0, 0, false, Basis.NONE);
    }

    public int end() {
        return first + count;
    }

    public boolean isContinuedBy(Span next) {
        return next.first == end()
                && next.status == status
                && next.reason.equals(reason)
                && next.height == height
                && next.replayed == replayed
                && next.basis == basis
                && (!status.isCertified() || next.index == index + count);
    }

    public Span longerBy(int more) {
        return new Span(first, count + more, status, reason, height, index, replayed, basis);
    }
}
