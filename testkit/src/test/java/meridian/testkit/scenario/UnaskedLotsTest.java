package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Decider.Rejecting;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Variants;
import meridian.gateway.iso.legacy.Legacy;
import meridian.gateway.payer.BankPayer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Question;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Transactions that are paid unasked share a shard's calls to the ledger, and each still fares as it would alone.
class UnaskedLotsTest {
    private static final SaltKeys KEYS = new SaltKeys(List.of(Hash.ZERO));
    private static final Duration LONG = ofSeconds(10);

    /// So many that each shard has several.
    private static final int SOME = 12;

    private Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
    private SimBank bank = consortium.bank(0);
    private SimGateway writer = bank.gateway();
    private int made;

    UnaskedLotsTest() {
        consortium.runFor(ofSeconds(2));
    }

    @Test
    void newOnesAskNoNodeBeforeTheyAreSigned() {
        // A gateway that keeps the promise asks nothing.
        var _ = consortium
                .network()
                .hold(each -> each.carries(ClientMessage.Query.class))
                .mayMiss();

        List<Settlement> single = await(pay(writer, LONG, fresh()));
        List<Settlement> file = await(pay(writer, LONG, fresh(), fresh()));

        Stream.concat(single.stream(), file.stream())
                .forEach(each -> assertEquals(Status.APPLIED, each.answer().status()));
    }

    @Test
    void eachCallKeepsItsOwnTimeout() {
        var slow = consortium.network().hold(each -> each.carries(ClientMessage.Submit.class));
        List<CompletableFuture<Settled>> calls = IntStream.range(0, SOME)
                .mapToObj(i -> pay(writer, i % 2 == 0 ? ofMillis(100) : LONG, fresh()))
                .toList();
        consortium.runFor(ofMillis(200));
        for (int i = 0; i < SOME; i++) assertEquals(i % 2 == 0, calls.get(i).isDone());
        slow.end();

        for (int i = 0; i < SOME; i++) {
            Answer answer = await(calls.get(i)).getFirst().answer();
            assertEquals(i % 2 == 0 ? Status.PENDING : Status.APPLIED, answer.status());
        }
    }

    @Test
    void oneThatCannotBeSubmittedFailsNoOtherCall() {
        Instruction foreign = fresh().with(new AccountId(1, 0), new AccountId(0, 1), null);
        CompletableFuture<Settled> broken = pay(writer, LONG, foreign);
        List<CompletableFuture<Settled>> others =
                Stream.generate(() -> pay(writer, LONG, fresh())).limit(SOME).toList();

        others.forEach(each -> assertTrue(await(each).getFirst().answer().isApplied()));
        assertTrue(broken.isCompletedExceptionally());
    }

    /// Those of a crowd ask a node first, and the last one does not.
    @Test
    void aFileAppliesInOrderThoughSomeOfItAreReadySooner() {
        var crowd = new Instruction.Twins(false, false, 7);
        List<Settlement> file = await(pay(
                writer,
                LONG,
                transaction(bank.newId(), "M", "first", crowd),
                transaction(bank.newId(), "M", "second", crowd),
                fresh()));

        assertAppliedInOrder(file);
    }

    @Test
    void noRowOvertakesOneThatCouldNotBeSoughtAmongEarlierPayments() {
        switchToVersionFour();
        Instruction paid = fresh();
        assertAppliedInOrder(await(pay(writer, LONG, paid)));
        Instruction[] file = {paid, fresh(), thatIsNoCopy()};

        List<Settlement> first = withNoAnswerTo(Question.Feed.class, () -> await(pay(writer, ofSeconds(2), file)));

        assertAppliedInOrder(await(pay(writer, LONG, file)));
        assertTrue(first.getFirst().answer().isApplied(), "a resend still gets its answer");
        assertFalse(first.get(1).answer().status().isCertified(), first::toString);
    }

    @Test
    void norDoesTheNextRequestOfItsChain() {
        switchToVersionFour();
        var head = new Turn(bank.newId(), null);
        var tail = new Turn(bank.newId(), head.label());
        Instruction first = fresh();
        Instruction second = thatIsNoCopy();

        var _ = withNoAnswerTo(Question.Feed.class, () -> {
            var _ = pay(writer, head, ofSeconds(2), first);
            return await(pay(writer, tail, ofSeconds(4), second));
        });

        assertAppliedInOrder(await(pay(writer, LONG, first, second)));
    }

    /// The first row's crowd has made its claim in an earlier request, which only the claim's receipt shows.
    @Test
    void noRowOvertakesOneThatWaitsForAReceipt() {
        var crowd = new Instruction.Twins(false, false, 7);
        assertAppliedInOrder(await(pay(writer, LONG, transaction(bank.newId(), "M", "first", crowd))));
        Instruction[] file = {transaction(bank.newId(), "M", "second", crowd), fresh()};

        List<Settlement> first = withNoAnswerTo(Question.class, () -> await(pay(writer, ofSeconds(2), file)));

        assertAppliedInOrder(await(pay(writer, LONG, file)));
        assertFalse(first.getFirst().answer().status().isCertified(), first::toString);
    }

