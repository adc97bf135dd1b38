package meridian.cli.payment;

import static java.util.stream.Collectors.joining;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import meridian.cli.Terminal;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import org.jspecify.annotations.Nullable;

/// Prints the rows of `submit`, and counts their answers.
final class TransferTable {
    private static final int MOST_NOTES = 100;

    private final AnswerTable table;
    private final Map<String, Integer> counts = new TreeMap<>();
    private final Map<Long, BitSet> appliedByHeight = new HashMap<>();
    private final PaymentFile transfers;
    private final boolean isDryRun;
    private final @Nullable RepeatedIds rehearsed;
    private boolean isAllCertified = true;
    private boolean isAnyOpen;
    private int paidConflicts;

    TransferTable(PaymentFile transfers, boolean isDryRun, AwaitOption certificate) {
        table = new AnswerTable(certificate, "id", "from", "to", "amount");
        this.transfers = transfers;
        this.isDryRun = isDryRun;
        rehearsed = isDryRun ? new RepeatedIds(transfers) : null;
    }

    /// A row whose id was cancelled to make its rejection final is shown with the reason for that.
    void print(Answer given, int row) {
        String whyInvalid = transfers.whyInvalid(row);
        Answer answer = given;
        if (isDryRun && whyInvalid != null) answer = Answer.uncertified(Status.INVALID, whyInvalid);
        if (given.status() == Status.CANCELLED && !given.reason().isEmpty()) {
            answer = Answer.uncertified(Status.INVALID, given.reason());
        }
        Answer objection = rehearsed == null ? null : rehearsed.objectionTo(row);
        if (objection != null && answer.status().isOpen()) answer = objection;
        if (isCopy(answer)) answer = Answer.uncertified(Status.CONFLICT, Reasons.ID_REUSED);
        Order order = transfers.order(row);
        boolean isValid = isDryRun && answer.status().isOpen();
        if (isValid) table.rehearsed(order.id(), order.from(), order.to(), order.amount());
        else table.row(answer, order.id(), order.from(), order.to(), order.amount());
        counts.merge(isValid ? AnswerTable.VALID : answer.describe(), 1, Integer::sum);
        if (answer.appliedAt().isPresent() && ++paidConflicts <= MOST_NOTES)
            Terminal.note("The id " + order.id() + " was applied with other fields at "
                    + answer.appliedAt().orElseThrow());
        isAllCertified &= answer.status().isCertified();
        isAnyOpen |= answer.status().isOpen();
    }

    /// The gateway replays a row that the file has twice, but the money moved only once.
    private boolean isCopy(Answer answer) {
        if (!answer.isApplied()) return false;
        BitSet indexes = appliedByHeight.computeIfAbsent(answer.height(), _ -> new BitSet());
        boolean isCopy = indexes.get(answer.index());
        indexes.set(answer.index());
        return isCopy;
    }

    boolean isAllCertified() {
        return isAllCertified;
    }

    boolean isAnyOpen() {
        return isAnyOpen;
    }

    String summary() {
        if (counts.isEmpty()) return "The file has no transfers";
        return counts.entrySet().stream()
                .map(count -> count.getValue() + " " + count.getKey())
                .collect(joining(", "));
    }
}
