package meridian.gateway.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import meridian.server.http.HttpError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DiskWatchTest {
    @Test
    @Timeout(120)
    void aCallEndsWhileItsDiskHangsAndItsLateResultIsNotLost() {
        var disk = new CompletableFuture<Boolean>();
        var watch = new DiskWatch(disk::join, Duration.ofMillis(50));
        var work = new CompletableFuture<String>();
        var late = new ArrayList<String>();

        var answer = watch.whileItWorks(() -> work, late::add);

        assertInstanceOf(
                HttpError.class,
                assertThrows(ExecutionException.class, answer::get).getCause());
        assertThrows(HttpError.class, () -> watch.whileItWorks(() -> work, late::add));
        work.complete("the report");
        disk.complete(true);
        assertEquals(List.of("the report"), late);
    }
}
