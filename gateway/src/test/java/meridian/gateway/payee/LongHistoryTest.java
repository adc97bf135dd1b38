package meridian.gateway.payee;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.client.Lineage;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.CreditPage;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Seen;
import meridian.gateway.store.Spool;
import meridian.protocol.flow.Budget;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.protocol.port.Loop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A new spare has no mark, and so owes every credit that its bank has ever accepted.
class LongHistoryTest {
    private static final int HEIGHTS = 600;
    private static final int CREDITS_OF_A_HEIGHT = 100;
    private static final Reference LONG_SEAL = Reference.of(ByteBuffer.allocate(SealNames.NAMES_AT)
            .put(Reference.MAX_BYTES, SealNames.countByte(0))
            .array());

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Loop loop = new Loop() {
        @Override
        public void post(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void after(long delayNanos, Runnable task) {}

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    };
    private final Tray tray = new Tray(loop, 1);
    private final Budget heap = new Budget(1L << 40);
    private final OwedOutcomes outcomes =
            new OwedOutcomes(new Lineage(List.of()), loop, tray, history(), heap.newShare());
    private int heightsOfAPage = 1;
    private int pagesRead;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewOutcomeDoesNotWaitBehindItAndAllOfItIsTold(boolean isRestored) {
        outcomes.start(isRestored ? HEIGHTS + 1 : 1, null);
        for (int height = 1; height <= HEIGHTS && !isRestored; height++)
            creditsAt(height).forEach(credit -> outcomes.addBehind(Delivery.Ended.of(credit)));
        outcomes.readThrough(HEIGHTS);
        runTasks();
        Fate fresh = creditsAt(HEIGHTS + 1).getFirst();
        outcomes.add(Delivery.Ended.of(fresh));

        List<Fate> told = takeAll();

        assertTrue(told.indexOf(fresh) <= 1_100, "it came after " + told.indexOf(fresh));
        assertEquals(HEIGHTS * CREDITS_OF_A_HEIGHT + 1, told.stream().distinct().count());
    }

    /// Only its message shows that a credit with a short seal is one to tell of, and that can come long after it.
    @Test
    void anOldCreditThatIsFoundWhileTheInboxIsFullCostsNoOtherItsOutcome() {
        outcomes.start(2, new Spool.Mark(2, 0, 0));
        for (int height = 2; height <= HEIGHTS; height++) {
            creditsAt(height).forEach(credit -> outcomes.add(Delivery.Ended.of(credit)));
            outcomes.readThrough(height);
        }
        outcomes.add(Delivery.Ended.of(creditsAt(1).getFirst()));

        assertEquals(
                (HEIGHTS - 1) * CREDITS_OF_A_HEIGHT + 1,
                takeAll().stream().distinct().count());
    }

    @Test
    void aFullHeapDoesNotHaveAPageLookedUpAgainForEachFewOfItsCredits() {
        heap.newShare().newClaim().resize(heap.totalBytes() / 2);
        heightsOfAPage = 50;
        outcomes.start(1, new Spool.Mark(1, 0, 0));
        var told = new ArrayList<Fate>();
        var all = new ArrayList<Fate>();
        long ack = 0;
        // The system takes a few at each height, and new ones take their room. So there are many gaps.
        for (int height = 1; height <= heightsOfAPage; height++) {
            all.addAll(creditsAt(height));
            creditsAt(height).forEach(credit -> outcomes.add(Delivery.Ended.of(credit)));
            outcomes.readThrough(height);
            Tray.Page page = tray.poll(ack, 10, Duration.ZERO).resultNow();
            page.messages().forEach(message -> told.add(((Delivery.Ended) message).fate()));
            ack = page.ack();
        }

        told.addAll(takeAll(ack));

        assertEquals(all.size(), told.size());
        assertEquals(Set.copyOf(all), Set.copyOf(told));
        assertEquals(1, pagesRead);
    }

    private List<Fate> takeAll() {
        return takeAll(0);
    }

    private List<Fate> takeAll(long ack) {
        var told = new ArrayList<Fate>();
        for (int emptyPages = 0; emptyPages < 2; ) {
            var polled = tray.poll(ack, 500, Duration.ZERO);
            runTasks();
            tray.tick();
            Tray.Page page = polled.resultNow();
            page.messages().forEach(message -> told.add(((Delivery.Ended) message).fate()));
            emptyPages = page.messages().isEmpty() ? emptyPages + 1 : 0;
            ack = page.ack();
        }
        return told;
    }

    private void runTasks() {
        for (Runnable task; (task = tasks.poll()) != null; ) task.run();
    }

    /// It answers only [CreditIndex#creditsFrom].
    @SuppressWarnings("unchecked")
    private CreditIndex history() {
        return (CreditIndex) Proxy.newProxyInstance(
                CreditIndex.class.getClassLoader(), new Class<?>[] {CreditIndex.class}, (_, _, arguments) -> {
                    long height = (Long) arguments[0];
                    long through = height + heightsOfAPage - 1;
                    List<Fate> credits = LongStream.rangeClosed(height, through)
                            .mapToObj(LongHistoryTest::creditsAt)
                            .flatMap(List::stream)
                            .toList();
                    pagesRead++;
                    ((Consumer<CreditPage>) arguments[1])
                            .accept(new CreditPage(credits, new Seen(through, 0, 0, true)));
                    return height;
                });
    }

    private static List<Fate> creditsAt(long height) {
        return IntStream.range(0, CREDITS_OF_A_HEIGHT)
                .mapToObj(index -> new Fate(
                        1,
                        new UUID(height, index),
                        new Ticket.Ref(height, index),
                        5,
                        Verdict.PAID,
                        new AccountId(0, 1),
                        1,
                        true,
                        height,
                        index,
                        LONG_SEAL))
                .toList();
    }
}
