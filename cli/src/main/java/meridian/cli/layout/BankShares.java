package meridian.cli.layout;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// How large a sandbox's banks are. The first is the largest.
public enum BankShares {
    /// Traffic falls as 1/rank, and all banks have as many accounts.
    RANK,

    /// As in a national scheme: the largest sends 25%, ten send 70%, and all but 30 send 8%. Accounts go by size too.
    NATIONAL;

    private record Tier(int firstRank, int lastRank, double share) {}

    private static final int LARGE_BANKS = 30;
    private static final List<Tier> TIERS = List.of(
            new Tier(1, 1, 0.25),
            new Tier(2, 10, 0.45),
            new Tier(11, LARGE_BANKS, 0.22),
            new Tier(LARGE_BANKS + 1, Integer.MAX_VALUE, 0.08));

    /// A small bank's gateway costs more than its traffic, since each of its transfers is a batch.
    private static final double LEAST_NATIONAL_WORK = 0.001;

    /// In proportion to each bank's traffic. Within a tier they fall as 1/rank, and no faster where it has few banks.
    public double[] weights(int banks) {
        var weights = new double[banks];
        Arrays.setAll(weights, bank -> 1.0 / (bank + 1));
        if (this == RANK) return weights;
        for (Tier tier : TIERS) {
            int first = tier.firstRank - 1;
            int end = Math.min(tier.lastRank, banks);
            if (first >= end) break;
            double scale = tier.share / Arrays.stream(weights, first, end).sum();
            if (first > 0) scale = Math.min(scale, weights[first - 1] * first);
            for (int bank = first; bank < end; bank++) weights[bank] *= scale;
        }
        return weights;
    }

    /// In proportion to the work of each bank's gateway.
    double[] work(int banks) {
        double least = this == NATIONAL ? LEAST_NATIONAL_WORK : 0;
        return Arrays.stream(weights(banks))
                .map(weight -> Math.max(least, weight))
                .toArray();
    }

    /// Divides the accounts, of which every bank gets at least one.
    int[] accounts(int banks, long all) {
        double[] weights = weights(banks);
        double sum = Arrays.stream(weights).sum();
        int[] counts = IntStream.range(0, banks)
                .map(bank -> (int) (this == RANK ? all / banks : 1 + (long) ((all - banks) * weights[bank] / sum)))
                .toArray();
        long left = all - Arrays.stream(counts).asLongStream().sum();
        for (int bank = 0; bank < left; bank++) counts[bank]++;
        return counts;
    }
}
