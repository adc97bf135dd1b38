package meridian.transport.io;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/// Has a socket thread that has run out of work rest before it looks again, so that it is not woken for each call.
final class RestingHandler implements IoHandler {
    private final IoHandler sockets;
    private final LongSupplier restNanos;
    private boolean mayHaveMore;

    /// @param restNanos zero for as long as the thread is not to rest
    RestingHandler(IoHandler sockets, LongSupplier restNanos) {
        this.sockets = sockets;
        this.restNanos = restNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long rest = restNanos.getAsLong();
        if (rest > 0 && !mayHaveMore && context.canBlock()) LockSupport.parkNanos(this, rest);
        int served = sockets.run(context);
        mayHaveMore = served >= IoThreads.SOCKETS_IN_A_SHORT_ROUND;
        return served;
    }

    @Override
    public IoRegistration register(IoHandle socket) throws Exception {
        return sockets.register(socket);
    }

    @Override
    public void initialize() {
        sockets.initialize();
    }

    @Override
    public void wakeup() {
        sockets.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
        sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
        sockets.destroy();
    }
}
