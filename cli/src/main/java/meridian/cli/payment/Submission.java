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

/// Sends a file's transfers: each paying bank's in the file's order, and the banks side by side.
final class Submission {
    /// Transfers in flight over all banks, which bounds what one gateway process holds for this command.
    private static final int MAX_IN_FLIGHT = 150_000;

    private static final Duration WAIT = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(200);

    /// Not `refused`: an earlier run of the same file may have sent it.
    private static final Answer NOT_SENT = Answer.uncertified("pending", "not_sent");

    private static final Answer UNANSWERED = Answer.uncertified("pending", "gateway_unreachable");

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
        return prefill(Answer.uncertified("valid", ""));
    }

    /// An answer for each line, whatever fails along the way.
    List<Answer> run(Function<String, BankGateway> gateways) throws InterruptedException {
        List<Answer> result = prefill(NOT_SENT);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Map<String, List<Integer>> byBank = linesByBank();
            int chunkSize = Math.min(BankGateway.MAX_PER_REQUEST, MAX_IN_FLIGHT / Math.max(1, byBank.size()));
            byBank.forEach((bank, numbers) -> threads.execute(() -> sendAll(gateways, bank, numbers, chunkSize)));
            threads.shutdown();
            while (!threads.awaitTermination(2, TimeUnit.SECONDS)) {
                Terminal.note(answered.get() + " of " + lines.size() + " transfers are answered");
            }
        }
        return result;
    }

    private List<Answer> prefill(Answer forValid) {
        Arrays.setAll(answers, i -> {
            String whyInvalid = lines.get(i).whyInvalid();
            return whyInvalid == null ? forValid : Answer.uncertified("invalid", whyInvalid);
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

    private void sendAll(Function<String, BankGateway> gateways, String bank, List<Integer> numbers, int chunkSize) {
        try {
            BankGateway gateway = gateways.apply(bank);
            var chunks = numbers.stream()
                    .gather(Gatherers.windowFixed(chunkSize))
                    .gather(Gatherers.mapConcurrent(2, this::chunkOf))
                    .iterator();
            while (chunks.hasNext()) {
                if (!settle(gateway, chunks.next())) return;
            }
        } catch (InterruptedException | RuntimeException e) {
            Terminal.note(bank + ": " + Causes.describe(e));
        }
    }

    private record Chunk(List<Integer> numbers, BankGateway.Body body) {}

    private Chunk chunkOf(List<Integer> numbers) {
        return new Chunk(
                numbers,
                BankGateway.Body.ofTransfers(
                        numbers.stream().map(i -> lines.get(i).order()).toList()));
    }

    /// Sends a chunk until none of it is open, so that the next one cannot overtake it.
    private boolean settle(BankGateway gateway, Chunk whole) throws InterruptedException {
        Chunk chunk = whole;
        long progressNanos = System.nanoTime();
        while (true) {
            List<Integer> open = chunk.numbers;
            List<Answer> got = attempt(gateway, chunk);
            for (int i = 0; i < open.size(); i++) answers[open.get(i)] = got.get(i);
            List<Integer> left = open.stream().filter(i -> answers[i].isOpen()).toList();
            answered.addAndGet(open.size() - left.size());
            if (left.isEmpty()) return true;
            if (left.size() < open.size()) progressNanos = System.nanoTime();
            if (System.nanoTime() - progressNanos > patience.toNanos()) return false;
            chunk = chunkOf(left);
            Thread.sleep(PAUSE);
        }
    }

    private List<Answer> attempt(BankGateway gateway, Chunk chunk) throws InterruptedException {
        try {
            return gateway.send(chunk.body, WAIT);
        } catch (ClusterHttp.Unanswered e) {
            return Collections.nCopies(chunk.numbers.size(), UNANSWERED);
        }
    }
}
