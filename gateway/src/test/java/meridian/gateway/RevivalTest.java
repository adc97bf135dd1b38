package meridian.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RevivalTest {
    @Test
    void theOnlyBankOfAProcessIsOpenedAgainOnceItsDiskHasRoom() throws Exception {
        var tries = new AtomicInteger();
        var opened = new CompletableFuture<Boolean>();
        try (var revival = new Revival(1)) {
            var _ = revival.allStopped().thenRun(() -> opened.complete(false));

            revival.stopped("B01", new CompletionException(new IOException("No space left on device")), () -> {
                if (tries.incrementAndGet() == 1) throw new StartupException("bad_data_folder", "it is still full");
                opened.complete(true);
            });

            assertEquals(true, opened.get());
            assertFalse(revival.allStopped().isDone());
        }
    }

    @Test
    void anyOtherCauseEndsAProcessWithNoBankLeft() throws Exception {
        var cause = new IllegalStateException("the roster calls it another name");
        try (var revival = new Revival(1)) {
            revival.stopped("B01", cause, () -> {});

            assertEquals(cause, revival.allStopped().get());
        }
    }
}
