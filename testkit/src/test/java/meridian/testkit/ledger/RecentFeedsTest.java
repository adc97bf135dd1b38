package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.port.Loop;
import meridian.replica.follower.RecentFeeds;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.storage.StoredBlock;
import org.junit.jupiter.api.Test;

/// The loop runs no task, so a page must take up by itself what has been offered.
class RecentFeedsTest {
    private final BusyLedger busy = new BusyLedger(3).run(10);
    private long now;
    private int posted;

    private final Loop loop = new Loop() {
        @Override
        public void post(Runnable task) {
            posted++;
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            posted++;
        }

        @Override
        public long nanoTime() {
            return now;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    };
    private RecentFeeds feeds = new RecentFeeds(loop, Long.MAX_VALUE);

    @Test
    void everyPageSinceABankBeganToFollowIsProven() {
        for (int bank = 0; bank < BusyLedger.BANKS; bank++) assertFalse(serves(bank, 1));
        long first = next();
        for (int round = 0; round < 20; round++) {
            offer(3);
            for (int bank = 0; bank < BusyLedger.BANKS; bank++) {
                for (long from = first; from <= next(); from++) assertTrue(serves(bank, from));
            }
        }
        assertFalse(serves(0, 1));
    }

    @Test
    void aPageEndsWithTheStateThatProvesIt() {
        long first = follow(0);
        offer(10);
        var earlier = busy.ledger().proveBank(0);
        var commit = busy.ledger().commit();
        offer(10);
        assertTrue(feeds.page(first, earlier).orElseThrow().isCompleteFrom(first, commit));
    }

    @Test
    void noPageSpansBlocksThatItMissed() {
        long first = follow(0);
        offer(10);
        busy.run(10);
        long after = next();
        offer(10);
        assertFalse(serves(0, first));
        assertTrue(serves(0, after));
    }

    @Test
    void theOldestSectionsMakeRoom() {
        feeds = new RecentFeeds(loop, 10_000);
        long first = follow(0);
        offer(100);
        assertFalse(serves(0, first));
        assertTrue(serves(0, next() - 3));
    }

    @Test
    void itKeepsOnlyWhatIsFollowed() {
        offer(10);
        assertEquals(0, posted);
        long first = follow(0);
        offer(10);
        assertTrue(serves(0, first));
        assertFalse(serves(1, first));

        now += 11_000_000_000L;
        long later = follow(1);
        offer(10);
        assertTrue(serves(1, later));
        assertFalse(serves(0, later));
    }

    private long follow(int bank) {
        assertTrue(serves(bank, next()));
        return next();
    }

    private long next() {
        return busy.ledger().height() + 1;
    }

    private void offer(int blocks) {
        for (int i = 0; i < blocks; i++) {
            ExecutedBlock executed = busy.step();
            feeds.offer(List.of(new StoredBlock(executed.block(), executed.results(), null)));
        }
    }

    private boolean serves(int bank, long from) {
        var page = feeds.page(from, busy.ledger().proveBank(bank));
        page.ifPresent(
                found -> assertTrue(found.isCompleteFrom(from, busy.ledger().commit())));
        return page.isPresent();
    }
}
