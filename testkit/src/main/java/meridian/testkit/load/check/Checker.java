package meridian.testkit.load.check;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import meridian.client.Basis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Outcome;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Reading;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import meridian.testkit.load.traffic.TransferFields;

/// Replays a run's transfers on the [Model] in their certified order, from the balances before the run, and compares
/// every outcome, every reading and every balance after it.
///
/// Others may have paid meanwhile, and a transfer may have been applied without an answer. To account for those, pass
/// all that a node lists to [#accept] before [#finish]. Such a list can also show that a transfer was paid twice.
public final class Checker implements Consumer<Posting> {
    private final Traffic traffic;
    private final Balances opening;
    private final Balances closing;
    private final Model model;
    private final BitSet[] answered;
    private final List<Answers> certified;
    private final Queue<Reading> readings;
    private final Findings findings = new Findings();
    private final TransferFields transfer = new TransferFields();

    // The next of our own transfers to replay, and the position of the last.
    private int run;
    private int offset;
    private long lastHeight;
    private int lastIndex = Integer.MAX_VALUE;

    /// @param closing at or above every height in the transcript
    public Checker(Traffic traffic, Transcript transcript, Balances opening, Balances closing) {
        this.closing = closing;
        this.traffic = traffic;
        this.opening = opening;
        model = new Model(opening, closing);
        lastHeight = opening.height();
        answered = transcript.answered(traffic.banks());
        certified = transcript.answers().stream()
                .filter(Answers::isCertified)
                .sorted(Answers.LEDGER_ORDER)
                .toList();
        readings = new ArrayDeque<>(transcript.readings().stream()
                .sorted(Comparator.comparingLong(Reading::height))
                .toList());
        for (Answers answers : transcript.answers()) {
            if (answers.code() != Answers.REJECTED || traffic.mayRepeatIds()) continue;
            for (int i = 0; i < answers.count(); i++)
                findings.add(() -> "a valid transfer with a fresh id was rejected");
        }
        compareEarlyWith(transcript.finals());
    }

    private void compareEarlyWith(List<Answers> finals) {
        var byFirst = new HashMap<List<Integer>, Answers>();
        finals.forEach(each -> byFirst.put(List.of(each.bank(), each.firstSequence()), each));
        for (Answers early : certified) {
            Answers later = byFirst.get(List.of(early.bank(), early.firstSequence()));
            boolean holds = later == null
                    || (later.basis() == Basis.COMMIT
                            && later.code() == early.code()
                            && Answers.LEDGER_ORDER.compare(later, early) == 0);
            if (!holds) findings.add(() -> "the early answer " + early + " ended as " + later);
        }
    }

    /// Takes the postings after the opening height, in order.
    @Override
    public void accept(Posting posting) {
        replayThrough(posting.height(), posting.index());
        if (lastHeight == posting.height() && lastIndex == posting.index()) {
            if (transfer.idHigh == posting.idHigh() && transfer.idLow == posting.idLow()) return;
            findings.add(() -> at(posting.height(), posting.index()) + " the node lists another transfer");
            return;
        }
        int bank = AccountId.bankOf(posting.from());
        int sequence = traffic.sequenceOf(bank, posting.idHigh(), posting.idLow());
        if (sequence >= 0 && answered[bank].get(sequence)) {
            findings.add(
                    () -> at(posting.height(), posting.index()) + " is a transfer that was refused or is a repeat");
        }
        checkReadingsBelow(posting.height());
        if (posting.applied()) model.move(posting.from(), posting.to(), posting.amount());
    }

    public Findings finish() {
        replayThrough(Long.MAX_VALUE, 0);
        checkReadingsBelow(Long.MAX_VALUE);
        for (int slot = 0; slot < opening.accounts().size(); slot++) {
            long account = opening.accounts().keyAt(slot);
            int closingSlot = closing.accounts().slotOf(account);
            long actual = closingSlot < 0 ? Model.NO_ACCOUNT : closing.minorUnits()[closingSlot];
            if (actual != model.balanceOf(account)) reportBalance(account, "ends with", actual);
        }
        return findings;
    }

    private void replayThrough(long height, int index) {
        while (run < certified.size()) {
            Answers answers = certified.get(run);
            if (isAfter(answers.height(), answers.firstIndex() + offset, height, index)) return;
            replay(answers, answers.firstSequence() + offset, answers.firstIndex() + offset);
            if (++offset == answers.count()) {
                run++;
                offset = 0;
            }
        }
    }

    private void replay(Answers answers, int sequence, int index) {
        if (!isAfter(answers.height(), index, lastHeight, lastIndex)) {
            if (!traffic.mayRepeatIds()) findings.add(() -> at(answers.height(), index) + " the position was taken");
            return;
        }
        lastHeight = answers.height();
        lastIndex = index;
        checkReadingsBelow(lastHeight);
        traffic.describe(answers.bank(), sequence, transfer);
        Outcome actual = Outcome.of((byte) answers.code());
        Outcome expected = model.decide(transfer.from, transfer.to, transfer.amount, actual);
        if (actual != expected) {
            findings.add(() -> at(answers.height(), index) + " the outcome is " + actual + " and not " + expected);
        }
        // Follow the ledger, so that one wrong outcome counts once.
        if (actual == Outcome.APPLIED) model.move(transfer.from, transfer.to, transfer.amount);
    }

    private void checkReadingsBelow(long height) {
        while (!readings.isEmpty() && readings.element().height() < height) {
            Reading reading = readings.remove();
            if (reading.height() < reading.floor()) {
                findings.add(() -> "a read went back from height " + reading.floor() + " to " + reading.height());
            } else if (reading.height() >= opening.height()
                    && reading.balance() != model.balanceOf(reading.account())) {
                reportBalance(reading.account(), "was read at height " + reading.height() + " as", reading.balance());
            }
        }
    }

    private void reportBalance(long account, String verb, long actual) {
        long expected = model.balanceOf(account);
        findings.add(() -> AccountId.ofKey(account) + " " + verb + " " + actual + " minor units and not " + expected);
    }

    private static boolean isAfter(long height, int index, long otherHeight, int otherIndex) {
        return height != otherHeight ? height > otherHeight : index > otherIndex;
    }

    private static String at(long height, int index) {
        return "at height " + height + ", index " + index + ",";
    }
}
