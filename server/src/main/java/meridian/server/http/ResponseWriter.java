package meridian.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// Sends one connection's responses in the order of its requests, whichever is ready first. Confined to the
/// connection's thread. It goes on after the connection has closed, since every answer must let go of what it holds.
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is all there is to do.
final class ResponseWriter {
    private static final System.Logger LOG = System.getLogger(ResponseWriter.class.getName());
    private static final int LINGER_SECONDS = 2;

    private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);

    /// A longer body is not copied behind its head.
    private static final int JOINED_BYTES = 16 << 10;

    /// How a request wants to be answered.
    ///
    /// @param isOld whether it is of HTTP/1.0, which has no chunks
    record Manner(boolean keepAlive, boolean headOnly, boolean isOld) {
        static final Manner LAST = new Manner(false, false, false);
        static final Manner USUAL = new Manner(true, false, false);

        static Manner of(HttpRequest head) {
            return new Manner(
                    HttpUtil.isKeepAlive(head),
                    head.method().equals(HttpMethod.HEAD),
                    head.protocolVersion().equals(HttpVersion.HTTP_1_0));
        }

        boolean hasChunks() {
            return !isOld && !headOnly;
        }

        Manner last() {
            return new Manner(false, headOnly, isOld);
        }
    }

    private static final class Slot {
        final @Nullable Exchange exchange;
        Manner manner;
        boolean isEndedByClosing;

        @Nullable
        Response response;

        Slot(@Nullable Exchange exchange, Manner manner) {
            this.exchange = exchange;
            this.manner = manner;
        }
    }

    private final Channel channel;
    private final Duration idle;
    private final PausingDecoder requests;
    private final Runnable onLeft;
    private final ArrayDeque<Slot> unanswered = new ArrayDeque<>(2);
    private int outstanding;
    private int unsent;
    private long progressNanos;
    private boolean streaming;
    private boolean isFlushPlanned;
    private boolean owesContinue;
    private boolean closesWhenDone;

    /// `onLeft` is told of each answer that has left, or never will.
    ResponseWriter(Channel channel, Duration idle, PausingDecoder requests, Runnable onLeft) {
        this.channel = channel;
        this.idle = idle;
        this.requests = requests;
        this.onLeft = onLeft;
    }

    void enqueue(CompletionStage<Response> answer, @Nullable Exchange exchange, Manner manner) {
        var slot = new Slot(exchange, manner);
        owesContinue = false;
        outstanding++;
        unanswered.add(slot);
        answer.whenComplete((response, failure) -> {
            Response outcome = failure == null ? response : explain(failure);
            if (channel.eventLoop().inEventLoop()) fill(slot, outcome);
            else IoThreads.execute(channel.eventLoop(), () -> fill(slot, outcome));
        });
    }

    void refuse(HttpError refusal, Manner manner) {
        enqueue(CompletableFuture.completedFuture(refusal.toResponse()), null, manner);
    }

    /// Sends "100 Continue" once the earlier answers are out.
    void sendContinue() {
        owesContinue = true;
        sendReady();
    }

    void closeWhenDone() {
        closesWhenDone = true;
        if (outstanding == 0) channel.close();
    }

    /// Has the latest request's answer end the connection, unless it has begun to leave. Says whether it will.
    boolean endWithTheLatest() {
        Slot latest = unanswered.peekLast();
        if (latest != null) latest.manner = latest.manner.last();
        return latest != null;
    }

    /// Those whose answers have not begun to leave.
    List<Exchange> waiting() {
        return unanswered.stream()
                .flatMap(slot -> Stream.ofNullable(slot.exchange))
                .toList();
    }

    /// The requests whose answers have not wholly left.
    int outstanding() {
        return outstanding;
    }

    /// Whether the caller has left an answer unread for too long.
    boolean isStalled(long now) {
        return unsent > 0 && now - progressNanos > idle.toNanos();
    }

    private void fill(Slot slot, Response response) {
        slot.response = response;
        if (slot.exchange != null) {
            slot.exchange.answered(response);
            if (slot.exchange.request().isOnTheWrongConnection()) {
                slot.manner = slot.manner.last();
                requests.discardTheRest();
            }
        }
        sendReady();
    }

    private void sendReady() {
        for (Slot next = unanswered.peek(); next != null && !streaming; next = unanswered.peek()) {
            Response response = next.response;
            if (response == null) break;
            unanswered.remove();
            switch (response.body()) {
                case Response.Bytes body -> sendWhole(next, response, body.content());
                case Response.Stream body -> startStream(next, response, body);
            }
        }
        if (owesContinue && unanswered.isEmpty() && !streaming) {
            owesContinue = false;
            channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
        }
        flush();
    }

    /// A system call costs as much as a small answer, so pipelined ones that are ready together share it.
    private void flush() {
        if (streaming || (unanswered.isEmpty() && requests.heldBytes() == 0)) {
            channel.flush();
        } else if (!isFlushPlanned && unsent > 0) {
            isFlushPlanned = true;
            IoThreads.execute(channel.eventLoop(), () -> {
                isFlushPlanned = false;
                channel.flush();
            });
        }
    }

    private void sendWhole(Slot slot, Response response, byte[] content) {
        byte[] head = ResponseHead.of(response, slot.manner, content.length);
        if (slot.manner.headOnly) {
            sendLast(slot, Unpooled.wrappedBuffer(head));
        } else if (content.length <= JOINED_BYTES) {
            ByteBuf both = channel.alloc().ioBuffer(head.length + content.length);
            sendLast(slot, both.writeBytes(head).writeBytes(content));
        } else {
            channel.write(Unpooled.wrappedBuffer(head));
            sendLast(slot, Unpooled.wrappedBuffer(content));
        }
    }

    /// Without chunks, the end of the connection marks the end of the body, and only a reset says that it is not
    /// whole. So the socket is set to reset until the last byte is written, which outlasts even a kill.
    private void startStream(Slot slot, Response response, Response.Stream body) {
        streaming = true;
        if (slot.manner.isOld) slot.manner = slot.manner.last();
        Manner manner = slot.manner;
        boolean isWanted = !slot.manner.headOnly && channel.isActive();
        slot.isEndedByClosing = isWanted && slot.manner.isOld;
        if (slot.isEndedByClosing) resetAtTheEnd(true);
        var out = new ChunkedOutput(channel, idle, isWanted);
        if (slot.isEndedByClosing) {
            out.sendUnframed(length -> ResponseHead.of(response, manner, length));
        } else {
            long length = manner.hasChunks() ? ResponseHead.CHUNKED : ResponseHead.UNTOLD;
            channel.write(Unpooled.wrappedBuffer(ResponseHead.of(response, manner, length)));
        }
        PartyThreads.SPARE.execute(() -> runStream(slot, body, out, isWanted));
    }

    /// A body that nobody wants runs too, until its first write, so that it lets go of what it holds.
    private void runStream(Slot slot, Response.Stream body, ChunkedOutput out, boolean isWanted) {
        boolean isWhole = false;
        try {
            body.writeTo(out);
            out.flush();
            isWhole = true;
        } catch (IOException | RuntimeException e) {
            if (isWanted) LOG.log(channel.isActive() ? Level.WARNING : Level.DEBUG, "a response was cut short", e);
        } finally {
            boolean isCut = isWanted && !isWhole;
            IoThreads.execute(channel.eventLoop(), () -> endStream(slot, isCut));
        }
    }

    private void endStream(Slot slot, boolean isCut) {
        // The pipeline's first context closes the socket itself, where TLS would first wait to say goodbye.
        if (isCut && channel.isActive()) channel.pipeline().firstContext().close();
        sendLast(slot, slot.manner.hasChunks() ? ChunkedOutput.lastChunk() : Unpooled.EMPTY_BUFFER);
        streaming = false;
        sendReady();
    }

    private void resetAtTheEnd(boolean resets) {
        if (channel.isActive()) channel.config().setOption(ChannelOption.SO_LINGER, resets ? 0 : -1);
    }

    private void sendLast(Slot slot, ByteBuf message) {
        if (unsent++ == 0) progressNanos = System.nanoTime();
        channel.write(message).addListener(written -> {
            unsent--;
            outstanding--;
            progressNanos = System.nanoTime();
            if (slot.exchange != null) slot.exchange.release();
            if (written.isSuccess() && slot.isEndedByClosing) resetAtTheEnd(false);
            if (!written.isSuccess() || (closesWhenDone && outstanding == 0)) channel.close();
            else if (!slot.manner.keepAlive) IoThreads.execute(channel.eventLoop(), this::closeGently);
            onLeft.run();
        });
    }

    /// Closing on unread bytes resets the connection, which can destroy the answer before the caller has read it.
    private void closeGently() {
        if (!requests.hasDiscarded()) {
            channel.close();
            return;
        }
        ((DuplexChannel) channel).shutdownOutput();
        channel.eventLoop().schedule(() -> IoThreads.hangUp(channel), LINGER_SECONDS, TimeUnit.SECONDS);
    }

    private static Response explain(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) return explain(failure.getCause());
        if (failure instanceof HttpError error) return error.toResponse();
        LOG.log(Level.ERROR, "an HTTP handler failed", failure);
        return new HttpError(500, "internal_error", "the outcome is unknown; see the server's log").toResponse();
    }
}
