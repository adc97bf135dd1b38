package meridian.testkit.load;

import static meridian.protocol.operation.Outcome.APPLIED;
import static meridian.protocol.operation.Outcome.INSUFFICIENT_FUNDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Feed;
import meridian.client.Status;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Outcome;
import meridian.protocol.wire.Reader;
import meridian.testkit.load.check.Balances;
import meridian.testkit.load.check.Checker;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.check.Limit;
import meridian.testkit.load.check.Posting;
import meridian.testkit.load.drive.Confirmation;
import meridian.testkit.load.drive.Door;
import meridian.testkit.load.drive.Reply;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.FeedRead;
import meridian.testkit.load.traffic.Reading;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import meridian.testkit.load.traffic.TransferFields;
import org.junit.jupiter.api.Test;

/// Alice has 100 and Bob nothing. Each of their banks sends one transfer, of 60 to the other.
class CheckerTest {
    private static final long ALICE = AccountId.key(0, 5);
    private static final long BOB = AccountId.key(1, 9);

    private final List<Answers> answers = new ArrayList<>();
    private final List<Transcript.Revision> revisions = new ArrayList<>();
    private final List<FeedRead> feeds = new ArrayList<>();
    private final List<Reading> readings = new ArrayList<>();
    private final Map<Long, Limit> limitsBefore = new HashMap<>();
    private final Map<Long, Limit> limitsAfter = new HashMap<>();
    private long unconfirmed;

    @Test
    void outcomesAreJudgedInTheCertifiedOrder() {
        answer(0, APPLIED, 12);
        answer(1, INSUFFICIENT_FUNDS, 11);
        assertEquals(List.of(), check(40, 60).examples());
    }

    @Test
    void anOverdraftIsWrongEvenIfTheBalancesEndUpRight() {
        answer(0, APPLIED, 12);
        answer(1, APPLIED, 11);
        assertFinds("the outcome is APPLIED and not INSUFFICIENT_FUNDS", check(100, 0));
    }

    @Test
    void aLostTransferShowsInTheBalances() {
        answer(0, APPLIED, 11);
        assertFinds("ends with 100 minor units and not 40", check(100, 0));
    }

    @Test
    void twoTransfersCannotShareAPosition() {
        answer(0, APPLIED, 11);
        answer(1, INSUFFICIENT_FUNDS, 11);
        assertFinds("the position was taken", check(40, 60));
    }

    @Test
    void aStrangersPaymentIsAccountedFor() {
        answer(1, APPLIED, 12);
        var stranger = new Posting(11, 0, 77, 77, ALICE, BOB, 70, true);
        assertEquals(List.of(), check(90, 10, stranger).examples());
    }

    @Test
    void aTransferPaidTwiceDoesNotPassForAStrangers() {
        answer(0, APPLIED, 11);
        answer(1, APPLIED, 12);
        assertFinds("refused or is a repeat", check(40, 60, new Posting(13, 0, 0, 0, ALICE, BOB, 60, true)));
    }

    @Test
    void aRefusedTransferMustNotBeOnTheLedger() {
        answers.add(new Answers(0, 0, 1, Answers.REFUSED, 0, 0, Basis.NONE, 0));
        assertFinds("refused or is a repeat", check(40, 60, new Posting(13, 0, 0, 0, ALICE, BOB, 60, true)));
    }

    @Test
    void anEarlyAnswerMustKeepItsPlace() {
        answer(0, APPLIED, 11);
        confirm(_ -> new Answer(Status.APPLIED, "", 11, 0, true, Basis.COMMIT));
        assertEquals(List.of(), check(40, 60).examples());
        confirm(_ -> new Answer(Status.APPLIED, "", 12, 0, true, Basis.COMMIT));
        assertFinds("the early answer", check(40, 60));
    }

    @Test
    void bothEndsOfAnEarlyStretchAreConfirmed() {
        answers.add(new Answers(0, 0, 5, APPLIED.code(), 11, 3, Basis.VOTED, 0));
        for (int moved : new int[] {0, 4}) {
            confirm(sequence ->
                    new Answer(Status.APPLIED, "", sequence == moved ? 12 : 11, 3 + sequence, true, Basis.COMMIT));
        }
        assertEquals(
                List.of(0, 4),
                revisions.stream().map(each -> each.early().firstSequence()).toList());
        assertEquals(2, confirm(_ -> Answer.uncertified(Status.PENDING, "")).unconfirmed());
    }

    @Test
    void anEarlyAnswerIsAskedForAgainAndFailsTheRunIfItStaysOpen() {
        answers.add(new Answers(0, 0, 1, APPLIED.code(), 11, 0, Basis.VOTED, 0));
        Answer open = Answer.uncertified(Status.PENDING, "");
        var given = List.of(open, new Answer(Status.APPLIED, "", 11, 0, true, Basis.COMMIT))
                .iterator();
        confirm(Duration.ofMinutes(1), _ -> given.next());
        assertEquals(List.of(), check(40, 60).examples());
        confirm(_ -> open);
        assertFinds("COMMIT certificate of 1 early", check(40, 60));
    }

    @Test
    void everyRequestIsConfirmedThoughItContinuesAnother() {
        for (int first = 0; first < 8; first += 2)
            answers.add(new Answers(0, first, 2, APPLIED.code(), 11, first, Basis.VOTED, 0));
        int[] finalIndexes = {0, 1, 4, 5, 2, 3, 6, 7};
        confirm(sequence -> new Answer(Status.APPLIED, "", 11, finalIndexes[sequence], true, Basis.COMMIT));
        assertEquals(
                List.of(2, 4),
                revisions.stream().map(each -> each.early().firstSequence()).toList());
    }

