package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PartyThreadsTest {
    @Test
    void partiesThatWorkInTurnNeedNoThreadEach() {
        var used = new HashSet<Thread>();
        for (int party = 0; party < 300; party++) {
            Thread thread = CompletableFuture.supplyAsync(Thread::currentThread, Shares.threads("party" + party, 1))
                    .join();
            used.add(thread);
            while (thread.getState() == Thread.State.RUNNABLE) Thread.onSpinWait();
        }

        assertTrue(used.size() < 100, used.size() + " threads");
    }

    @Test
    void aPartyWhoseThreadsHangHoldsUpOnlyItself() {
        var released = new CompletableFuture<Boolean>();
        var hanging = new PartyThreads("hanging", 2, 1);
        hanging.execute(released::join);
        hanging.execute(released::join);
        var queued = CompletableFuture.supplyAsync(released::isDone, hanging);

        assertThrows(RejectedExecutionException.class, () -> hanging.execute(() -> {}));
        assertFalse(CompletableFuture.supplyAsync(queued::isDone, new PartyThreads("other", 1, 1))
                .join());
        released.complete(true);
        assertTrue(queued.join());
    }
}
