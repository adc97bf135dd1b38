package meridian.testkit.load.report;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.Basis;
import meridian.protocol.operation.Outcome;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Reading;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;

/// The waits of a run's measured period: in all, by bank and over time.
public final class Figures {
    private final Traffic traffic;
    private final Period period;
    private final Waits all = new Waits(3);
    private final Waits reads = new Waits(3);
    private final List<Waits> banks;
    private final List<Waits> timeline;
    private final List<List<Waits>> banksByStep;
    private final long[] certifiedByStep;
    private final long[] byBasis = new long[Basis.values().length];
    private long declined;
    private long rejected;
    private long unfinishedInWarmup;
    private long lastAnswerNanos;

    public Figures(Traffic traffic, Transcript transcript, Period period) {
        this.traffic = traffic;
        this.period = period;
        banks = Stream.generate(() -> new Waits(3)).limit(traffic.banks()).toList();
        timeline = Stream.generate(() -> new Waits(2)).limit(period.steps()).toList();
        banksByStep = Stream.generate(() ->
                        Stream.generate(Waits::packed).limit(traffic.banks()).toList())
                .limit(period.steps())
                .toList();
        certifiedByStep = new long[period.steps()];
        transcript.answers().forEach(this::add);
        BitSet[] answered = transcript.answered(traffic.banks());
        for (int bank = 0; bank < traffic.banks(); bank++) addUnfinished(bank, answered[bank], transcript.endNanos());
        banks.forEach(all::addAll);
        for (Reading reading : transcript.readings()) {
            if (period.contains(reading.dueNanos())) reads.addFinished(reading.answeredNanos() - reading.dueNanos());
        }
    }

    private void add(Answers answers) {
        if (answers.isCertified() && period.contains(answers.answeredNanos())) {
            certifiedByStep[period.stepOf(answers.answeredNanos())] += answers.count();
        }
        Waits bank = banks.get(answers.bank());
        for (int i = 0; i < answers.count(); i++) {
            long dueNanos = traffic.dueNanos(answers.bank(), answers.firstSequence() + i);
            if (!period.contains(dueNanos)) continue;
            Waits step = timeline.get(period.stepOf(dueNanos));
            if (answers.code() == Answers.REJECTED) {
                rejected++;
            } else if (answers.code() == Answers.REFUSED) {
                bank.addRefused();
                step.addRefused();
            } else {
                bank.addFinished(answers.answeredNanos() - dueNanos);
                step.addFinished(answers.answeredNanos() - dueNanos);
                waitsOf(answers.bank(), dueNanos).addFinished(answers.answeredNanos() - dueNanos);
                byBasis[answers.basis().ordinal()]++;
                if (answers.code() != Outcome.APPLIED.code()) declined++;
                lastAnswerNanos = Math.max(lastAnswerNanos, answers.answeredNanos());
            }
        }
    }

    private void addUnfinished(int bank, BitSet answered, long endNanos) {
        for (int i = answered.nextClearBit(0); i < traffic.count(bank); i = answered.nextClearBit(i + 1)) {
            long dueNanos = traffic.dueNanos(bank, i);
            if (dueNanos < period.startNanos()) unfinishedInWarmup++;
            if (!period.contains(dueNanos)) continue;
            banks.get(bank).addUnfinished(endNanos - dueNanos);
            timeline.get(period.stepOf(dueNanos)).addUnfinished(endNanos - dueNanos);
            waitsOf(bank, dueNanos).addUnfinished(endNanos - dueNanos);
        }
    }

    private Waits waitsOf(int bank, long dueNanos) {
        return banksByStep.get(period.stepOf(dueNanos)).get(bank);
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

    /// By bank index.
    public List<Waits> banks() {
        return banks;
    }

    /// By the step in which the transfers were due.
    public List<Waits> timeline() {
        return timeline;
    }

    /// The highest p99 that any one bank saw, of the transfers that were due in that step.
    public double worstBankP99MsIn(int step) {
        return banksByStep.get(step).stream()
                .mapToDouble(waits -> waits.percentileMs(99))
                .max()
                .orElse(0);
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

    /// The index of the bank with the highest p99.
    public int worstBank() {
        int worst = 0;
        for (int bank = 1; bank < banks.size(); bank++) {
            if (banks.get(bank).percentileMs(99) > banks.get(worst).percentileMs(99)) worst = bank;
        }
        return worst;
    }
}
