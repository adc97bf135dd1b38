package meridian.testkit.load.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import meridian.cli.layout.HttpCertificate;
import meridian.protocol.json.Json;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.drive.HttpConnections;
import meridian.testkit.load.report.GatewayCosts;
import tools.jackson.databind.node.ObjectNode;

/// Measures the generator itself, with 30 banks and TLS, against a mock gateway in another process. It takes the single
/// payments a second, the lines a second, and the seconds. `testkit/drills/generator` runs it.
final class GeneratorCosts {
    private static final int WARMUP_SECONDS = 20;
    private static final int MOCK_THREADS = 10;

    private GeneratorCosts() {}

    public static void main(String[] words) throws Exception {
        var rates = new Stage.Rates(Integer.parseInt(words[0]), Integer.parseInt(words[1]), 0.01);
        var stage = Stage.of(30, rates, Habits.USUAL, WARMUP_SECONDS, Integer.parseInt(words[2]));
        if (words.length > 3) serve(stage, Path.of(words[3]), Path.of(words[4]));
        else drive(stage, words);
    }

    /// Until its input ends.
    private static void serve(Stage stage, Path certificate, Path key) throws Exception {
        var ledger = new MockLedger(stage.script(), stage.spellings(), MockLedger.Lie.NONE, _ -> {});
        var tls =
                SslContextBuilder.forServer(certificate.toFile(), key.toFile()).build();
        try (var gateway = new MockGateway(ledger, MockGateway.Mood.SERVING, MOCK_THREADS, tls)) {
            System.out.println(gateway.port());
            var _ = System.in.readAllBytes();
        }
    }

    private static void drive(Stage stage, String[] words) throws Exception {
        Path folder = Files.createTempDirectory("generator-");
        Path certificate = folder.resolve("crt");
        Path key = folder.resolve("key");
        HttpCertificate.create(List.of("127.0.0.1"), certificate, key);
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process mock = new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        GeneratorCosts.class.getName(),
                        words[0],
                        words[1],
                        words[2],
                        certificate.toString(),
                        key.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            int port = Integer.parseInt(mock.inputReader(UTF_8).readLine());
            MessageLoad load = stage.drive(
                    List.of(port), HttpConnections.trusting(Optional.of(certificate)), Duration.ofSeconds(20));
            ObjectNode report = Json.object();
            var findings = new Findings();
            List<String> failures = load.report(report, GatewayCosts.UNKNOWN, findings);
            var out = new PrintWriter(System.out, true, UTF_8);
            MessageSummary.print(report.put("checked", true).put("wrong", findings.count()), out);
            failures.forEach(out::println);
        } finally {
            mock.destroy();
            for (Path each : List.of(certificate, key, folder)) Files.delete(each);
        }
    }
}
