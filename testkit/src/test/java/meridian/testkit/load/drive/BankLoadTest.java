package meridian.testkit.load.drive;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Answer;
import meridian.client.Feed;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;
import org.junit.jupiter.api.Test;

class BankLoadTest {
    private final List<Integer> calls = new ArrayList<>();
    private boolean isGathering = true;

    @Test
    void aDoorThatGathersGetsOnlyFullCallsAndTheRestAfterwards() {
        BankLoad load = load(10, true);
        load.offerDue(25);
        assertEquals(List.of(10, 10), calls);

        isGathering = false;
        load.offerDue(27);
        assertEquals(List.of(10, 10, 7), calls);
    }

    @Test
    void singleTransfersAreNeverHeldBack() {
        load(1, true).offerDue(3);
        assertEquals(List.of(1, 1, 1), calls);
    }

    @Test
    void norIsALoadWhoseRefusalsAreFinal() {
        load(10, false).offerDue(15);
        assertEquals(List.of(10, 5), calls);
    }

    private BankLoad load(int maxPerRequest, boolean retryRefused) {
        var pace = new Pace(maxPerRequest, retryRefused, 0, 100, 0);
        return new BankLoad(0, new OneEachNanosecond(), new CountingDoor(), pace, 0);
    }

    private final class CountingDoor implements Door {
        @Override
        public boolean isFree() {
            return true;
        }

        @Override
        public boolean isGathering() {
            return isGathering;
        }

        @Override
        public void send(Traffic traffic, int firstSequence, int count, Reply reply) {
            calls.add(count);
        }

        @Override
        public void confirm(Traffic traffic, List<Integer> sequences, Consumer<List<Answer>> listener) {}

        @Override
        public void read(long account, long minHeight, BalanceListener listener) {}

        @Override
        public CompletableFuture<Feed> feed(long fromHeight) {
            return new CompletableFuture<>();
        }
    }

    private static final class OneEachNanosecond implements Traffic {
        @Override
        public int banks() {
            return 1;
        }

        @Override
        public int count(int bank) {
            return 100;
        }

        @Override
        public long dueNanos(int bank, int sequence) {
            return sequence + 1L;
        }

        @Override
        public void describe(int bank, int sequence, TransferFields into) {}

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
