package meridian.testkit.chaos.traffic;

import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.UUID;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.traffic.Api.Reply;

/// An offer whose payer has its final status.
///
/// @param report the pacs.002 with that status
record SentOffer(Teller payer, UUID id, long sentMicros, long endedMicros, String message, String report) {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /// Sends the same bytes to any gateway until their status is final.
    static SentOffer of(Teller payer, UUID id, String transaction, SplittableRandom dice) throws InterruptedException {
        long sentMicros = payer.recorder().nowMicros();
        String message = Pacs.envelope("offer", 1, transaction)
                .replace("</MsgId>", "</MsgId><CreDtTm>" + Instant.now() + "</CreDtTm>");
        while (true) {
            Reply reply = payer.api().attempt(dice).post("/v1/messages", message);
            if (!Pacs.statusIn(reply).equals("PDNG"))
                return new SentOffer(payer, id, sentMicros, payer.recorder().nowMicros(), message, reply.text());
            Thread.sleep(RETRY_PAUSE);
        }
    }

    String status() {
        return Pacs.statusIn(report);
    }

    boolean isPaid() {
        return status().equals("ACSC");
    }

    /// Waits for the payee's outcome, and records what both banks have said and heard.
    void recordWith(Inbox payee, boolean isPaidByAnother) throws InterruptedException {
        String key = payer.plan().header().banks().get(payer.bank()) + " " + id;
        String outcome = payee.outcomeOf(key);
        if (isPaid()) payee.owe("pacs.002", key, sentMicros);
        payer.recorder()
                .add(at -> new Event.Offer(
                        at,
                        sentMicros,
                        endedMicros,
                        payer.bank(),
                        payee.teller().bank(),
                        id,
                        payee.verdictsOn(key),
                        Inbox.ignores(id),
                        isPaidByAnother,
                        status(),
                        outcome));
    }
}
