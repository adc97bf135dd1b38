package meridian.client.day;

import java.math.BigInteger;
import java.util.SortedMap;

/// What one bank paid to and received from each other bank in a day. Sums are in minor units, and may exceed a `long`,
/// since the same money can move any number of times.
///
/// @param pairs by the other bank's index. Transfers within the bank are left out
/// @param funding money that was issued (received) and redeemed (paid), which is owed to no bank
public record NetPositions(Day day, SortedMap<Integer, Flow> pairs, Flow funding) {
    /// Money out and money in.
    public record Flow(BigInteger paid, BigInteger received) {
        public static final Flow NONE = new Flow(BigInteger.ZERO, BigInteger.ZERO);

        /// Above zero if more came in than went out.
        public BigInteger net() {
            return received.subtract(paid);
        }

        Flow plus(Flow other) {
            return new Flow(paid.add(other.paid), received.add(other.received));
        }
    }

    /// The bank's position against all others. The totals of all banks sum to zero.
    public Flow total() {
        return pairs.values().stream().reduce(Flow.NONE, Flow::plus);
    }
}
