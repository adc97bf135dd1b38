package meridian.testkit.simulation.census;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.client.Basis;
import meridian.testkit.simulation.Traffic.Sent;

/// How long the certified payments of a window waited, and for how many one-way trips.
final class Waits {
    /// Banks with fewer payments than this are judged together, since their p99 would be their longest wait.
    private static final int OWN_P99_PAYMENTS = 200;

    private final List<Sent> all = new ArrayList<>();
    private final List<Sent> ofSmallBanks = new ArrayList<>();
    private double worstP99Millis;

    void addBank(List<Sent> payments) {
        all.addAll(payments);
        if (payments.size() < OWN_P99_PAYMENTS) ofSmallBanks.addAll(payments);
        else worstP99Millis = Math.max(worstP99Millis, millisAt(0.99, payments));
    }

    void report(Map<String, Double> figures) {
        figures.put(
                "trips_mean",
                all.stream()
                        .mapToInt(each -> trips(each.payment().answer().basis()))
                        .average()
                        .orElse(0));
        figures.put("wait_p50_ms", millisAt(0.5, all));
        figures.put("wait_worst_p99_ms", Math.max(worstP99Millis, millisAt(0.99, ofSmallBanks)));
        figures.put("wait_longest_ms", millisAt(1, all));
    }

    private static int trips(Basis basis) {
        return switch (basis) {
            case VOTED -> 3;
            case LOCKED -> 4;
            case COMMIT -> 5;
            case NONE -> throw new IllegalArgumentException("the payment has no certificate");
        };
    }

    private static double millisAt(double share, List<Sent> payments) {
        long[] waits = payments.stream().mapToLong(Sent::waitNanos).sorted().toArray();
        return waits.length == 0 ? 0 : waits[(int) Math.ceil(share * waits.length) - 1] / 1e6;
    }
}
