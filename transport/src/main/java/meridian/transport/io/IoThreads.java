package meridian.transport.io;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import meridian.transport.process.StartupException;

/// A pool of socket threads, on epoll where the platform has it. Any number of networks may share one.
public final class IoThreads implements AutoCloseable {
    private static final boolean EPOLL = Epoll.isAvailable();
    private static final int ACCEPT_BACKLOG = 4096;
    static final int SOCKETS_IN_A_SHORT_ROUND = 4;

    private final EventLoopGroup group;

    /// Netty accepts one connection in each round of a thread, and a busy thread's rounds are long.
    private final EventLoopGroup acceptor;

    /// A thread starts only when it is first given work.
    public IoThreads(String name, int count) {
        this(name, threads(name, count, handlers()));
    }

    private IoThreads(String name, EventLoopGroup group) {
        this.group = group;
        acceptor = threads(name + "-accept", 1, handlers());
    }

    /// For a server whose requests return to their thread several times. Each thread turns to its tasks after every
    /// few sockets, so it finishes what it has begun, and the rest wait unread in the order of their arrival. If
    /// it began all that are ready, then short of CPU it would finish none in time. See
    /// `journal/bugs/long-wait-in-an-upgrade.md`.
    ///
    /// @param restNanos for how long a thread that has run out of work rests just now
    public static IoThreads finishingFirst(String name, int count, LongSupplier restNanos) {
        IoHandlerFactory shortRounds = handlers(SOCKETS_IN_A_SHORT_ROUND);
        return new IoThreads(
                name, threads(name, count, thread -> new RestingHandler(shortRounds.newHandler(thread), restNanos)));
    }

    private static EventLoopGroup threads(String name, int count, IoHandlerFactory handlers) {
        return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name, true), handlers);
    }

    static IoHandlerFactory handlers() {
        return handlers(0);
    }

    private static IoHandlerFactory handlers(int socketsInARound) {
        return EPOLL ? SteadyEpoll.factory(socketsInARound) : NioIoHandler.newFactory();
    }

    /// The next thread, in rotation.
    public EventLoop next() {
        return group.next();
    }

    /// A dialler whose connection will live on `thread`.
    public static Bootstrap dialler(EventLoop thread, Consumer<Channel> setUp) {
        return new Bootstrap()
                .group(thread)
                .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(initializer(setUp));
    }

    /// Listens on `address` and returns the listening channel.
    ///
    /// @throws StartupException if the port is in use or the address is not this machine's
    public Channel listen(InetSocketAddress address, Consumer<Channel> setUp) {
        return listen(address, _ -> {}, setUp);
    }

    /// The same, where `prepare` gets the listening channel before it can accept anyone.
    public Channel listen(InetSocketAddress address, Consumer<Channel> prepare, Consumer<Channel> setUp) {
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptor, group)
                .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .handler(initializer(prepare))
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(initializer(setUp))
                .bind(address)
                .awaitUninterruptibly();
        if (bound.isSuccess()) return bound.channel();
        String cause = String.valueOf(bound.cause().getMessage());
        throw new StartupException(
                cause.contains("in use") ? "port_in_use" : "cannot_listen",
                "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + cause);
    }

    /// Runs `task` later on `thread`, or never if that has been shut down.
    public static void execute(EventLoop thread, Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException _) {
            // Its connections are closed, so the task has nothing left to act on.
        }
    }

    /// Closes without waiting. A close that fails leaves nothing to undo.
    @SuppressWarnings("FutureReturnValueIgnored")
    public static void hangUp(Channel channel) {
        channel.close();
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                setUp.accept(channel);
            }
        };
    }

    /// Closes every connection on these threads, and waits for the threads to end.
    @Override
    public void close() {
        acceptor.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
