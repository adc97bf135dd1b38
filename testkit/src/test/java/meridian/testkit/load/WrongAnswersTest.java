package meridian.testkit.load;

import static meridian.protocol.operation.Outcome.APPLIED;
import static meridian.protocol.operation.Outcome.INSUFFICIENT_FUNDS;
import static meridian.protocol.operation.Outcome.UNKNOWN_PAYEE;
import static meridian.protocol.operation.Outcome.UNKNOWN_PAYER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import meridian.client.Basis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Outcome;
import meridian.testkit.load.check.Balances;
import meridian.testkit.load.check.Checker;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import meridian.testkit.load.traffic.TransferFields;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Falsifies each answer and each balance of a run that spans several pages, on accounts with gaps in their numbers.
class WrongAnswersTest {
    private static final int BANKS = 3;
    private static final int NUMBERS = 12;
    private static final int BLOCKS = 35;
    private static final int PER_BLOCK = 3;

    private final Traffic traffic = new Drawn();
    private final Map<Long, Long> opening = new TreeMap<>();
    private final Map<Long, Long> closing = new TreeMap<>();
    private final List<Answers> answers = new ArrayList<>();

    @BeforeEach
    void runHonestly() {
        for (int i = 0; i < BANKS * NUMBERS; i++) {
            if (i % 7 != 3) opening.put(AccountId.key(i / NUMBERS, i % NUMBERS), 100L + i);
        }
        closing.putAll(opening);
        var transfer = new TransferFields();
        for (int block = 0; block < BLOCKS; block++) {
            for (int index = 0; index < BANKS * PER_BLOCK; index++) {
                int bank = index / PER_BLOCK;
                int sequence = block * PER_BLOCK + index % PER_BLOCK;
                traffic.describe(bank, sequence, transfer);
                answers.add(new Answers(bank, sequence, 1, apply(transfer).code(), 1 + block, index, Basis.COMMIT, 0));
            }
        }
        assertEquals(0, findings(answers, closing));
    }

    @Test
    void everyOtherOutcomeIsFound() {
        for (int i = 0; i < answers.size(); i++) {
            Answers right = answers.get(i);
            for (Outcome told : List.of(APPLIED, INSUFFICIENT_FUNDS, UNKNOWN_PAYER, UNKNOWN_PAYEE)) {
                if (told.code() != right.code()) assertFound(i, told.code(), right);
            }
            assertFound(i, Answers.REJECTED, right);
            if (right.code() == APPLIED.code()) assertFound(i, Answers.REFUSED, right);
        }
    }

    @Test
    void everySharedPlaceIsFound() {
        for (int i = 0; i < answers.size(); i++) {
            for (int away : new int[] {1, 150})
                assertFound(i, answers.get(i).code(), answers.get((i + away) % answers.size()));
        }
    }

    @Test
    void everyWrongOrMissingBalanceIsFound() {
        for (long account : closing.keySet()) {
            var told = new TreeMap<>(closing);
            told.merge(account, 1L, Long::sum);
            assertEquals(1, findings(answers, told));
            told.put(AccountId.key(0, 3), 0L);
            assertEquals(1, findings(answers, told));
            told.remove(account);
            assertEquals(1, findings(answers, told));
        }
    }

    private Outcome apply(TransferFields transfer) {
        Long balance = closing.get(transfer.from);
        if (balance == null) return UNKNOWN_PAYER;
        if (!closing.containsKey(transfer.to)) return UNKNOWN_PAYEE;
        if (balance < transfer.amount) return INSUFFICIENT_FUNDS;
        closing.merge(transfer.from, -transfer.amount, Long::sum);
        closing.merge(transfer.to, transfer.amount, Long::sum);
        return APPLIED;
    }

    private void assertFound(int which, int code, Answers place) {
        var told = new ArrayList<>(answers);
        Answers right = told.get(which);
        var wrong = new Answers(
                right.bank(), right.firstSequence(), 1, code, place.height(), place.firstIndex(), Basis.COMMIT, 0);
        told.set(which, wrong);
        assertNotEquals(0, findings(told, closing), wrong::toString);
    }

    private long findings(List<Answers> told, Map<Long, Long> ending) {
        var log = new AnswerLog();
        told.forEach(log::add);
        var transcript = new Transcript(log, List.of(), 0, List.of(), List.of(), 0, 0);
        return new Checker(traffic, transcript, balances(0, opening), balances(BLOCKS, ending))
                .finish()
                .count();
    }

    private static Balances balances(long height, Map<Long, Long> all) {
        return Balances.of(
                height,
                all.keySet().stream().mapToLong(key -> key).toArray(),
                all.values().stream().mapToLong(amount -> amount).toArray(),
                BANKS);
    }

    private static final class Drawn implements Traffic {
        @Override
        public int banks() {
            return BANKS;
        }

        @Override
        public int count(int bank) {
            return BLOCKS * PER_BLOCK;
        }

        @Override
        public long dueNanos(int bank, int sequence) {
            return 0;
        }

        @Override
        public void describe(int bank, int sequence, TransferFields into) {
            var random = new SplittableRandom((long) sequence * BANKS + bank);
            into.from = AccountId.key(bank, random.nextInt(NUMBERS));
            into.to = AccountId.key((bank + random.nextInt(1, BANKS)) % BANKS, random.nextInt(NUMBERS));
            into.amount = random.nextInt(1, 120);
        }

        @Override
        public boolean mayRepeatIds() {
            return false;
        }

        @Override
        public int sequenceOf(int bank, long idHigh, long idLow) {
            return -1;
        }
    }
}
