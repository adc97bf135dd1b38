package meridian.cli.payment;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.cli.Causes;
import meridian.cli.Overlap;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterHttp;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import org.jspecify.annotations.Nullable;

/// Sends a file's transfers: each paying bank's in the file's order, and the banks side by side.
final class Submission {
    /// Transfers in flight over all banks, which bounds what one gateway process holds for this command.
    private static final int MAX_IN_FLIGHT = 150_000;

    private static final Duration WAIT = Duration.ofSeconds(5);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(200);

    /// What a gateway's `Retry-After` asks for after a refusal.
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    private static final long LOOK_AGAIN_MS = 50;

    /// Not `refused`: an earlier run of the same file may have sent it.
    private static final Answer NOT_SENT = Answer.uncertified(Status.PENDING, "not_sent");

    private static final Answer UNANSWERED = Answer.uncertified(Status.PENDING, "gateway_unreachable");

    private final Rows transfers;
    private final Deadline patience;
    private final ObjIntConsumer<Answer> finished;
    private final AtomicLong answered = new AtomicLong();

    /// Only of the rows that were sent and are not yet finished.
    private final AtomicReferenceArray<@Nullable Answer> answers;

    private int finishedRows;
    private volatile boolean isStopped;

    /// @param patience a bank's transfers are given up once their own copy of this has passed
    /// @param finished gets every row with its last answer, in the file's order and on the caller's thread
    Submission(Rows transfers, Deadline patience, ObjIntConsumer<Answer> finished) {
        this.transfers = transfers;
        this.patience = patience;
        this.finished = finished;
        answers = new AtomicReferenceArray<>(transfers.size());
    }

    /// Finishes every row with nothing sent.
    void rehearse() {
        finishWhile(_ -> true);
    }

