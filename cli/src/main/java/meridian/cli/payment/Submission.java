package meridian.cli.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Gatherers;
import meridian.cli.Causes;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.client.Status;
import org.jspecify.annotations.Nullable;

/// Sends a file's transfers: each paying bank's in the file's order, and the banks side by side.
final class Submission {
    /// Transfers in flight over all banks, which bounds what one gateway process holds for this command.
    private static final int MAX_IN_FLIGHT = 150_000;

    private static final Duration WAIT = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(200);

    /// Not `refused`: an earlier run of the same file may have sent it.
    static final Answer NOT_SENT = Answer.uncertified(Status.PENDING, "not_sent");

    private static final Answer UNANSWERED = Answer.uncertified(Status.PENDING, "gateway_unreachable");

    private final List<Line> lines;
    private final Duration patience;
    private final Answer[] answers;
    private final AtomicLong answered = new AtomicLong();

    /// A bank's transfers are given up once `patience` has passed without progress.
    Submission(List<Line> lines, Duration patience) {
        this.lines = lines;
        this.patience = patience;
        answers = new Answer[lines.size()];
    }

    /// An answer for each line, with nothing sent.
    List<Answer> rehearse() {
        return prefill();
    }

    /// An answer for each line, whatever fails along the way.
    List<Answer> run(Function<String, BankGateway> gateways) throws InterruptedException {
        List<Answer> result = prefill();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Map<String, List<Integer>> byBank = linesByBank();
            int inFlight = MAX_IN_FLIGHT / Math.max(1, byBank.size());
            byBank.forEach((bank, numbers) -> threads.execute(() -> {
                try {
                    new OfBank(gateways.apply(bank)).sendAll(numbers, inFlight);
                } catch (RuntimeException e) {
                    Terminal.note(bank + ": " + Causes.describe(e));
                }
            }));
            threads.shutdown();
            while (!threads.awaitTermination(2, TimeUnit.SECONDS)) {
                Terminal.note(answered.get() + " of " + lines.size() + " transfers are answered");
            }
        }
        return result;
    }

    private List<Answer> prefill() {
        Arrays.setAll(answers, i -> {
            String whyInvalid = lines.get(i).whyInvalid();
            return whyInvalid == null ? NOT_SENT : Answer.uncertified(Status.INVALID, whyInvalid);
        });
        return Arrays.asList(answers);
    }

    private Map<String, List<Integer>> linesByBank() {
        var byBank = new LinkedHashMap<String, List<Integer>>();
        for (int i = 0; i < lines.size(); i++) {
            if (lines.get(i).whyInvalid() != null) continue;
            String bank = Spellings.bankOf(lines.get(i).order().from());
            byBank.computeIfAbsent(bank, _ -> new ArrayList<>()).add(i);
        }
        return byBank;
    }

    private record Chunk(int number, List<Integer> lines) {}

    /// Several chunks are under way at once, and each is sent until none of it is open. The gateway lets none overtake
    /// another.
    private final class OfBank {
        private final BankGateway gateway;
        private final Series series = new Series();
        private volatile long progressNanos = System.nanoTime();
        private volatile @Nullable RuntimeException failure;
        private volatile boolean isGivenUp;

        OfBank(BankGateway gateway) {
            this.gateway = gateway;
        }

        void sendAll(List<Integer> numbers, int inFlight) {
            int chunkSize = Math.min(BankGateway.MAX_PER_REQUEST, inFlight);
            numbers.stream()
                    .gather(Gatherers.windowFixed(chunkSize))
                    .map(chunk -> new Chunk(series.next(), chunk))
                    .gather(Gatherers.mapConcurrent(
                            Math.min(inFlight / chunkSize, Series.MOST_UNDER_WAY), this::settle))
                    .forEach(answered::addAndGet);
            if (failure != null) throw failure;
        }

        /// Returns how many of its transfers have a final answer.
        private int settle(Chunk chunk) {
            List<Integer> open = chunk.lines;
            try {
                while (!isGivenUp) {
                    open = attempt(chunk.number, open);
                    if (open.isEmpty()) break;
                    if (System.nanoTime() - progressNanos > patience.toNanos()) isGivenUp = true;
                    else Thread.sleep(PAUSE);
                }
            } catch (InterruptedException e) {
                isGivenUp = true;
            } catch (RuntimeException e) {
                failure = e;
                isGivenUp = true;
            }
            if (open.isEmpty()) series.settle(chunk.number);
            return chunk.lines.size() - open.size();
        }

        /// Returns the lines that are still open.
        private List<Integer> attempt(int number, List<Integer> open) throws InterruptedException {
            var body = BankGateway.Body.ofTransfers(
                    open.stream().map(i -> lines.get(i).order()).toList());
            List<Answer> got;
            try {
                got = gateway.send(body, series.turnOf(number), WAIT);
            } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow e) {
                got = Collections.nCopies(open.size(), UNANSWERED);
            }
            for (int i = 0; i < open.size(); i++) answers[open.get(i)] = got.get(i);
            List<Integer> left =
                    open.stream().filter(i -> answers[i].status().isOpen()).toList();
            if (left.size() < open.size()) progressNanos = System.nanoTime();
            return left;
        }
    }
}
