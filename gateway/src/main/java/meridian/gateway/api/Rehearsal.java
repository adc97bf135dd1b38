package meridian.gateway.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.client.Answers;
import meridian.client.Basis;
import meridian.client.Status;
import meridian.server.http.HttpLimits;
import meridian.server.http.HttpServer;
import meridian.server.http.Token;
import meridian.transport.io.IoThreads;

/// Runs the code that serves a payment over HTTP until the JVM has compiled it. A spare has no callers, so it would
/// otherwise meet a failed writer's whole load with an interpreter. See `journal/gateway-failover.md`.
///
/// It calls a server of its own on loopback, with a token that never leaves the process. That server's two routes
/// read transfers and pacs.008 and write outcomes for them, and have no way to the ledger.
public final class Rehearsal {
    private static final HttpLimits LIMITS = new HttpLimits(1 << 20, 4 << 20, 256, 10_000);
    private static final int CALLS_PER_CONNECTION = 40;
    private static final int MAX_TRANSFERS_PER_CALL = 8;
    private static final Duration PAUSE = Duration.ofNanos(500_000);
    private static final int PATIENCE_MILLIS = 10_000;

    /// What transfers are answered with.
    record Applied(int size) implements Answers {
        @Override
        public Status status(int position) {
            return Status.APPLIED;
        }

        @Override
        public String reason(int position) {
            return "";
        }

        @Override
        public long height(int position) {
            return Integer.MAX_VALUE;
        }

        @Override
        public int index(int position) {
            return position;
        }

        @Override
        public boolean replayed(int position) {
            return false;
        }

        @Override
        public Basis basis(int position) {
            return Basis.COMMIT;
        }
    }

    private final IoThreads threads;
    private final Caller payer;
    private final String secret = UUID.randomUUID().toString();

    /// `payer` lends its bank's name and its scopes, and must be one that may pay.
    public Rehearsal(IoThreads threads, Caller payer) {
        this.threads = threads;
        this.payer = payer;
    }

    /// Makes about so many calls, or stops once `goesOn` fails, and returns how many were answered with success.
    public int run(int calls, BooleanSupplier goesOn) throws IOException, InterruptedException {
        int served = 0;
        try (var server = HttpServer.onLoopback(
                threads, LIMITS, Api.rehearsing(Token.of(secret), payer).routes())) {
            for (int made = 0; made < calls && goesOn.getAsBoolean(); made += CALLS_PER_CONNECTION) {
                served += converse(server);
            }
        }
        return served;
    }

    /// The answers fit the socket's buffers, so they are read at the end.
    private int converse(HttpServer server) throws IOException, InterruptedException {
        try (var socket = new Socket()) {
            socket.connect(server.address(), PATIENCE_MILLIS);
            socket.setSoTimeout(PATIENCE_MILLIS);
            socket.setTcpNoDelay(true);
            OutputStream out = socket.getOutputStream();
            for (int call = 1; call <= CALLS_PER_CONNECTION; call++) {
                boolean isLast = call == CALLS_PER_CONNECTION;
                out.write(
                        call % 2 == 0
                                ? request(
                                        "/v1/transfers",
                                        "application/json",
                                        transfers(call / 2 % MAX_TRANSFERS_PER_CALL),
                                        isLast)
                                : request(
                                        IsoRoutes.PAY,
                                        IsoRoutes.XML,
                                        RehearsedMessages.message(payer.tenant(), call / 2),
                                        isLast));
                Thread.sleep(PAUSE);
            }
            return new String(socket.getInputStream().readAllBytes(), US_ASCII).split("HTTP/1.1 200 ", -1).length - 1;
        }
    }

    /// An array, or a single transfer if `elements` is 0.
    private String transfers(int elements) {
        return elements == 0
                ? transfer()
                : IntStream.range(0, elements).mapToObj(_ -> transfer()).collect(Collectors.joining(",", "[", "]"));
    }

    private byte[] request(String path, String type, String body, boolean isLast) {
        return ("POST " + path + "?timeout_ms=10000&await=first HTTP/1.1\r\nhost: localhost"
                        + "\r\nauthorization: Bearer " + secret
                        + "\r\ncontent-type: " + type + "\r\ncontent-length: " + body.length()
                        + (isLast ? "\r\nconnection: close" : "")
                        + "\r\n\r\n" + body)
                .getBytes(US_ASCII);
    }

    private String transfer() {
        var random = ThreadLocalRandom.current();
        String amount = payer.tenant().gateway().genesis().decimals() == 0 ? "125" : "12.5";
        return "{\"id\":\"" + new UUID(random.nextLong(), random.nextLong()) + "\",\"from\":\"" + anyAccount()
                + "\",\"to\":\"" + anyAccount() + "\",\"amount\":\"" + amount + "\"}";
    }

    private String anyAccount() {
        return payer.tenant().name() + "-" + ThreadLocalRandom.current().nextInt(1, 1_000_000);
    }
}
