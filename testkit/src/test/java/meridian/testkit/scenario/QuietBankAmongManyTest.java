package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import meridian.client.Await;
import meridian.client.Basis;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Outcome;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// What members spare a small bank must cost it nothing that it asks for, before the switch of the rules or after it.
@ParameterizedClass
@ValueSource(ints = {2, 3})
class QuietBankAmongManyTest {
    /// Shorter than a COMMIT may wait for a frame, and longer than a payment takes in one site.
    private static final Duration PROMPTLY = ofMillis(40);

    private final Consortium consortium;
    private final SimAccount alice;
    private final SimAccount bob;
    private final SimGateway spare;
    private final Set<Basis> statements = EnumSet.noneOf(Basis.class);

    QuietBankAmongManyTest(int rules) {
        consortium = Simulation.withSeed(65)
                .rules(rules)
                .cores(7)
                .bystanders(Roster.FEW_BANKS)
                .start();
        alice = consortium.accountHolding(1000);
        bob = consortium.accountHolding(0);
        spare = alice.bank().addSpare();
        consortium.runFor(ofSeconds(11));
        consortium.network().tap((_, message) -> {
            if (!(message instanceof Executed(var pushes))) return;
            for (Executed.Push push : pushes)
                statements.add(
                        push.signed().statement() instanceof Outcome early ? Basis.of(early.grade()) : Basis.COMMIT);
        });
    }

    @Test
    void commitsThatOnlyConfirmComeLateButUnasked() {
        Payment payment = alice.pay(bob, 1);
        consortium.runFor(PROMPTLY);
        assertTrue(payment.isCertified());
        assertFalse(statements.contains(Basis.COMMIT));

        consortium.within(PROMPTLY).await("a COMMIT", () -> statements.contains(Basis.COMMIT));
    }

    @Test
    void theFirstCallThatAwaitsCommitsGetsThemPromptly() {
        alice.bank().waitFor(Await.COMMIT);

        assertEquals(Basis.COMMIT, payPromptly().answer().basis());
    }

    @Test
    void theFirstReceiptComesPromptly() {
        var deadline = consortium.within(PROMPTLY);
        var found = alice.bank().gateway().receipt(payPromptly().operation().id());

        deadline.await("the receipt", found::isDone);
        assertNotNull(found.join().receipt());
    }

    @Test
    void theFirstLookupComesPromptly() {
        var deadline = consortium.within(PROMPTLY);
        Payment payment = payPromptly();
        var found = alice.bank().gateway().lookup(payment.operation().id(), 0);

        deadline.await("the lookup", found::isDone);
        assertNotNull(found.join().answer());
    }

    @Test
    void aLookupOfAnotherIdComesPromptly() {
        var deadline = consortium.within(PROMPTLY);
        payPromptly();
        var found = alice.bank().gateway().lookup(alice.bank().newId(), 0);

        deadline.await("the lookup", found::isDone);
    }

    @Test
    void aRetryThatAwaitsCommitsGetsThemPromptly() {
        var deadline = consortium.within(PROMPTLY);
        Payment payment = payPromptly();
        alice.bank().waitFor(Await.COMMIT);

        deadline.await("the answer", payment.retry()::isAnswered);
        assertEquals(Basis.COMMIT, payment.answer().basis());
    }

    @Test
    void everyGatewayReadsAPaymentWhoseCommitsStillWait() {
        for (int paid = 1; paid <= 5; paid++) {
            long height = payPromptly().answer().height();
            for (SimGateway reader :
                    List.of(alice.bank().gateway(), spare, bob.bank().gateway())) {
                var page = reader.feed(height);
                consortium.await("the page", page::isDone);
                assertEquals(1, page.join().entries().size());
            }
        }
    }

    @Test
    void aBalanceIsPromptlyAsNewAsTheLastAnswer() {
        for (SimGateway reader : List.of(alice.bank().gateway(), spare)) {
            long height = payPromptly().answer().height();
            var balance = reader.balance(alice.id(), 0);

            consortium.within(PROMPTLY).await("the balance", balance::isDone);
            assertTrue(balance.join().height() >= height);
        }
    }

    @Test
    void votedOutcomesStopWhileTwoMembersAreGoneAndReturnWithThem() {
        List<SimNode> gone = consortium.voters().subList(4, 6);
        gone.forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
        assertEquals(Basis.LOCKED, payPromptly().answer().basis());
        assertFalse(statements.contains(Basis.VOTED));

        gone.forEach(Host::start);
        consortium.runFor(ofSeconds(5));
        payPromptly();
        assertTrue(statements.contains(Basis.VOTED));
    }

    private Payment payPromptly() {
        return consortium.within(PROMPTLY).awaitCertificate(alice.pay(bob, 1));
    }
}
