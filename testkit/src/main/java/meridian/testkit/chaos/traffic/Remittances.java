package meridian.testkit.chaos.traffic;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.Recorder;
import meridian.testkit.chaos.traffic.Script.Account;

/// Payments by message between fresh accounts, each of which two banks offer to a third at once. Each payer's status is
/// held against the payee's, and all of them against the balances.
final class Remittances {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int PAYMENTS = 20;

    /// What a whole run's payments came to. Banks would also agree if none were ever paid.
    static final class Tally {
        private final LongAdder ended = new LongAdder();
        private final LongAdder paid = new LongAdder();

        void expectSomePaid(Crew crew, Recorder recorder) throws InterruptedException {
            while (crew.isWorking()) Thread.sleep(RETRY_PAUSE);
            // A few may all have met faults.
            if (ended.sum() < PAYMENTS) return;
            String what = "the payments made of " + ended + " offered";
            recorder.expect(Promise.BANKS_AGREE, what, "some", paid.sum() > 0 ? "some" : "none");
        }
    }

    private final Tally tally;
    private final Inbox inbox;
    private final SplittableRandom dice;
    private final Script script;
    private final List<Account> payers;
    private final Account payee;

    /// The first two banks pay.
    Remittances(List<Teller> tellers, Inbox inbox, Tally tally, SplittableRandom dice) {
        this.tally = tally;
        this.inbox = inbox;
        this.dice = dice;
        script = new Script(tellers, dice);
        payers = tellers.stream().limit(2).map(script::freshAccountAt).toList();
        payee = script.freshAccountAt(inbox.teller());
    }

    void play(Crew crew) throws InterruptedException {
        script.open(payee);
        for (Account payer : payers) {
            script.open(payer);
            script.fund("issue", payer, PAYMENTS);
        }
        var paid = new int[payers.size()];
        for (int i = 0; i < PAYMENTS && crew.isWorking(); i++) offer(UUID.randomUUID(), paid);
        for (int i = 0; i < paid.length; i++) script.expectBalance(payers.get(i), PAYMENTS - paid[i], 0);
        script.expectBalance(payee, IntStream.of(paid).sum(), 0);
    }

    private void offer(UUID id, int[] paid) throws InterruptedException {
        var sending = new ArrayList<FutureTask<SentOffer>>();
        for (Account payer : payers) {
            SplittableRandom own = dice.split();
            sending.add(
                    new FutureTask<>(() -> SentOffer.of(payer.teller(), id, transaction(id, payer, payee, 1), own)));
            Thread.startVirtualThread(sending.getLast());
        }
        try {
            int credits = 0;
            for (int i = 0; i < paid.length; i++) {
                SentOffer sent = sending.get(i).get();
                sent.recordWith(inbox, sending.get(paid.length - 1 - i).get().isPaid());
                if (!sent.isPaid()) continue;
                paid[i]++;
                expect("the banks that paid " + id, "1", String.valueOf(++credits));
            }
            tally.paid.add(credits);
            tally.ended.increment();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        } finally {
            sending.forEach(each -> each.cancel(true));
        }
    }

    static String transaction(UUID id, Account payer, Account payee, long amount) {
        Teller teller = payer.teller();
        return "<CdtTrfTxInf><PmtId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy=\"%s\">%s</IntrBkSttlmAmt>%s%s</CdtTrfTxInf>"
                .formatted(
                        id,
                        teller.plan().header().currency(),
                        teller.amount(amount),
                        Pacs.party("Dbtr", payer.name()),
                        Pacs.party("Cdtr", payee.name()));
    }

    private void expect(String what, String expected, String actual) {
        payee.teller().recorder().expect(Promise.BANKS_AGREE, what, expected, actual);
    }
}
