package meridian.testkit.load.traffic;

import java.util.List;

/// Two loads that ran side by side, as one for the checker. Each bank's second is numbered after its first, so this
/// is not in the order in which they fell due.
public record JoinedTraffic(Traffic first, Traffic second) implements Traffic {
    /// What came back of each, with the numbers that they have here.
    public Transcript join(Transcript ofFirst, Transcript ofSecond) {
        var renumbered = new AnswerLog();
        ofSecond.answers().forEach(run -> renumbered.add(run.numberedFrom(first.count(run.bank()))));
        return Transcript.merge(List.of(ofFirst, ofSecond.with(renumbered)));
    }

    @Override
    public int banks() {
        return first.banks();
    }

    @Override
    public int count(int bank) {
        return Math.addExact(first.count(bank), second.count(bank));
    }

    @Override
    public long dueNanos(int bank, int sequence) {
        int inSecond = sequence - first.count(bank);
        return inSecond < 0 ? first.dueNanos(bank, sequence) : second.dueNanos(bank, inSecond);
    }

    @Override
    public void describe(int bank, int sequence, TransferFields into) {
        int inSecond = sequence - first.count(bank);
        if (inSecond < 0) first.describe(bank, sequence, into);
        else second.describe(bank, inSecond, into);
    }

    @Override
    public boolean mayRepeatIds() {
        return first.mayRepeatIds() || second.mayRepeatIds();
    }

    @Override
    public int sequenceOf(int bank, long idHigh, long idLow) {
        int inSecond = second.sequenceOf(bank, idHigh, idLow);
        return inSecond < 0 ? first.sequenceOf(bank, idHigh, idLow) : first.count(bank) + inSecond;
    }
}
