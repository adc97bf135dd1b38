package meridian.cli.banking;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.cli.Main;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.cluster.ClusterFile.Entry;
import org.jspecify.annotations.Nullable;

/// Runs commands against gateways whose answers a test makes up. B01 has `writer` and `spare`.
final class ScriptedGateways implements AutoCloseable {
    /// @param path with its query
    record Request(String gateway, String path, String body) {}

    record Reply(int status, String json) {}

    record Ending(int exitCode, String out, String err) {}

    final Queue<Request> asked = new ConcurrentLinkedQueue<>();

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpServer server;
    private final Path dir;

    interface Script {
        /// Null hangs up.
        @Nullable
        Reply to(Request request) throws InterruptedException;
    }

    ScriptedGateways(Path dir, Script script) throws IOException {
        this.dir = dir;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(threads);
        server.createContext("/", exchange -> {
            try (exchange) {
                String[] parts = exchange.getRequestURI().toString().split("/", 3);
                var request = new Request(
                        parts[1],
                        "/" + parts[2],
                        new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                asked.add(request);
                Reply reply = script.to(request);
                if (reply == null) return;
                byte[] body = reply.json.replace('\'', '"').getBytes(UTF_8);
                exchange.sendResponseHeaders(reply.status, body.length);
                exchange.getResponseBody().write(body);
            } catch (InterruptedException _) {
                // The test is over.
            }
        });
        server.start();
        var file = new ClusterFile(
                1,
                "genesis.json",
                1,
                1,
                false,
                null,
                null,
                List.of(),
                List.of(entry("writer")),
                List.of(entry("spare")));
        new Cluster(dir, file).save();
    }

    private Entry entry(String name) {
        String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/" + name;
        return new Entry(name, "B01", "here", "data", "pid", url, "token");
    }

    Ending run(String words) {
        return run(words, _ -> false);
    }

    /// @param isLost whether a write of this text to standard output fails
    Ending run(String words, Predicate<String> isLost) {
        var out = new ByteArrayOutputStream();
        var err = new ByteArrayOutputStream();
        PrintStream realOut = System.out;
        PrintStream realErr = System.err;
        System.setErr(new PrintStream(err, true, UTF_8));
        System.setOut(new PrintStream(
                new FilterOutputStream(out) {
                    @Override
                    public void write(byte[] bytes, int offset, int length) throws IOException {
                        if (isLost.test(new String(bytes, offset, length, UTF_8))) throw new IOException("full");
                        out.write(bytes, offset, length);
                    }
                },
                true,
                UTF_8));
        try {
            // Other tests of this JVM print outside any command, and the end of one forgets their lines.
            var _ = Main.run("no-such-command");
            out.reset();
            err.reset();
            int exitCode = Main.run(Stream.concat(Stream.of(words.split(" ", -1)), Stream.of("--dir", dir.toString()))
                    .toArray(String[]::new));
            return new Ending(exitCode, out.toString(UTF_8), err.toString(UTF_8));
        } finally {
            System.setOut(realOut);
            System.setErr(realErr);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        server.stop(0);
    }
}