    @Test
    void aFeedMustHoldEachCreditOnceWithItsPlaceAndBalance() {
        answer(0, APPLIED, 11);
        var paid = new TransferFields();
        new OneEach().describe(0, 0, paid);
        long right = FeedRead.fold(0, 11, 0, paid, true, 60);
        feeds.add(new FeedRead(1, 20, 1, right, 1, 0));
        assertEquals(List.of(), check(40, 60).examples());
        for (long wrong : new long[] {
            0,
            FeedRead.fold(right, 11, 0, paid, true, 60),
            FeedRead.fold(0, 12, 0, paid, true, 60),
            FeedRead.fold(0, 11, 0, paid, true, 61)
        }) {
            feeds.set(0, new FeedRead(1, 20, 1, wrong, 1, 0));
            assertFinds("in the feed of bank 1", check(40, 60));
        }
    }

    @Test
    void aReadMustHoldAtItsHeight() {
        answer(0, APPLIED, 12);
        readings.add(new Reading(ALICE, 100, 11, 0, 0, 0));
        readings.add(new Reading(ALICE, 100, 12, 0, 0, 0));
        assertFinds("was read at height 12 as 100", check(40, 60));
    }

    @Test
    void aReadMustNotGoBackwards() {
        readings.add(new Reading(ALICE, 100, 11, 12, 0, 0));
        assertFinds("went back from height 12 to 11", check(100, 0));
    }

    @Test
    void aFrozenAccountMustNeitherPayNorBePaid() {
        limitsBefore.put(ALICE, Limit.FROZEN);
        limitsAfter.put(ALICE, Limit.FROZEN);
        answer(1, Outcome.PAYEE_FROZEN, 11);
        answer(0, APPLIED, 12);
        assertEquals(
                List.of("at height 12, index 0, the outcome is APPLIED and not PAYER_FROZEN"),
                check(40, 60).examples());
    }

    @Test
    void aFreezeDuringTheRunExplainsADeclineAndNothingElseDoes() {
        answer(0, Outcome.PAYEE_FROZEN, 11);
        assertFinds("the outcome is PAYEE_FROZEN and not APPLIED", check(100, 0));
        limitsAfter.put(BOB, Limit.FROZEN);
        assertEquals(List.of(), check(100, 0).examples());
    }

    private void answer(int bank, Outcome outcome, long height) {
        answers.add(new Answers(bank, 0, 1, outcome.code(), height, 0, Basis.LOCKED, 0));
    }

    /// As it arrives from another host.
    private Transcript transcript() {
        var log = new AnswerLog();
        answers.forEach(log::add);
        byte[] sent = new Transcript(log, revisions, unconfirmed, readings, feeds, 0, 0).encoded();
        return Transcript.merge(List.of(Reader.decode(sent, Transcript::read)));
    }

    private Transcript confirm(IntFunction<Answer> finals) {
        return confirm(Duration.ZERO, finals);
    }

    private Transcript confirm(Duration patience, IntFunction<Answer> finals) {
        Transcript confirmed =
                Confirmation.of(transcript(), new OneEach(), Map.of(0, new Confirming(finals)), patience);
        unconfirmed = confirmed.unconfirmed();
        revisions.addAll(confirmed.revisions());
        return confirmed;
    }

    private record Confirming(IntFunction<Answer> finals) implements Door {
        @Override
        public void confirm(Traffic traffic, List<Integer> sequences, Consumer<List<Answer>> listener) {
            listener.accept(sequences.stream().map(finals::apply).toList());
        }

        @Override
        public boolean isFree() {
            return true;
        }

        @Override
        public void send(Traffic traffic, int firstSequence, int count, Reply reply) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void read(long account, long minHeight, BalanceListener listener) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Feed> feed(long fromHeight) {
            throw new UnsupportedOperationException();
        }
    }

    private Findings check(long alice, long bob, Posting... listed) {
        var checker = new Checker(
                new OneEach(), transcript(), balances(10, 100, 0, limitsBefore), balances(20, alice, bob, limitsAfter));
        List.of(listed).forEach(checker);
        return checker.finish();
    }

    private static Balances balances(long height, long alice, long bob, Map<Long, Limit> limits) {
        return Balances.of(height, new long[] {BOB, ALICE}, new long[] {bob, alice}, 2)
                .with(limits);
    }

    private static void assertFinds(String expected, Findings findings) {
        assertTrue(findings.count() > 0 && findings.examples().getFirst().contains(expected), "" + findings.examples());
    }

    private static final class OneEach implements Traffic {
        @Override
        public int banks() {
            return 2;
        }

        @Override
        public int count(int bank) {
            return 1;
        }

        @Override
        public long dueNanos(int bank, int sequence) {
            return 0;
        }

        @Override
        public void describe(int bank, int sequence, TransferFields into) {
            into.from = bank == 0 ? ALICE : BOB;
            into.to = bank == 0 ? BOB : ALICE;
            into.amount = 60;
        }

        @Override
        public boolean mayRepeatIds() {
            return false;
        }

        @Override
        public int sequenceOf(int bank, long idHigh, long idLow) {
            return idLow == 0 ? 0 : -1;
        }
    }
}
