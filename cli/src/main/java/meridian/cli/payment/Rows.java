package meridian.cli.payment;

import java.time.Duration;
import java.util.List;
import meridian.client.Answer;
import meridian.client.Turn;
import org.jspecify.annotations.Nullable;

/// What a [Submission] sends, in order.
interface Rows {
    int size();

    /// Why the ledger cannot take it, or null.
    @Nullable
    String whyInvalid(int row);

    /// The bank whose gateway answers for it, or null if it is invalid and there is no more to say.
    @Nullable
    String bankToAsk(int row);

    /// Whether it and the next row both apply, or neither does.
    boolean isLinked(int row);

    /// The number that it shares with the like transactions of its message, or 0. A gateway must know of the first of
    /// those before it is sent a later one, or it takes that for a copy until the rows after it have been paid.
    default long crowdOf(int row) {
        return 0;
    }

    /// Makes one attempt, and returns an answer for each of these rows. Several threads may call it.
    List<Answer> send(BankGateway gateway, int[] rows, Turn turn, Duration wait) throws InterruptedException;
}
