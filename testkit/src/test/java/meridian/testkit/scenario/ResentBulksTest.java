package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Question;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A resend gets what is known at once, and does no work that an earlier one has done.
class ResentBulksTest {
    private static final int BULK = 40;

    private final Correspondents banks = new Correspondents();

    @ParameterizedTest
    @CsvSource({"'', ACSC", "AC04, RJCT"})
    void aFinalStatusIsGivenAgainThoughNoNodeAnswersAnyQuestion(String code, String status) {
        settle(1, code);
        // A gateway that keeps the promise asks nothing.
        var _ = banks.consortium
                .network()
                .hold(each -> each.carries(ClientMessage.Query.class))
                .mayMiss();

        Verdict again = banks.<Pacs002.Entry>await(then ->
                        banks.systems.send(banks.payer, Correspondents.offerOf(1), xmlOf(1), ofMillis(100), then))
                .verdict();

        assertEquals(List.of(status, code), List.of(again.status(), again.code()));
    }

    @Test
    void aGatewayThatHasRestartedFetchesEachReceiptOnceForAllResends() {
        for (int amount = 1; amount <= BULK; amount++) settle(amount, amount % 2 == 0 ? "AC04" : "");
        var asked = new AtomicInteger();
        banks.consortium.network().tap((machine, message) -> {
            if (machine.equals(banks.payer.name())
                    && message instanceof ClientMessage.Query query
                    && query.question() instanceof Question.BatchAt) asked.incrementAndGet();
        });
        banks.restart(banks.payer);
        asked.set(0);
        resendTheBulk(1);
        int once = asked.get();
        assertTrue(once > 0);

        banks.restart(banks.payer);
        asked.set(0);
        resendTheBulk(3);
        resendTheBulk(1);
        assertEquals(once, asked.get());
    }

    /// Each begins while the one before is at work.
    private void resendTheBulk(int times) {
        List<String> transactions = LongStream.rangeClosed(1, BULK)
                .mapToObj(amount -> xmlOf(amount).replaceAll("(?s).*</GrpHdr>|</FIToFICstmrCdtTrf>", ""))
                .toList();
        String bulk = xmlOf(1).replace("<NbOfTxs>1", "<NbOfTxs>" + BULK)
                .replaceFirst("(?s)<CdtTrfTxInf>.*</CdtTrfTxInf>", String.join("", transactions));
        var answers = new ArrayList<Pacs002.Entry>();
        for (int i = 0; i < times; i++) {
            banks.systems.send(banks.payer, Correspondents.offerOf(1), bulk, Correspondents.LONG, answers::add);
            banks.consortium.runFor(ofMillis(1));
        }
        banks.consortium.await("every answer", () -> answers.size() == times);
        answers.forEach(first -> assertEquals(Verdict.PAID, first.verdict()));
    }

    private void settle(long amount, String code) {
        banks.systems.judge(banks.payee, banks.offered(amount), code);
        banks.consortium.runFor(ofSeconds(1));
    }

    private String xmlOf(long amount) {
        return banks.systems.pacs008(Correspondents.offerOf(amount), PAYEE, amount);
    }
}
