package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Feed;
import meridian.client.Reasons;
import meridian.client.WindowFacts;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.CopyCheck;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.proof.RulesStamp;
import meridian.protocol.roster.Quotas;
import meridian.testkit.ledger.RandomCredits;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// What a gateway can prove of the window, and how it pays a transfer that the ledger checks.
class CheckedTransfersTest {
    private static final int PAYEE = 2;
    private static final UUID ID = new UUID(0x4000, 1);

    private Consortium consortium = foundedOn(5);

    @Test
    void ofTwoRivalsThatTheFeedClearedOneIsCredited() {
        Feed page = await(gateway(PAYEE).core().feed(1, 0, 0, ofSeconds(5)));
        RulesStamp stamp = requireNonNull(page.stamp());
        var check = new CopyCheck(page.throughHeight(), stamp.branch(), CopyCheck.Match.HALF);

        assertEquals("applied", pay(0, check).describe());
        Answer second = pay(1, check);

        assertEquals("declined (already_credited)", second.describe());
        WindowFacts facts = window(0, second.height()).orElseThrow();
        assertEquals(new RulesStamp(5, consortium.chain().membership().branch()), facts.stamp());
        assertEquals(stamp, facts.stamp());
        assertEquals(
                List.of(0L, 1L, Quotas.CREDITS_OF_A_GOVERNOR), List.of(facts.floor(), facts.credits(), facts.quota()));
        consortium.runFor(ofSeconds(11));
        WindowFacts later = window(0, consortium.height()).orElseThrow();
        assertTrue(later.credits() == 0 && later.floor() > check.seen(), later::toString);
    }

    @Test
    void aGatewayOfVersionFourProvesNoWindowAndSignsNoCheck() {
        consortium = foundedOn(4);
        assertEquals(Optional.empty(), window(0, 0));
        assertNull(await(gateway(PAYEE).core().feed(1, 0, 0, ofSeconds(5))).stamp());

        for (long branch : List.of(BatchHeader.NO_BRANCH, 7L))
            assertEquals(
                    Reasons.OTHER_BRANCH,
                    pay(0, new CopyCheck(1, branch, CopyCheck.Match.HALF)).reason());

        Plots.switchRules(consortium, 5);
        WindowFacts facts = window(0, consortium.height()).orElseThrow();
        var check = new CopyCheck(facts.floor(), facts.stamp().branch(), CopyCheck.Match.HALF);
        assertEquals("applied", pay(0, check).describe());
    }

    @Test
    void noMemberOrdersACheckBeforeTheSwitch() {
        consortium = foundedOn(4);
        RogueGateway rogue = consortium.turnRogue(consortium.bank(0));
        consortium.runFor(ofMillis(200));
        assertFalse(isOrdered(rogue, transfer(0).checkedBy(new CopyCheck(1, 1, CopyCheck.Match.HALF))));
        assertTrue(isOrdered(rogue, transfer(0)));
    }

    private boolean isOrdered(RogueGateway rogue, Operation transfer) {
        byte[] packed = new OperationsBuilder(0).addSealed(transfer).bytes();
        Batch batch = Batch.after(consortium.chain().headOf(0), consortium.domain(), rogue.key(), 0, packed, 1);
        rogue.submit(batch, consortium.members());
        return consortium.runUntil(
                ofSeconds(2), () -> consortium.chain().headOf(0).batch().equals(batch.hash()));
    }

    private static Consortium foundedOn(int rules) {
        return Simulation.withSeed(1).rules(rules).banks(3).start();
    }

    private Answer pay(int payer, CopyCheck check) {
        var payment = consortium.bank(payer).submit(transfer(payer).checkedBy(check));
        consortium.await("an answer", payment::isAnswered);
        return payment.answer();
    }

    private static Operation.Transfer transfer(int payer) {
        return new Operation.Transfer(
                ID,
                new AccountId(payer, 0),
                new AccountId(PAYEE, 1),
                10,
                Operation.NO_DEADLINE,
                RandomCredits.SEAL,
                false);
    }

    private Optional<WindowFacts> window(int bank, long minHeight) {
        return await(gateway(bank).core().window(minHeight, ofSeconds(5)));
    }

    private SimGateway gateway(int bank) {
        return consortium.bank(bank).gateway();
    }

    private <T> T await(CompletableFuture<T> read) {
        consortium.await("a read", read::isDone);
        return read.join();
    }
}
