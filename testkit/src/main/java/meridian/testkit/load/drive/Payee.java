package meridian.testkit.load.drive;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import meridian.cli.csv.Spellings;
import meridian.client.Feed;
import meridian.client.Status;
import meridian.protocol.json.Json;
import meridian.protocol.proof.FeedEntry;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Traffic;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// One bank's own system as payee. It polls each of its gateways and accepts every offer. In the end it compares what
/// it has heard with its feed, as the checker does for the payers with the balances, so both sides must agree.
final class Payee {
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Outcome UNPAID = new Outcome(0, 0, 0);

    /// @param terms a hash of its account and amount
    private record Offer(String ticket, int terms) {}

    private record Outcome(long height, int index, int terms) {}

    private final int bank;
    private final List<HttpGateway> gateways;
    private final Spellings spellings;
    private final Map<UUID, Offer> open = new ConcurrentHashMap<>();
    private final Map<UUID, Outcome> ended = new ConcurrentHashMap<>();
    /// Paid with no offer here, as an earlier run's credits are that a gateway tells of again.
    private final Set<UUID> unasked = ConcurrentHashMap.newKeySet();

    private final Queue<String> wrong = new ConcurrentLinkedQueue<>();
    private volatile boolean isStopped;

    Payee(int bank, List<HttpGateway> gateways, Spellings spellings) {
        this.bank = bank;
        this.gateways = gateways;
        this.spellings = spellings;
    }

    void start() {
        gateways.forEach(gateway -> Thread.startVirtualThread(() -> poll(gateway)));
    }

    void stop() {
        isStopped = true;
    }

    private void poll(HttpGateway gateway) {
        for (long ack = 0; !isStopped; ) {
            JsonNode page = get(gateway, "/v1/inbox?limit=2000&timeout_ms=1000&ack=" + ack);
            if (page == null) continue;
            ack = Json.integer(page, "ack");
            var verdicts = new StringBuilder();
            for (JsonNode message : page.path("messages")) {
                if (message.has("ticket")) {
                    offered(message);
                    verdicts.append("<TxInfAndSts><TxSts>ACCP</TxSts><AcctSvcrRef>")
                            .append(Json.text(message, "ref"))
                            .append("</AcctSvcrRef></TxInfAndSts>");
                } else if (Json.text(message, "type").equals("pacs.002")) {
                    ended(message);
                }
            }
            // If this is lost, the offers come again.
            if (!verdicts.isEmpty()) {
                var _ = gateway.call("/v1/messages", "<FIToFIPmtStsRpt>" + verdicts + "</FIToFIPmtStsRpt>");
            }
        }
    }

    private synchronized void offered(JsonNode message) {
        UUID id = idOf(message);
        if (!ended.containsKey(id)) open.put(id, new Offer(Json.text(message, "ticket"), termsOf(message)));
    }

    private synchronized void ended(JsonNode message) {
        UUID id = idOf(message);
        Outcome outcome = Json.text(message, "status").equals("ACSC")
                ? new Outcome(Json.integer(message, "height"), (int) Json.integer(message, "index"), termsOf(message))
                : UNPAID;
        Offer offer = open.remove(id);
        if (offer != null && !outcome.equals(UNPAID) && offer.terms != outcome.terms)
            wrong.add(id + " was not paid as it was offered");
        Outcome earlier = ended.putIfAbsent(id, outcome);
        if (earlier == null && offer == null && !outcome.equals(UNPAID)) unasked.add(id);
        if (earlier != null && !earlier.equals(outcome)) wrong.add("the payee heard two outcomes of " + id);
    }

    /// By bank, a digest of where it was told as payer that its payments were applied, and which had any answer.
    record Debits(List<Long> digests, List<BitSet> answered) {}

    static Debits debitsIn(AnswerLog answers, Traffic traffic) {
        var digests = new long[traffic.banks()];
        int applied = Reply.codeOf(Status.APPLIED, "");
        answers.forEach(run -> {
            if (run.code() != applied || run.firstSequence() >= traffic.count(run.bank())) return;
            for (int i = 0; i < run.count(); i++)
                digests[run.bank()] += digestOf(run.firstSequence() + i, run.height(), run.firstIndex() + i);
        });
        return new Debits(Arrays.stream(digests).boxed().toList(), List.of(answers.answered(traffic.banks())));
    }

