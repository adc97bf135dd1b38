package meridian.testkit.load.report;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.client.Basis;
import meridian.protocol.operation.Outcome;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Reading;
import meridian.testkit.load.traffic.Traffic;

/// The waits of a run's measured period: in all, by bank and over time. Each host counts its own as the answers come,
/// and one adds them up.
public final class Figures implements Writable {
    /// Stands in place of an index for the banks that are judged together.
    public static final int SMALL_BANKS = -1;

    private final Traffic traffic;
    private final Period period;
    private final Waits all = new Waits(3);
    private final Waits reads = new Waits(3);
    private final Waits credits = new Waits(3);
    private final BankWaits banks;
    private final List<Waits> timeline;
    private final List<BitSet> answered;
    private final WorstBanks worstBanks;
    private final long[] certifiedByStep;
    private final long[] byBasis = new long[Basis.values().length];
    private long declined;
    private long rejected;
    private long unfinishedInWarmup;
    private long lastAnswerNanos;

    public Figures(Traffic traffic, Period period) {
        this.traffic = traffic;
        this.period = period;
        banks = new BankWaits(traffic.banks());
        answered = Stream.generate(BitSet::new).limit(traffic.banks()).toList();
        timeline = Stream.generate(() -> new Waits(2)).limit(period.steps()).toList();
        worstBanks = new WorstBanks(traffic, period);
        certifiedByStep = new long[period.steps()];
    }

    public void add(Answers answers) {
        int bank = answers.bank();
        answered.get(bank).set(answers.firstSequence(), answers.firstSequence() + answers.count());
        if (answers.isCertified() && period.contains(answers.answeredNanos())) {
            certifiedByStep[period.stepOf(answers.answeredNanos())] += answers.count();
        }
        for (int i = 0; i < answers.count(); i++) {
            long dueNanos = traffic.dueNanos(bank, answers.firstSequence() + i);
            if (!period.contains(dueNanos)) continue;
            int step = period.stepOf(dueNanos);
            long waitNanos =
                    answers.isCertified() ? Math.max(0, answers.answeredNanos() - dueNanos) : WorstBanks.NO_WAIT;
            worstBanks.add(bank, step, waitNanos);
            if (answers.code() == Answers.REJECTED) {
                rejected++;
            } else if (answers.code() == Answers.REFUSED) {
                count(bank, step, Waits::addRefused);
            } else {
                count(bank, step, waits -> waits.addFinished(waitNanos));
                byBasis[answers.basis().ordinal()]++;
                if (answers.code() != Outcome.APPLIED.code()) declined++;
                lastAnswerNanos = Math.max(lastAnswerNanos, answers.answeredNanos());
            }
        }
    }

    public void add(Reading reading) {
        if (period.contains(reading.dueNanos())) reads.addFinished(reading.answeredNanos() - reading.dueNanos());
    }

    /// The payee's bank has seen a transfer in its feed.
    public void addCredit(long dueNanos, long seenNanos) {
        if (period.contains(dueNanos)) credits.addFinished(seenNanos - dueNanos);
    }

    /// Counts every transfer of these banks that has no answer as unfinished.
    public void giveUp(Collection<Integer> ownBanks, long endNanos) {
        for (int bank : ownBanks) {
            BitSet done = answered.get(bank);
            for (int i = done.nextClearBit(0); i < traffic.count(bank); i = done.nextClearBit(i + 1)) {
                long dueNanos = traffic.dueNanos(bank, i);
                if (dueNanos < period.startNanos()) unfinishedInWarmup++;
                if (!period.contains(dueNanos)) continue;
                count(bank, period.stepOf(dueNanos), waits -> waits.addUnfinished(endNanos - dueNanos));
                worstBanks.add(bank, period.stepOf(dueNanos), endNanos - dueNanos);
            }
        }
    }

    private void count(int bank, int step, Consumer<Waits> action) {
        action.accept(all);
        action.accept(banks.of(bank));
        action.accept(timeline.get(step));
    }

    /// Adds what another host of the run wrote.
    public void addAll(Reader other) {
        everyWaits().forEach(waits -> waits.addAll(other));
        worstBanks.addAll(other);
        for (long[] sums : List.of(certifiedByStep, byBasis)) Arrays.setAll(sums, i -> sums[i] + other.u64());
        declined += other.u64();
        rejected += other.u64();
        unfinishedInWarmup += other.u64();
        lastAnswerNanos = Math.max(lastAnswerNanos, other.u64());
    }

    @Override
    public void write(Writer out) {
        everyWaits().forEach(out::put);
        out.put(worstBanks);
        for (long[] sums : List.of(certifiedByStep, byBasis))
            Arrays.stream(sums).forEach(out::u64);
        out.u64(declined).u64(rejected).u64(unfinishedInWarmup).u64(lastAnswerNanos);
    }

    private Stream<Waits> everyWaits() {
        return Stream.of(List.of(all, reads, credits), banks.each(), timeline).flatMap(List::stream);
    }

    public Period period() {
        return period;
    }

    public Waits all() {
        return all;
    }

    public Waits reads() {
        return reads;
    }

    /// From when each transfer was due until the payee's bank had read it in its feed.
    public Waits credits() {
        return credits;
    }

    /// By bank index.
    public List<Waits> banks() {
        return banks.each();
    }

    BankWaits byBank() {
        return banks;
    }

    /// By the step in which the transfers were due.
    public List<Waits> timeline() {
        return timeline;
    }

    /// The highest p99 that any one bank saw, of the transfers that were due in that step.
    public double worstBankP99MsIn(int step) {
        return worstBanks.p99MsIn(step);
    }

    /// Of the transfers whose certificates arrived in that step.
    public double certifiedPerSecondIn(int step) {
        return certifiedByStep[step] * 1e9 / period.stepNanos();
    }

    public double offeredPerSecond() {
        return (all.offered() + rejected) / period.seconds();
    }

    /// The time needed to work off a backlog counts, so a ledger that falls behind does not show the offered rate.
    public double certifiedPerSecond() {
        return all.finished() * 1e9 / (Math.max(lastAnswerNanos, period.endNanos()) - period.startNanos());
    }

    /// How many answers rested on this certificate.
    public long restingOn(Basis basis) {
        return byBasis[basis.ordinal()];
    }

    public long declined() {
        return declined;
    }

    public long rejected() {
        return rejected;
    }

    public long unfinishedInWarmup() {
        return unfinishedInWarmup;
    }

    /// The waits of a bank, or of [#SMALL_BANKS].
    public Waits waitsOf(int bank) {
        return banks.of(bank);
    }

    /// The index of the bank with the highest p99, or [#SMALL_BANKS] if there are several and theirs is.
    public int worstBank() {
        return banks.worst();
    }
}
