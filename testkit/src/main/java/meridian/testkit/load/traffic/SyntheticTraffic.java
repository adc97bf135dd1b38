package meridian.testkit.load.traffic;

import java.util.Arrays;
import java.util.stream.IntStream;

/// Made-up transfers: banks differ in size, accounts follow Zipf's law, and some transfers must be declined.
/// Each is a pure function of the seed, its bank and its sequence number.
public final class SyntheticTraffic implements Traffic {
    private static final long MAX_AMOUNT = 10_000;
    private static final long UNAFFORDABLE = Long.MAX_VALUE / 2;
    static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    /// The independent random numbers that each transfer has.
    private enum Draw {
        DUE,
        PAYER,
        PAYEE_BANK,
        PAYEE,
        AMOUNT,
        DECLINE,
        HOT_PAYER,
        HOT_PAYEE
    }

    private final AccountDirectory accounts;
    private final RateSchedule schedule;
    private final Shape shape;
    private final long seed;
    private final long idSalt;
    private final int[] counts;
    private final double[] sharesUpTo;
    private final Zipf[] popularity;
    private final int[] funded;

    /// @param idSalt fresh for each run, so that repeating a seed does not repeat its ids
    public SyntheticTraffic(AccountDirectory accounts, RateSchedule schedule, Shape shape, long seed, long idSalt) {
        this.accounts = accounts;
        this.schedule = schedule;
        this.shape = shape;
        this.seed = mix(seed);
        this.idSalt = idSalt;
        funded = IntStream.range(0, accounts.banks())
                .filter(bank -> accounts.countOf(bank) > 0)
                .toArray();
        if (funded.length == 0) throw new IllegalArgumentException("the ledger has no accounts to pay from");
        if (schedule.total() > Integer.MAX_VALUE) throw new IllegalArgumentException("a run is under 2^31 transfers");
        popularity = new Zipf[accounts.banks()];
        Arrays.setAll(popularity, bank -> new Zipf(Math.max(1, accounts.countOf(bank)), shape.skew()));
        sharesUpTo = shares();
        Arrays.parallelPrefix(sharesUpTo, Double::sum);
        counts = new int[accounts.banks()];
        Arrays.setAll(counts, bank -> countUpTo(bank) - (bank == 0 ? 0 : countUpTo(bank - 1)));
    }

    private int countUpTo(int bank) {
        return (int) Math.round(sharesUpTo[bank] * schedule.total());
    }

    private double[] shares() {
        var shares = new double[accounts.banks()];
        boolean hasRoom = funded.length > 2;
        int first = hasRoom && shape.dominantBankShare() > 0 ? 1 : 0;
        int end = funded.length - (hasRoom && shape.tinyBankRate() > 0 ? 1 : 0);
        if (first == 1) shares[funded[0]] = shape.dominantBankShare();
        if (end < funded.length) shares[funded[end]] = shape.tinyBankRate() / schedule.meanRate();
        double rest = 1 - Arrays.stream(shares).sum();
        if (!(rest >= 0)) throw new IllegalArgumentException("the dominant and the tiny bank send more than the rate");
        double[] weights = shape.banks().weights(funded.length);
        double sum = Arrays.stream(weights, first, end).sum();
        for (int i = first; i < end; i++) shares[funded[i]] = rest * weights[i] / sum;
        return shares;
    }

    @Override
    public int banks() {
        return counts.length;
    }

    @Override
    public int count(int bank) {
        return counts[bank];
    }

    /// Each transfer falls at a random point of its own slice of the schedule.
    @Override
    public long dueNanos(int bank, int sequence) {
        return schedule.nanosAt((sequence + draw(bank, sequence, Draw.DUE)) / counts[bank] * schedule.total());
    }

    @Override
    public void describe(int bank, int sequence, TransferFields into) {
        into.idLow = place(bank, sequence) ^ idSalt;
        into.idHigh = mix(into.idLow + idSalt);
        boolean isHotPayer = bank == funded[0] && draw(bank, sequence, Draw.HOT_PAYER) < shape.hotPayerShare();
        into.from = accounts.keyOf(bank, isHotPayer ? 0 : popularity[bank].ordinal(draw(bank, sequence, Draw.PAYER)));
        into.to = payee(bank, sequence);
        if (draw(bank, sequence, Draw.DECLINE) < shape.declineShare()) {
            into.amount = UNAFFORDABLE;
        } else {
            // The hot payer pays the least, so that its money lasts.
            into.amount = isHotPayer ? 1 : 1 + (long) (draw(bank, sequence, Draw.AMOUNT) * MAX_AMOUNT);
        }
    }

    private long payee(int bank, int sequence) {
        if (draw(bank, sequence, Draw.HOT_PAYEE) < shape.hotPayeeShare()) {
            return accounts.keyOf(funded[funded.length / 2], 0);
        }
        double point = draw(bank, sequence, Draw.PAYEE_BANK);
        int payeeBank = 0;
        for (int last = funded[funded.length - 1]; payeeBank < last; ) {
            int middle = (payeeBank + last) >>> 1;
            if (sharesUpTo[middle] <= point) payeeBank = middle + 1;
            else last = middle;
        }
        return accounts.keyOf(payeeBank, popularity[payeeBank].ordinal(draw(bank, sequence, Draw.PAYEE)));
    }

    @Override
    public boolean mayRepeatIds() {
        return false;
    }

    @Override
    public int sequenceOf(int bank, long idHigh, long idLow) {
        int sequence = (int) (idLow ^ idSalt);
        boolean isOurs = idHigh == mix(idLow + idSalt) && (idLow ^ idSalt) == place(bank, sequence);
        return isOurs ? sequence : -1;
    }

    private static long place(int bank, int sequence) {
        return (long) bank << Integer.SIZE | sequence;
    }

    private double draw(int bank, int sequence, Draw purpose) {
        long counter = place(bank, sequence) << 3 | purpose.ordinal();
        return (mix(seed + counter * GOLDEN_GAMMA) >>> 11) * 0x1.0p-53;
    }

    /// The output function of SplitMix64. The JDK has it only inside a generator that must be allocated and advanced.
    private static long mix(long value) {
        long z = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }
}
