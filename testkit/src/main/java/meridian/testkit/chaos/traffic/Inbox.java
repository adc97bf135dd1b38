package meridian.testkit.chaos.traffic;

import static meridian.protocol.json.Json.text;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.traffic.Api.Reply;
import tools.jackson.databind.JsonNode;

/// A payee's system. It answers each copy of an offer afresh and at any gateway, so two of them may hear different
/// verdicts.
final class Inbox {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int IGNORED_ONE_IN = 16;
    private static final int REJECTED_ONE_IN = 4;

    private final Teller teller;
    private final Map<String, String> tickets = new ConcurrentHashMap<>();
    private final Map<String, String> outcomes = new ConcurrentHashMap<>();
    private final Set<String> accepted = ConcurrentHashMap.newKeySet();

    Inbox(Teller teller) {
        this.teller = teller;
    }

    Teller teller() {
        return teller;
    }

    /// Polls one gateway until it fails, has nothing more, or the work ends.
    void serve(Crew crew, SplittableRandom dice) throws InterruptedException {
        Api gateway = teller.api().beside();
        for (long ack = 0; crew.isWorking(); ) {
            Reply page = gateway.get("/v1/inbox", "ack=" + ack + "&");
            if (page.code() != 200) return;
            JsonNode body = page.body();
            if (body.required("messages").isEmpty()) return;
            for (JsonNode message : body.required("messages")) {
                if (message.has("status")) heard(message);
                else answer(message, dice.nextBoolean() ? gateway : teller.api(), dice);
            }
            ack = body.required("ack").asLong();
        }
    }

    /// Waits for the outcome of an offer. One that it was never shown, it takes for rejected.
    String outcomeOf(String payer, UUID id) throws InterruptedException {
        String key = payer + " " + id;
        String ticket = tickets.get(key);
        while (ticket != null && !outcomes.containsKey(key)) {
            Thread.sleep(RETRY_PAUSE);
            Reply reply = teller.api().get("/v1/inbox/" + ticket, "");
            if (reply.code() == 200) heard(reply.body());
        }
        String outcome = outcomes.getOrDefault(key, "RJCT");
        return outcome.equals("ACSC") && !accepted.contains(key) ? "ACSC, but never accepted" : outcome;
    }

    private void answer(JsonNode offer, Api at, SplittableRandom dice) throws InterruptedException {
        tickets.put(keyOf(offer), text(offer, "ticket"));
        if (text(offer, "id").hashCode() % IGNORED_ONE_IN == 0) return;
        boolean accepts = dice.nextInt(REJECTED_ONE_IN) > 0;
        if (accepts) accepted.add(keyOf(offer));
        var _ = at.post(
                "/v1/messages",
                "<FIToFIPmtStsRpt><TxInfAndSts><TxSts>%s</TxSts><AcctSvcrRef>%s</AcctSvcrRef></TxInfAndSts></FIToFIPmtStsRpt>"
                        .formatted(accepts ? "ACCP" : "RJCT", text(offer, "ref")));
    }

    private void heard(JsonNode outcome) {
        String status = text(outcome, "status");
        String earlier = outcomes.putIfAbsent(keyOf(outcome), status);
        if (earlier != null)
            teller.recorder().expect(Promise.BANKS_AGREE, "the payee's status of " + keyOf(outcome), earlier, status);
    }

    private static String keyOf(JsonNode message) {
        return text(message, "from") + " " + text(message, "id");
    }
}
