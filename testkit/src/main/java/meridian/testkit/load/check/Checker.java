package meridian.testkit.load.check;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Queue;
import java.util.function.Consumer;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Outcome;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Reading;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import meridian.testkit.load.traffic.TransferFields;
import org.jspecify.annotations.Nullable;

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
    private final AnswerLog answers;
    private final CertifiedOrder certified;
    private final ExpectedFeeds feeds;
    private final Queue<Reading> readings;
    private final Findings findings = new Findings();
    private boolean isAlone;
    private BitSet @Nullable [] answered;

    // The last of our own transfers that was replayed, and its position.
    private long lastIdHigh;
    private long lastIdLow;
    private long lastHeight;
    private int lastIndex = Integer.MAX_VALUE;

    /// @param closing at or above every height in the transcript
    public Checker(Traffic traffic, Transcript transcript, Balances opening, Balances closing) {
        this.closing = closing;
        this.traffic = traffic;
        this.opening = opening;
        model = new Model(opening, closing);
        lastHeight = opening.height();
        answers = transcript.answers();
        certified = new CertifiedOrder(answers, traffic, opening.accounts());
        feeds = new ExpectedFeeds(transcript.feeds(), traffic.banks());
        readings = new ArrayDeque<>(transcript.readings().stream()
                .sorted(Comparator.comparingLong(Reading::height))
                .toList());
        for (Transcript.Revision revision : transcript.revisions())
            findings.add(() -> "the early answer " + revision.early() + " ended as " + revision.later());
        if (transcript.unconfirmed() > 0)
            findings.add(
                    () -> "no gateway gave the COMMIT certificate of " + transcript.unconfirmed() + " early answers");
    }

    /// For a run beside which nobody else may pay.
    public Checker alone() {
        isAlone = true;
        return this;
    }

    /// Takes the postings after the opening height, in order.
    @Override
    public void accept(Posting posting) {
        replayThrough(posting.height(), posting.index());
        if (lastHeight == posting.height() && lastIndex == posting.index()) {
            if (lastIdHigh == posting.idHigh() && lastIdLow == posting.idLow()) return;
            findings.add(() -> at(posting.height(), posting.index()) + " the node lists another transfer");
            return;
        }
        int bank = AccountId.bankOf(posting.from());
        int sequence = traffic.sequenceOf(bank, posting.idHigh(), posting.idLow());
        if (sequence >= 0 && isAnswered(bank, sequence)) {
            findings.add(
                    () -> at(posting.height(), posting.index()) + " is a transfer that was refused or is a repeat");
        }
        if (isAlone && sequence < 0 && posting.applied())
            findings.add(() -> at(posting.height(), posting.index()) + " money moved that no payee had accepted");
        checkReadingsBelow(posting.height());
        if (posting.applied())
            move(
                    posting.height(),
                    posting.index(),
                    posting.fields(),
                    opening.accounts().slotOf(posting.from()),
                    opening.accounts().slotOf(posting.to()));
    }

    private boolean isAnswered(int bank, int sequence) {
        if (answered == null) answered = answers.answered(traffic.banks());
        return answered[bank].get(sequence);
    }

    public Findings finish() {
        replayThrough(Long.MAX_VALUE, 0);
        checkReadingsBelow(Long.MAX_VALUE);
        for (long i = 0; i < certified.rejected() && !traffic.mayRepeatIds(); i++)
            findings.add(() -> "a valid transfer with a fresh id was rejected");
        compareBalances();
        feeds.compare(findings);
        return findings;
    }

    private void compareBalances() {
        AccountDirectory accounts = opening.accounts();
        boolean hasSameSlots = accounts.hasSameAccountsAs(closing.accounts());
        var seen = new BitSet(accounts.size());
        closing.forEach((closingSlot, actual) -> {
            int slot = hasSameSlots
                    ? closingSlot
                    : accounts.slotOf(closing.accounts().keyAt(closingSlot));
            if (slot < 0) return;
            seen.set(slot);
            if (actual != model.balanceAt(slot)) reportBalance(accounts.keyAt(slot), "ends with", actual);
        });
        for (int slot = seen.nextClearBit(0); slot < accounts.size(); slot = seen.nextClearBit(slot + 1))
            reportBalance(accounts.keyAt(slot), "ends with", Model.NO_ACCOUNT);
    }

    private void replayThrough(long height, int index) {
        while (certified.hasMore() && !isAfter(certified.height, certified.index, height, index)) {
            replay(certified.height, certified.index, Outcome.of((byte) certified.code));
            certified.advance();
        }
    }

    private void replay(long height, int index, Outcome actual) {
        if (!isAfter(height, index, lastHeight, lastIndex)) {
            if (!traffic.mayRepeatIds()) findings.add(() -> at(height, index) + " the position was taken");
            return;
        }
        lastHeight = height;
        lastIndex = index;
        checkReadingsBelow(height);
        TransferFields transfer = certified.transfer;
        lastIdHigh = transfer.idHigh;
        lastIdLow = transfer.idLow;
        Outcome expected = model.decide(transfer, certified.payerSlot, certified.payeeSlot, actual);
        if (actual != expected)
            findings.add(() -> at(height, index) + " the outcome is " + actual + " and not " + expected);
        // Follow the ledger, so that one wrong outcome counts once.
        if (actual == Outcome.APPLIED) move(height, index, transfer, certified.payerSlot, certified.payeeSlot);
    }

    private void move(long height, int index, TransferFields applied, int payerSlot, int payeeSlot) {
        model.move(payerSlot, payeeSlot, applied.amount);
        feeds.add(height, index, applied, model);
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
