package meridian.testkit.chaos.traffic;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import meridian.cli.csv.Spellings;
import meridian.gateway.iso.Pacs002;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.traffic.Api.Reply;
import meridian.testkit.chaos.traffic.Script.Account;

/// Payments of 10 between two fresh accounts, each of which goes back in three parts of 4. Two senders race each part,
/// at any gateway and always under a new `MsgId`. So exactly two parts must be paid.
final class Refunds {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int PAYMENTS = 10;
    private static final int AMOUNT = 10;
    private static final int PART = 4;

    private final SplittableRandom dice;
    private final Script script;
    private final Inbox payers;
    private final Account payer;
    private final Account payee;

    /// The first bank pays the second.
    Refunds(List<Teller> tellers, Inbox payers, SplittableRandom dice) {
        this.payers = payers;
        this.dice = dice;
        script = new Script(tellers, dice);
        payer = script.freshAccountAt(tellers.get(0));
        payee = script.freshAccountAt(tellers.get(1));
    }

    void play(Crew crew) throws InterruptedException {
        script.open(payer);
        script.open(payee);
        script.fund("issue", payer, PAYMENTS * AMOUNT);
        long kept = 0;
        for (int i = 0; i < PAYMENTS && crew.isWorking(); i++) {
            payAndReturn(UUID.randomUUID());
            kept += AMOUNT - 2 * PART;
        }
        script.expectBalance(payee, kept, 0);
        script.expectBalance(payer, PAYMENTS * AMOUNT - kept, 0);
    }

    private void payAndReturn(UUID id) throws InterruptedException {
        String payment = Pacs.envelope("refunded", 1, Remittances.transaction(id, payer, payee, AMOUNT));
        expect("the payment " + id, "ACSC", settle("/v1/pacs.008", payment));
        long sentMicros = payee.teller().recorder().nowMicros();
        var resends = new Resends();
        var sending = new ArrayList<FutureTask<String>>();
        for (int i = 0; i < 6; i++) {
            SplittableRandom own = dice.split();
            int part = i % 3;
            sending.add(new FutureTask<>(() -> giveBack(id, part, own, resends, sentMicros)));
            Thread.startVirtualThread(sending.getLast());
        }
        try {
            var statuses = new ArrayList<String>();
            for (FutureTask<String> each : sending) statuses.add(each.get());
            List<String> first = statuses.subList(0, 3);
            expect(
                    "the copies of the returns of " + id,
                    first.toString(),
                    statuses.subList(3, 6).toString());
            boolean isAbandoned = first.contains("RJCTDS02") && resends.excuseCancelOf(first.indexOf("RJCTDS02"));
            expect(
                    "the returns of " + id,
                    isAbandoned ? "[ACSC, ACSC, RJCTDS02]" : "[ACSC, ACSC, RJCTAM09]",
                    first.stream().sorted().toList().toString());
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        } finally {
            sending.forEach(each -> each.cancel(true));
        }
        String request = "<FIToFIPmtStsReq><TxInf><OrgnlUETR>" + id + "</OrgnlUETR></TxInf></FIToFIPmtStsReq>";
        String status = settle("/v1/messages", request);
        payer.teller().recorder().expect(Promise.BANKS_AGREE, "a pacs.028 of " + id, "ACSC", status);
    }

    private String pacs004(UUID original, int part, SplittableRandom own) {
        return """
                <PmtRtr><GrpHdr><MsgId>%d</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>%d</RtrId>
                <OrgnlUETR>%s</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="%s">%s</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>
                """.formatted(
                        own.nextLong(),
                        part,
                        original,
                        payee.teller().plan().header().currency(),
                        payee.teller().amount(PART));
    }

    private String giveBack(UUID original, int part, SplittableRandom own, Resends resends, long sentMicros)
            throws InterruptedException {
        return untilFinal(() -> {
            Api way = payee.teller().api().attempt(own);
            long sentNanos = System.nanoTime();
            Reply reply = way.post("/v1/messages", pacs004(original, part, own));
            resends.add(part, way.chosen().get().name(), sentNanos, System.nanoTime(), reply);
            String status = Pacs.statusIn(reply);
            if (status.equals("ACSC"))
                payers.owe(
                        "pacs.004",
                        Spellings.bankOf(payee.name()) + " " + Pacs002.idIn(Elements.text(reply.text(), "StsId")),
                        sentMicros);
            if (status.equals("RJCTDS02"))
                payee.teller()
                        .recorder()
                        .add(at -> new Event.CancelledReturn(
                                at, sentMicros, payee.teller().bank(), original));
            return reply;
        });
    }

    private String settle(String path, String message) throws InterruptedException {
        return untilFinal(() -> payer.teller().api().attempt(dice).post(path, message));
    }

    interface Attempt {
        Reply make() throws InterruptedException;
    }

    /// Returns the final status, and any code.
    static String untilFinal(Attempt attempt) throws InterruptedException {
        while (true) {
            String status = Pacs.statusIn(attempt.make());
            if (!status.equals("PDNG")) return status;
            Thread.sleep(RETRY_PAUSE);
        }
    }

    private void expect(String what, String expected, String actual) {
        payee.teller().recorder().expect(Promise.WITHIN_ORIGINAL, what, expected, actual);
    }
}
