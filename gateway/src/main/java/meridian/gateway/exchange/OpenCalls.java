package meridian.gateway.exchange;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.UnavailableException;

/// The calls that an exchange has yet to answer. Its loop runs nothing once its life has ended, so they fail then. Any
/// thread may call it.
final class OpenCalls {
    private record Call(CompletableFuture<?> answer) {}

    private final Set<Call> open = new LinkedHashSet<>();
    private boolean hasEnded;

    <T> CompletableFuture<T> of(CompletableFuture<T> work) {
        CompletableFuture<T> answer = work.copy();
        var call = new Call(answer);
        if (!add(call)) fail(call);
        var _ = answer.whenComplete((_, _) -> remove(call));
        return answer;
    }

    void end() {
        close().forEach(OpenCalls::fail);
    }

    private synchronized boolean add(Call call) {
        return !hasEnded && open.add(call);
    }

    private synchronized void remove(Call call) {
        open.remove(call);
    }

    private synchronized List<Call> close() {
        hasEnded = true;
        return List.copyOf(open);
    }

    private static void fail(Call call) {
        call.answer.completeExceptionally(new UnavailableException("the gateway's messages begin anew; send it again"));
    }
}
