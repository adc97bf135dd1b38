package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import meridian.client.Lookup;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Question;
import meridian.protocol.proof.BalanceProof;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// However many status queries a bank makes, they cost the nodes only so much.
class QueryStormTest {
    private static final int MEMBERS = 4;

    private final Consortium consortium =
            Simulation.withSeed(7).cores(MEMBERS).standbys(0).banks(2).start();
    private final SimBank bank = consortium.bank(0);

    @Test
    void lookupsOfUnusedIdsShareTheirQuestions() {
        consortium.awaitCertificate(bank.account(0).pay(bank.account(1), 1));
        var questions = new AtomicLong();
        consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Query(var _, var _, Question.Head _)) questions.incrementAndGet();
        });

        var lookups = new ArrayList<CompletableFuture<Lookup>>();
        for (int millis = 0; millis < 100; millis++) {
            for (int i = 0; i < 100; i++) lookups.add(bank.gateway().core().lookup(bank.newId(), 0, ofSeconds(2)));
            consortium.runFor(ofMillis(1));
        }
        consortium.await("every lookup", () -> lookups.getLast().isDone());
        consortium.runFor(ofSeconds(1));

        lookups.forEach(lookup -> assertNull(lookup.resultNow().answer()));
        assertTrue(questions.get() < 200, questions + " questions for " + lookups.size() + " lookups");
    }

    @Test
    void aNodeProvesBalancesAtABoundedRateAndStillServesAnotherBankAtOnce() {
        consortium.awaitCertificate(bank.account(0).pay(bank.account(1), 1));
        var storm = new ArrayList<CompletableFuture<BalanceProof>>();
        while (storm.size() < 30_000)
            storm.add(bank.gateway().core().balance(bank.account(0).id(), 0, ofSeconds(10)));
        consortium.runFor(ofMillis(20));

        SimBank other = consortium.bank(1);
        var quiet = other.gateway().core().balance(other.account(0).id(), 0, ofSeconds(2));
        consortium.within(ofMillis(50)).await("the other bank's read", quiet::isDone);
        long served = storm.stream().filter(CompletableFuture::isDone).count();
        assertTrue(served < MEMBERS * 4000, served + " were served within 70 ms");

        consortium
                .within(ofSeconds(10))
                .await("the storm's end", () -> storm.getLast().isDone());
        assertTrue(quiet.resultNow().state().isPresent()
                && storm.getLast().resultNow().state().isPresent());
    }
}