    /// Finishes every row, whatever fails along the way, and the early ones while the later ones are being sent.
    /// Only if a row cannot be passed on does it stop sending, and throw.
    void run(BiFunction<String, Deadline, BankGateway> gateways) throws InterruptedException {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            Map<String, IntStream.Builder> byBank = rowsByBank();
            int inFlight = MAX_IN_FLIGHT / Math.max(1, byBank.size());
            byBank.forEach((bank, rows) -> threads.execute(() -> {
                try {
                    Deadline deadline = patience.copy();
                    new OfBank(gateways.apply(bank, deadline), deadline)
                            .sendAll(rows.build().toArray(), inFlight);
                } catch (RuntimeException e) {
                    Terminal.note(bank + ": " + Causes.describe(e));
                }
            }));
            threads.shutdown();
            var progress = new Progress();
            try {
                while (!threads.awaitTermination(LOOK_AGAIN_MS, TimeUnit.MILLISECONDS)) {
                    finishWhile(answer -> !answer.status().isOpen());
                    progress.report(() -> answered.get() + " of " + transfers.size() + " transfers are answered");
                }
            } catch (RuntimeException e) {
                isStopped = true;
                throw e;
            }
        }
        finishWhile(_ -> true);
    }

    private void finishWhile(Predicate<Answer> isLast) {
        for (; finishedRows < transfers.size(); finishedRows++) {
            Answer answer = latestAnswer(finishedRows);
            if (!isLast.test(answer)) return;
            answers.setRelease(finishedRows, null);
            finished.accept(answer, finishedRows);
        }
    }

    private Answer latestAnswer(int row) {
        String whyInvalid = transfers.whyInvalid(row);
        if (whyInvalid != null && transfers.bankToAsk(row) == null)
            return Answer.uncertified(Status.INVALID, whyInvalid);
        return Objects.requireNonNullElse(answers.get(row), NOT_SENT);
    }

    private Map<String, IntStream.Builder> rowsByBank() {
        var byBank = new LinkedHashMap<String, IntStream.Builder>();
        for (int row = 0; row < transfers.size(); row++) {
            String bank = transfers.bankToAsk(row);
            if (bank != null)
                byBank.computeIfAbsent(bank, _ -> IntStream.builder()).add(row);
        }
        return byBank;
    }

    /// A refusal speaks only of its own attempt, and an earlier one may yet apply.
    private static Answer soFar(@Nullable Answer earlier, Answer latest) {
        if (earlier == null || earlier.status().isTurnedAway()) return latest;
        if (!earlier.status().isOpen()) return earlier;
        return latest.besideOpenAttempt();
    }

    private static boolean isWorthAResend(Answer answer) {
        return answer.status().isOpen() && !Reasons.isLimit(answer.reason());
    }

    /// Goes by the reason, since a refusal behind an open attempt is kept as pending.
    static Duration pauseAfter(int failures, Answer answer) {
        boolean wasTurnedAway =
                answer.status().isTurnedAway() || answer.reason().equals(Reasons.OVERLOADED);
        Duration grown = FIRST_PAUSE.multipliedBy(failures);
        return wasTurnedAway || grown.compareTo(LONGEST_PAUSE) > 0 ? LONGEST_PAUSE : grown;
    }

    private record Chunk(int number, int[] rows) {}

    /// Several chunks are under way at once, and each is sent until none of it is open. The gateway lets none overtake
    /// another.
    private final class OfBank {
        private final BankGateway gateway;
        private final Series series = new Series();
        private final Deadline deadline;
        private final Set<Long> crowdsBegun = new HashSet<>();
        private final Phaser underWay = new Phaser(1);
        private volatile @Nullable RuntimeException failure;
        private volatile boolean isGivenUp;

        OfBank(BankGateway gateway, Deadline deadline) {
            this.deadline = deadline;
            this.gateway = gateway;
        }

        void sendAll(int[] rows, int inFlight) {
            int chunkSize = Math.min(BankGateway.MAX_PER_REQUEST, inFlight);
            IntStream.iterate(0, first -> first < rows.length, first -> endOfChunk(rows, first + chunkSize))
                    .mapToObj(first -> Arrays.copyOfRange(rows, first, endOfChunk(rows, first + chunkSize)))
                    .map(this::begin)
                    .gather(Overlap.map(Math.min(inFlight / chunkSize, Series.MOST_UNDER_WAY), this::settle))
                    .forEach(answered::addAndGet);
            if (failure != null) throw failure;
        }

        /// One that continues a [crowd][Rows#crowdOf] waits for the end of all before it.
        private Chunk begin(int[] rows) {
            Set<Long> crowds = IntStream.of(rows)
                    .mapToObj(transfers::crowdOf)
                    .filter(crowd -> crowd != 0)
                    .collect(Collectors.toSet());
            if (!Collections.disjoint(crowdsBegun, crowds)) underWay.arriveAndAwaitAdvance();
            crowdsBegun.addAll(crowds);
            underWay.register();
            return new Chunk(series.next(), rows);
        }

        /// A linked group goes in one request.
        private int endOfChunk(int[] rows, int least) {
            int end = Math.min(least, rows.length);
            while (transfers.isLinked(rows[end - 1])) end++;
            return end;
        }

        /// Returns how many of its transfers have a final answer.
        private int settle(Chunk chunk) {
            int[] open = chunk.rows;
            try {
                for (int failures = 1; !isGivenUp && !isStopped; failures++) {
                    open = attempt(chunk.number, open);
                    if (open.length == 0) break;
                    Duration left = deadline.left();
                    if (left.isZero()) isGivenUp = true;
                    else Thread.sleep(Collections.min(List.of(left, pauseAfter(failures, latestAnswer(open[0])))));
                }
                if (open.length == 0) series.settle(chunk.number);
            } catch (InterruptedException e) {
                isGivenUp = true;
            } catch (RuntimeException e) {
                failure = e;
                isGivenUp = true;
            } finally {
                underWay.arriveAndDeregister();
            }
            return chunk.rows.length - open.length;
        }

        /// Returns the rows that are still open.
        private int[] attempt(int number, int[] open) throws InterruptedException {
            List<Answer> got;
            try {
                got = transfers.send(gateway, open, series.turnOf(number), WAIT);
            } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow e) {
                got = Collections.nCopies(open.length, UNANSWERED);
            }
            IntStream.Builder stillOpen = IntStream.builder();
            for (int first = 0, end; first < open.length; first = end) {
                end = endOfChunk(open, first + 1);
                // Part of a group, sent again, would be linked to the wrong transfers.
                boolean isOpen = false;
                for (int i = first; i < end; i++) isOpen |= isWorthAResend(got.get(i));
                for (int i = first; i < end; i++) {
                    answers.setRelease(open[i], soFar(answers.get(open[i]), got.get(i)));
                    if (isOpen) stillOpen.add(open[i]);
                }
            }
            int[] left = stillOpen.build().toArray();
            if (left.length < open.length) deadline.progressed();
            return left;
        }
    }
}
