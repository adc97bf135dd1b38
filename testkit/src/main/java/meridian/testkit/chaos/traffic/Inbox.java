package meridian.testkit.chaos.traffic;

import static meridian.protocol.json.Json.text;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.traffic.Api.Reply;
import tools.jackson.databind.JsonNode;

/// A receiver's system. It answers each copy of an offer afresh and at any gateway, so two of them may hear different
/// verdicts. For most of the time it stores and acknowledges nothing, and now and then it hangs up on a poll.
final class Inbox {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int IGNORED_ONE_IN = 16;
    private static final int REJECTED_ONE_IN = 4;

    /// It acknowledges nothing in this first part of each round.
    private static final long FORGETFUL_MICROS = 80_000_000;

    private static final long ROUND_MICROS = 180_000_000;

    /// A sender repeats a message at least once a minute.
    private static final long LAST_CALL_MICROS = 70_000_000;

    private final Teller teller;
    private final Crew crew;
    private final Map<String, String> tickets = new ConcurrentHashMap<>();
    private final Map<String, String> outcomes = new ConcurrentHashMap<>();
    private final Set<String> verdicts = ConcurrentHashMap.newKeySet();
    private final Set<String> taken = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> owedSinceMicros = new ConcurrentHashMap<>();

    Inbox(Teller teller, Crew crew) {
        this.teller = teller;
        this.crew = crew;
    }

    Teller teller() {
        return teller;
    }

    static boolean ignores(UUID id) {
        return id.toString().hashCode() % IGNORED_ONE_IN == 0;
    }

    /// Polls one gateway until it fails or has nothing more.
    void serve(SplittableRandom dice) throws InterruptedException {
        Api gateway = teller.api().beside();
        for (long ack = 0; ; ) {
            Reply page = gateway.get("/v1/inbox", "ack=" + ack + "&");
            if (page.code() != 200) return;
            JsonNode body = page.body();
            if (body.required("messages").isEmpty()) return;
            boolean stores = !crew.isWorking() || teller.recorder().nowMicros() % ROUND_MICROS > FORGETFUL_MICROS;
            for (JsonNode message : body.required("messages")) {
                String type = text(message, "type");
                if (type.equals("pacs.008")) answer(message, dice.nextBoolean() ? gateway : teller.api(), dice);
                else if (stores) taken.add(type + " " + nameOf(message));
                if (type.equals("pacs.002")) heard(message);
            }
            ack = stores ? body.required("ack").asLong() : 0;
        }
    }

    void leaveDeadPoll() {
        teller.api().hangUpOn("/v1/inbox");
    }

    /// A message must come, since its sender was told to stop.
    void owe(String type, String name, long sentMicros) {
        owedSinceMicros.putIfAbsent(type + " " + name, sentMicros);
    }

    boolean hasTaken(String type, String name) {
        return taken.contains(type + " " + name);
    }

    /// Once the work has ended, waits for all that is owed, and records what has come.
    void settle(SplittableRandom dice) throws InterruptedException {
        while (crew.isWorking()) Thread.sleep(RETRY_PAUSE);
        Map<String, Long> owed = Map.copyOf(owedSinceMicros);
        long endMicros = teller.recorder().nowMicros() + LAST_CALL_MICROS;
        while (!taken.containsAll(owed.keySet()) && teller.recorder().nowMicros() < endMicros) {
            serve(dice);
            Thread.sleep(RETRY_PAUSE);
        }
        owed.forEach((name, sentMicros) ->
                teller.recorder().add(at -> new Event.Letter(at, sentMicros, name, taken.contains(name))));
    }

    /// Waits for the status and code of an offer. They are empty if it was never shown.
    String outcomeOf(String key) throws InterruptedException {
        String ticket = tickets.get(key);
        while (ticket != null && !outcomes.containsKey(key)) {
            Thread.sleep(RETRY_PAUSE);
            Reply reply = teller.api().get("/v1/inbox/" + ticket, "");
            if (reply.code() == 200) heard(reply.body());
        }
        return outcomes.getOrDefault(key, "");
    }

    List<String> verdictsOn(String key) {
        return Stream.of("ACCP", "RJCT")
                .filter(said -> verdicts.contains(said + key))
                .toList();
    }

    private void answer(JsonNode offer, Api at, SplittableRandom dice) throws InterruptedException {
        tickets.put(nameOf(offer), text(offer, "ticket"));
        if (ignores(UUID.fromString(text(offer, "id")))) return;
        String said = dice.nextInt(REJECTED_ONE_IN) > 0 ? "ACCP" : "RJCT";
        verdicts.add(said + nameOf(offer));
        var _ = at.post(
                "/v1/messages",
                "<FIToFIPmtStsRpt><TxInfAndSts><TxSts>%s</TxSts><AcctSvcrRef>%s</AcctSvcrRef></TxInfAndSts></FIToFIPmtStsRpt>"
                        .formatted(said, text(offer, "ref")));
    }

    private void heard(JsonNode outcome) {
        String status = text(outcome, "status") + outcome.path("code").asString("");
        String earlier = outcomes.putIfAbsent(nameOf(outcome), status);
        if (earlier != null)
            teller.recorder().expect(Promise.BANKS_AGREE, "the payee's status of " + nameOf(outcome), earlier, status);
    }

    /// Its sender, and its id or that of a recall's case.
    private static String nameOf(JsonNode message) {
        boolean isRecall = text(message, "type").equals("camt.056");
        return text(message, "from") + " "
                + (isRecall ? Elements.text(text(message, "xml"), "Id") : text(message, "id"));
    }
}
