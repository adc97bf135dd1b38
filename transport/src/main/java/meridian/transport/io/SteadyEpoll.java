package meridian.transport.io;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;

/// Netty's epoll, made to keep a socket that waits for nothing, as one does whose peer has closed its side. Netty
/// 4.2.21
/// deletes such a socket from epoll without noting that, and then fails the first write that has to wait.
record SteadyEpoll(IoHandler epoll) implements IoHandler {
    /// Edge-triggered, so that a socket which has hung up does not wake its thread again and again.
    private static final EpollIoOps ONLY_ERRORS = EpollIoOps.EPOLLERR.with(EpollIoOps.EPOLLET);

    /// @param socketsInARound how many ready sockets a thread serves before it turns to its tasks, or 0 for all
    static IoHandlerFactory factory(int socketsInARound) {
        IoHandlerFactory plain = EpollIoHandler.newFactory(socketsInARound, DefaultSelectStrategyFactory.INSTANCE);
        return thread -> new SteadyEpoll(plain.newHandler(thread));
    }

    @Override
    public IoRegistration register(IoHandle socket) throws Exception {
        return new Kept(epoll.register(socket));
    }

    @Override
    public void initialize() {
        epoll.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        return epoll.run(context);
    }

    @Override
    public void wakeup() {
        epoll.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return epoll.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
        epoll.prepareToDestroy();
    }

    @Override
    public void destroy() {
        epoll.destroy();
    }

    private record Kept(IoRegistration registration) implements IoRegistration {
        @Override
        public long submit(IoOps wanted) {
            return registration.submit(wanted.equals(EpollIoOps.NONE) ? ONLY_ERRORS : wanted);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals")
        public <T> T attachment() {
            return registration.attachment();
        }

        @Override
        public boolean isValid() {
            return registration.isValid();
        }

        @Override
        public boolean cancel() {
            return registration.cancel();
        }
    }
}
