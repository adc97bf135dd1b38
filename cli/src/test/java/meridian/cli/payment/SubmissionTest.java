package meridian.cli.payment;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.Turn;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SubmissionTest {
    /// Rows 0 and 1 are linked. Each attempt gets the next of the statuses by row, and the last ones from then on.
    private record Scripted(List<List<Status>> script, List<String> attempts) implements PaymentFile {
        @Override
        public List<Answer> send(BankGateway gateway, int[] rows, Turn turn, Duration wait) {
            List<Status> statuses = script.get(Math.min(attempts.size(), script.size() - 1));
            attempts.add(Arrays.toString(rows));
            return Arrays.stream(rows)
                    .mapToObj(row -> Answer.uncertified(statuses.get(row), ""))
                    .toList();
        }

        @Override
        public int size() {
            return 3;
        }

        @Override
        public boolean isLinked(int row) {
            return row == 0;
        }

        @Override
        public String bankToAsk(int row) {
            return "B01";
        }

        @Override
        public @Nullable String whyInvalid(int row) {
            return null;
        }

        @Override
        public BigDecimal total() {
            return BigDecimal.valueOf(size());
        }

        @Override
        public Order order(int row) {
            return new Order(new UUID(0, row), "B01-1", "B01-2", "1");
        }
    }

    private final List<String> attempts = new ArrayList<>();

    @Test
    void pausesGrowWithEachFailureAndLastASecondAfterARefusal() {
        Answer timeout = Answer.uncertified(Status.PENDING, Reasons.TIMEOUT);
        Answer refused = Answer.uncertified(Status.REFUSED, Reasons.OVERLOADED);

        assertEquals(200, Submission.pauseAfter(1, timeout).toMillis());
        assertEquals(600, Submission.pauseAfter(3, timeout).toMillis());
        assertEquals(1000, Submission.pauseAfter(50, timeout).toMillis());
        assertEquals(1000, Submission.pauseAfter(1, refused).toMillis());
        assertEquals(1000, Submission.pauseAfter(1, refused.besideOpenAttempt()).toMillis());
    }

    @Test
    void aRowIsRefusedOnlyIfEveryAttemptWas() throws InterruptedException {
        assertEquals(
                List.of(Status.APPLIED, Status.APPLIED, Status.PENDING),
                run(List.of(
                        List.of(Status.REFUSED, Status.REFUSED, Status.PENDING),
                        List.of(Status.APPLIED, Status.APPLIED, Status.REFUSED))));
        List<Status> refused = List.of(Status.REFUSED, Status.REFUSED, Status.REFUSED);
        assertEquals(refused, run(List.of(refused)));
    }

    @Test
    void aLinkedGroupIsSentAgainWhole() throws InterruptedException {
        run(List.of(
                List.of(Status.PENDING, Status.CONFLICT, Status.APPLIED),
                List.of(Status.CONFLICT, Status.CONFLICT, Status.APPLIED)));
        assertEquals(List.of("[0, 1, 2]", "[0, 1]"), attempts);
    }

    @SuppressWarnings("NullAway") // The script needs no gateway.
    private List<Status> run(List<List<Status>> script) throws InterruptedException {
        var shown = new ArrayList<Status>();
        new Submission(
                        new Scripted(script, attempts),
                        new Deadline(Duration.ofSeconds(2)),
                        (answer, _) -> shown.add(answer.status()))
                .run((_, _) -> null);
        return shown;
    }
}