    private static long digestOf(int sequence, long height, int index) {
        return new SplittableRandom(new SplittableRandom(height << Integer.SIZE | index).nextLong() + sequence)
                .nextLong();
    }

    /// What was wrong, once every payer has its answers.
    ///
    /// @param startHeight the run's transfers lie above it
    List<String> audit(Traffic traffic, Debits debits, long startHeight) {
        long endNanos = System.nanoTime() + PATIENCE.toNanos();
        for (int turn = 0; !open.isEmpty() && endNanos - System.nanoTime() > 0; turn++) {
            for (Offer offer : open.values()) {
                if (endNanos - System.nanoTime() <= 0) break;
                JsonNode outcome = get(gateways.get(turn % gateways.size()), "/v1/inbox/" + offer.ticket);
                if (outcome == null) break;
                ended(outcome);
            }
        }
        open.keySet().forEach(id -> wrong.add("the payee has no outcome of " + id));
        // Payments that the run has given up may still end, so the feed must be newer than what it is held against.
        Map<UUID, Outcome> heard = Map.copyOf(ended);
        var credited = new HashSet<UUID>();
        long debited = 0;
        for (long from = startHeight + 1, last = Long.MAX_VALUE; from <= last; ) {
            Feed page = feedFrom(from);
            if (page == null) {
                wrong.add("a payee could not read its feed, to check what it has heard");
                return List.copyOf(wrong);
            }
            for (FeedEntry entry : page.entries()) {
                UUID id = entry.id();
                int payer = entry.payee() ? entry.counterparty().bank() : bank;
                int sequence = traffic.sequenceOf(payer, id.getMostSignificantBits(), id.getLeastSignificantBits());
                if (!entry.payee() && sequence >= 0 && debits.answered.get(bank).get(sequence))
                    debited += digestOf(sequence, entry.height(), entry.index());
                if (entry.payee() && heard.containsKey(id)) credited.add(id);
                if (!entry.payee() || sequence < 0) continue;
                int terms = termsOf(spellings.format(entry.account()), spellings.format(entry.amount()));
                if (!hasHeardOrAwaits(id, new Outcome(entry.height(), entry.index(), terms)))
                    wrong.add("the payee did not hear that " + id + " was paid at height " + entry.height());
                if (unasked.contains(id)) wrong.add(id + " was paid, and the payee had never accepted it");
            }
            last = Math.min(last, page.asOf());
            from = page.throughHeight() + 1;
        }
        if (debited != debits.digests.get(bank))
            wrong.add("the feed of " + spellings.banks().get(bank) + " has other debits than it was told of");
        heard.forEach((id, outcome) -> {
            boolean isOfThisRun = outcome.height > startHeight || !unasked.contains(id);
            if (!outcome.equals(UNPAID) && isOfThisRun && !credited.contains(id))
                wrong.add("the payee heard ACSC of " + id + ", which its feed lacks");
        });
        return List.copyOf(wrong);
    }

    private synchronized boolean hasHeardOrAwaits(UUID id, Outcome outcome) {
        return open.containsKey(id) || outcome.equals(ended.get(id));
    }

    private @Nullable Feed feedFrom(long height) {
        long endNanos = System.nanoTime() + PATIENCE.toNanos();
        for (int turn = 0; endNanos - System.nanoTime() > 0; turn++) {
            Feed page = orPause(gateways.get(turn % gateways.size()).feed(height));
            if (page != null) return page;
        }
        return null;
    }

    private static @Nullable JsonNode get(HttpGateway gateway, String path) {
        byte[] body = orPause(gateway.call(path, ""));
        return body == null ? null : Json.parse(body);
    }

    private static <T> @Nullable T orPause(CompletableFuture<T> answer) {
        T value = answer.exceptionally(_ -> null).join();
        if (value == null) LockSupport.parkNanos(PAUSE.toNanos());
        return value;
    }

    private static UUID idOf(JsonNode message) {
        return UUID.fromString(Json.text(message, "id"));
    }

    private static int termsOf(JsonNode message) {
        return termsOf(
                message.path("account").asString(""), message.path("amount").asString(""));
    }

    private static int termsOf(String account, String amount) {
        return 31 * account.hashCode() + amount.hashCode();
    }
}
