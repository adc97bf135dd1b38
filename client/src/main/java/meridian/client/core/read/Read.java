package meridian.client.core.read;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;
import meridian.client.UnavailableException;
import meridian.client.core.write.Inbox;
import org.jspecify.annotations.Nullable;

/// Any call but a submission, on its way to the loop.
///
/// @param body takes the deadline
public record Read<T>(
        boolean isQuery,
        boolean isPatient,
        long deadlineNanos,
        LongFunction<CompletableFuture<T>> body,
        CompletableFuture<T> future)
        implements Inbox.Call {
    @Override
    public int weight() {
        return 4;
    }

    @Override
    public void run() {
        var _ = body.apply(deadlineNanos).whenComplete(this::finish);
    }

    @Override
    public void turnAway(String reason) {
        future.completeExceptionally(new UnavailableException("the gateway is " + reason));
    }

    private void finish(T value, @Nullable Throwable failure) {
        if (failure == null) future.complete(value);
        else future.completeExceptionally(failure instanceof CompletionException ? failure.getCause() : failure);
    }
}
