package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.message.OverHttp;
import meridian.gateway.sdk.Messages;
import meridian.testkit.TestPorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/// Two banks run `examples/bank` at two gateways each, and pay each other while programs and gateways are killed.
class ExampleBankTest {
    private static final Path EXAMPLE = Path.of("../examples/bank").toAbsolutePath();
    private static final List<String> BANKS = List.of("B01", "B02");
    private static final int ROUNDS = 40;
    private static final int ORDERS_IN_A_ROUND = 10;

    /// Runs the statements on its input, and prints the rows of its argument.
    private static final String SQL = """
            import sqlite3, sys
            db = sqlite3.connect(sys.argv[1], timeout=60)
            db.executescript(sys.stdin.read())
            for row in db.execute(sys.argv[2]): print(*row)
            """;

    @TempDir
    Path dir;

    private LiveCluster cluster;
    private final Map<String, Process> programs = new HashMap<>();

    @BeforeEach
    void start() throws Exception {
        String up = "up --cores 4 --banks 4 --accounts 400 --standbys 0 --watchers 0 --gateways 1 --spare-gateways";
        cluster = new LiveCluster(dir.resolve("cluster"), up + " --base-port " + TestPorts.freeBase(), Map.of());
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process program : programs.values()) program.destroyForcibly().waitFor();
        cluster.close();
    }

    @Test
    void eachOrderEndsOnceAndEachCreditIsBookedOnceWithItsMessage() throws Exception {
        assertTrue(Files.readAllLines(EXAMPLE.resolve("bank.py")).stream()
                        .filter(line -> !line.isBlank())
                        .count()
                < 40);
        var dice = new SplittableRandom(1);
        for (String bank : BANKS) {
            var _ = query(bank, Files.readString(EXAMPLE.resolve("schema.sql")), "SELECT 1");
            restart(bank);
        }
        for (int round = 0; round < ROUNDS; round++) {
            for (String bank : BANKS) order(bank, round);
            Thread.sleep(100 + dice.nextInt(400));
            restart(BANKS.get(dice.nextInt(2)));
            if (round % 16 == 10) cluster.kill(gatewaysOf("B01").get(round / 16).name());
            if (round % 16 == 15) cluster.run("up --no-drill").succeeded();
        }
        for (String bank : BANKS)
            LiveCluster.eventually(
                    "each order of " + bank + " has ended",
                    () -> query(bank, "", "SELECT uetr FROM unanswered").isEmpty());

        for (String bank : BANKS) {
            List<String> paid = booked(bank, "debit");
            List<String> released = booked(bank, "release");
            assertEquals(ROUNDS * ORDERS_IN_A_ROUND, paid.size() + released.size());
            assertTrue(paid.size() > released.size() && released.size() >= ROUNDS, paid.size() + " were paid");
            LiveCluster.eventually(
                    "each is credited with its message",
                    () -> booked(otherThan(bank), "credit").equals(paid));
            int net = booked(otherThan(bank), "debit").size() - paid.size();
            assertEquals(100_000 + net + ".00", cluster.balance(bank + "-1"));
            LiveCluster.eventually("both gateways have the same rows", () -> {
                List<Entry> gateways = gatewaysOf(bank);
                return rowsAt(gateways.getFirst()).equals(rowsAt(gateways.getLast()));
            });
        }
        String id = booked("B01", "debit").getFirst();
        assertTrue(cluster.run("payments find B02 --direction received --id " + id)
                .succeeded()
                .contains(",B01,1.00,ACSC,,,credit," + id));
        String listing = "payments outcomes B01 --timeout 1 --cursor " + dir.resolve("cursor");
        assertTrue(cluster.run(listing).succeeded().contains(",debit," + id));
        assertFalse(cluster.run(listing).succeeded().contains(id));
    }

    /// The first has no funds.
    private void order(String bank, int round) throws Exception {
        var orders = new StringBuilder("BEGIN;");
        for (int i = 0; i < ORDERS_IN_A_ROUND; i++) {
            UUID id = UUID.randomUUID();
            String xml = pacs008(
                            "M" + round + "-" + i,
                            transaction(id, bank + "-1", otherThan(bank) + "-1", i == 0 ? "900000" : "1"))
                    .replace(
                            "2027-01-05T09:00:00Z",
                            Instant.now().plusSeconds(20).toString());
            orders.append("INSERT INTO orders (uetr, xml) VALUES ('%s', '%s');".formatted(id, xml));
        }
        var _ = query(bank, orders + "COMMIT;", "SELECT 1");
    }

    private void restart(String bank) throws Exception {
        Process last = programs.remove(bank);
        if (last != null) last.destroyForcibly().waitFor();
        List<Entry> gateways = gatewaysOf(bank);
        Path token = Files.writeString(
                dir.resolve(bank + ".token"), gateways.getFirst().token());
        var command = new ArrayList<>(
                List.of("python3", EXAMPLE.resolve("bank.py").toString(), databaseOf(bank), token.toString()));
        gateways.forEach(gateway -> command.add(gateway.url()));
        programs.put(
                bank,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                dir.resolve(bank + ".log").toFile()))
                        .start());
    }

    private List<JsonNode> rowsAt(Entry gateway) throws Exception {
        var rows = new ArrayList<JsonNode>();
        try (var http = new ClusterHttp(cluster.files())) {
            var messages = new Messages(new OverHttp(http, List.of(gateway)));
            for (var query = new HashMap<>(Map.of("limit", "500", "xml", "true")); ; ) {
                Messages.Found found = messages.find(query, Duration.ofSeconds(30));
                found.payments().forEach(row -> rows.add(row.json()));
                if (found.nextPage().isEmpty()) return rows;
                query.put("page", found.nextPage());
            }
        }
    }

    private List<String> booked(String bank, String next) throws Exception {
        return query(bank, "", "SELECT id FROM booked WHERE next = '" + next + "' ORDER BY id");
    }

    private List<String> query(String bank, String statements, String select) throws Exception {
        Process python = new ProcessBuilder("python3", "-c", SQL, databaseOf(bank), select)
                .redirectErrorStream(true)
                .start();
        try (var input = python.getOutputStream()) {
            input.write(statements.getBytes(UTF_8));
        }
        String rows = new String(python.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, python.waitFor(), rows);
        return rows.lines().toList();
    }

    private List<Entry> gatewaysOf(String bank) {
        return cluster.files().gatewaysOf(bank);
    }

    private String databaseOf(String bank) {
        return dir.resolve(bank + ".sqlite").toString();
    }

    private static String otherThan(String bank) {
        return BANKS.get(1 - BANKS.indexOf(bank));
    }
}