    private void switchToVersionFour() {
        consortium = Simulation.withSeed(1).rules(3).cores(4).banks(4).start();
        bank = consortium.bank(0);
        writer = bank.gateway();
        Plots.switchRules(consortium, 4);
    }

    private <T> T withNoAnswerTo(Class<? extends Question> question, Supplier<T> work) {
        var unanswered = consortium
                .network()
                .drop(sent ->
                        sent.message() instanceof ClientMessage.Query query && question.isInstance(query.question()));
        T result = work.get();
        consortium.runFor(ofSeconds(1));
        unanswered.end();
        return result;
    }

    private static void assertAppliedInOrder(List<Settlement> file) {
        List<Answer> answers = file.stream().map(Settlement::answer).toList();
        answers.forEach(each -> assertEquals(Status.APPLIED, each.status()));
        assertEquals(
                answers.stream()
                        .sorted(Comparator.comparingLong(Answer::height).thenComparingInt(Answer::index))
                        .toList(),
                answers);
    }

    @Test
    void aRejectionThatASpareDidNotKnowOfStillSaysThatItsCopyHasPaid() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        UUID uetr = bank.newId();
        Instruction rejected = transaction(uetr, "M", "T", Instruction.Twins.NONE)
                .with(new AccountId(0, 0), null, Obstacle.UNKNOWN_PAYEE_ACCOUNT);
        // As an earlier release did, which took no names.
        var cancel =
                new Operation.Cancel(uetr, KEYS.seal(rejected.content()).rejecting(Obstacle.UNKNOWN_PAYEE_ACCOUNT));
        var _ = consortium.awaitCertificate(bank.submit(cancel));
        Instruction copy = transaction(null, "N", "T", Instruction.Twins.NONE);
        assertTrue(await(pay(writer, LONG, copy)).getFirst().answer().isApplied());
        CompletableFuture<Boolean> knew = spare.core().known(uetr, LONG).thenApply(known -> known.isPresent());

        Settlement again = await(pay(spare, LONG, rejected)).getFirst();

        assertFalse(knew.join(), "the spare has yet to learn of it");
        assertTrue(again.warning().contains("one like it has paid"), again::toString);
        assertEquals(Obstacle.POSSIBLE_DUPLICATE.label(), again.answer().reason());
    }

    private Instruction fresh() {
        return transaction(bank.newId(), "M" + made, "T" + made, Instruction.Twins.NONE);
    }

    /// It is not looked for among the payments of earlier releases.
    private Instruction thatIsNoCopy() {
        return transaction(bank.newId(), "M" + made + "\nNOTACOPY\nE\nT" + made, Instruction.Twins.NONE);
    }

    private Instruction transaction(@Nullable UUID uetr, String messageId, String txId, Instruction.Twins twins) {
        return transaction(uetr, messageId + "\n\nE\n" + txId, twins);
    }

    private Instruction transaction(@Nullable UUID uetr, String identifiers, Instruction.Twins twins) {
        var agent = new Agent("", bank.toString(), "");
        var content = new Hash(++made, 0, 0, 0);
        return new Instruction(
                new Identity(uetr, identifiers, 1, agent, agent, "1970-01-01", "", false),
                twins,
                content,
                content,
                Variants.NONE,
                new AccountId(0, 0),
                new AccountId(0, 1),
                1,
                Operation.NO_DEADLINE,
                null);
    }

    private CompletableFuture<Settled> pay(SimGateway at, Duration timeout, Instruction... sent) {
        return pay(at, null, timeout, sent);
    }

    private CompletableFuture<Settled> pay(SimGateway at, @Nullable Turn turn, Duration timeout, Instruction... sent) {
        var payers = BankPayer.payersAt(at.core());
        var decider = new Decider(payers, 0, Rejecting.ALL, Legacy.assumed(payers, 0, null));
        for (Instruction each : sent) {
            var write = (Decision.Write) decider.decide(each);
            Stream.concat(
                            Stream.of(write.operation(KEYS.seal(write.content()), decider.payers())),
                            decider.claimOfCrowd(each).stream())
                    .forEach(operation -> {
                        var _ = consortium.checker().banks().submitted(0, at.name(), operation, Await.DEFAULT);
                    });
        }
        var caller = new BankPayer.Caller(Await.DEFAULT, timeout, Runnable::run);
        return at.payerOfUnasked(KEYS).payUnasked(List.of(sent), Rejecting.ALL, turn, caller);
    }

    private List<Settlement> await(CompletableFuture<Settled> call) {
        consortium.await("an answer", call::isDone);
        return call.join().settlements();
    }
}
