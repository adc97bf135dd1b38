package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.cli.Main;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.Processes;
import meridian.protocol.json.Json;
import meridian.testkit.TestPorts;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Banks that share nothing but public files run a ledger, as `docs/operations.md` tells them to.
class ConsortiumTest {
    private static final List<String> FOUNDERS = List.of("Alder", "Birch", "Cedar", "Elm");

    private final int basePort = TestPorts.freeBase();
    private final List<String> banks = new ArrayList<>();
    private final Path root;

    ConsortiumTest(@TempDir Path root) {
        this.root = root;
    }

    @Test
    void banksFoundALedgerAdmitAnotherAndRestartItAfterLosingTheQuorum() throws Exception {
        found();
        run("Alder", "pay Alder-1 Birch-1 12.50 --receipt", root.resolve("before.json"));

        admitOak();
        run("Oak", "account open Oak-1");
        run("Alder", "bank rotate-key payment");
        run("Oak", "bank rotate-node-key standby-Oak");
        run("Alder", "pay Alder-1 Oak-1 2.00");

        for (String bank : List.of("Cedar", "Elm")) wipe(bank);
        restart(List.of("Alder", "Birch", "Oak", "Cedar"));
        eventually(
                "Oak pays again",
                () -> exitCode(
                                "Oak",
                                "pay Oak-1 Elm-1 2.00 --id " + new UUID(1, 1) + " --receipt",
                                root.resolve("after.json"))
                        == 0);

        String report = Launcher.run("day", "report", "Oak-1", "--format", "camt.052", "--dir", root.resolve("Oak"))
                .succeeded();
        assertTrue(
                report.contains("R1</MsgId>") && report.contains("R1</Id>"),
                "no report from before the ceremony has its ids: " + report);

        for (String receipt : List.of("before.json", "after.json")) {
            assertEquals(
                    0,
                    Main.run(
                            "verify",
                            root.resolve(receipt).toString(),
                            "--genesis",
                            root.resolve("Elm/genesis.json").toString()));
        }
        assertTrue(Launcher.run("balance", "Alder-1", "--dir", root.resolve("Alder"))
                .succeeded()
                .contains("985.50"));
    }

    @Test
    void aParticipantJoinsPaysAndChangesItsKeysWithOnlyAGatewayAndARestartGoesOnWithoutItOnlyIfTold() throws Exception {
        found();
        Path applicants = Files.createDirectory(root.resolve("applicants"));
        for (String bank : List.of("Ash", "Yew")) {
            banks.add(bank);
            run(bank, "genesis describe --bank " + bank);
            Files.copy(root.resolve(bank, bank + ".bank.json"), applicants.resolve(bank + ".bank.json"));
        }
        Path proposal = root.resolve("applicants.json");
        run("Alder", "propose admit --out", proposal, applicants);
        FOUNDERS.forEach(bank -> run(bank, "approve", proposal));
        assertTrue(Launcher.run("enact", proposal, "--dir", root.resolve("Alder"))
                .succeeded()
                .contains("approved by 3 banks"));
        run("Alder", "enact", proposal);
        join("Ash");
        assertFalse(Files.exists(root.resolve("Ash/opening.balances")), "a participant keeps the others' balances");
        Object[] files = {"--genesis=" + root.resolve("Alder/genesis.json"), "--roster=" + root.resolve("roster.json")};
        assertEquals(1, exitCode("Yew", "genesis join --settlement-account Ash-7", files));
        run("Yew", "genesis join --settlement-account Yew-7", files);
        assertEquals(
                "[\"Yew-7\"]",
                Json.parse(Files.readAllBytes(root.resolve("Yew/gateway-Yew/settings.json")))
                        .path("default_accounts")
                        .toString());

        rotateByFileAfterARevocation();
        run("Ash", "account open Ash-1");
        run("Alder", "pay Alder-1 Ash-1 2.00");
        for (String kind : List.of("payment", "gateway", "governance")) run("Ash", "bank rotate-key " + kind);
        Launcher.run("bank", "revoke-key", "11".repeat(32), "--dir", root.resolve("Ash"))
                .failedWith("no payment, gateway or treasury key of Ash");
        run("Ash", "bank rotate-key treasury --out", root.resolve("own.json"));
        run("Ash", "enact", root.resolve("own.json"));
        var stolen = KeyFile.read(root.resolve("Ash/banks/Ash/gateway.key")).key();
        run("Ash", "bank revoke-key " + stolen);
        Path wish = root.resolve("wish.json");
        run("Ash", "propose add-node standby-Ash=127.0.0.1:" + portOf("Ash") + " --out", wish);
        Launcher.run("approve", wish, "--dir", root.resolve("Ash")).failedWith("has no vote");
        run("Ash", "bank rotate-key treasury");
        assertFalse(Launcher.run("roster", "banks", "--dir", root.resolve("Ash"))
                .succeeded()
                .contains(stolen.toString()));
        for (String list : List.of("banks", "nodes", "agents", "parameters")) run("Ash", "roster " + list);
        run("Ash", "pay Ash-1 Elm-1 0.50");

        for (String bank : List.of("Cedar", "Elm")) wipe(bank);
        FOUNDERS.parallelStream()
                .forEach(bank -> run(bank, "restart report --highest-seen 0 --out", root.resolve(bank)));
        Path plan = root.resolve("restart.json");
        assertEquals(1, exitCode("Alder", "restart plan --out=" + plan, published(FOUNDERS, ".report.json")));
        run("Alder", "restart plan --void-lost-blocks --out=" + plan, published(FOUNDERS, ".report.json"));
        assertEquals(1, exitCode("Alder", "restart sign", plan));
        for (int round = 1; round <= 3; round++)
            FOUNDERS.forEach(bank -> run(bank, "restart sign --void-lost-blocks", plan));
        FOUNDERS.forEach(bank -> run(bank, "restart finish", plan));
        eventually("Ash pays again", () -> exitCode("Ash", "pay Ash-1 Elm-1 0.25 --id " + new UUID(1, 1)) == 0);
        assertTrue(Launcher.run("balance", "Ash-1", "--dir", root.resolve("Ash"))
                .succeeded()
                .contains("1.25"));
    }

    /// The first key leaks before Birch has taken it up, so it is still the `.next` one.
    private void rotateByFileAfterARevocation() {
        run("Birch", "bank rotate-key payment --out", root.resolve("leaked.json"));
        run("Birch", "enact", root.resolve("leaked.json"));
        var leaked =
                KeyFile.read(root.resolve("Birch/banks/Birch/payment.key.next")).key();
        Path revocation = root.resolve("revocation.json");
        run("Alder", "propose revoke-key Birch " + leaked + " --out", revocation);
        FOUNDERS.forEach(bank -> run(bank, "approve", revocation));
        run("Birch", "enact", revocation);

        run("Birch", "bank rotate-key payment --out", root.resolve("fresh.json"));
        run("Birch", "enact", root.resolve("fresh.json"));
    }

    @AfterEach
    void stop() throws Exception {
        for (String bank : banks) {
            if (!Cluster.existsIn(root.resolve(bank))) continue;
            Cluster cluster = Cluster.open(root.resolve(bank));
            for (var process : cluster.processes()) new Processes(cluster).kill(process);
        }
    }

    private void found() throws IOException {
        Path accounts = Files.writeString(
                root.resolve("accounts.csv"), "account,balance\nAlder-1,1000.00\nBirch-1,0.00\nElm-1,0.00\n");
        FOUNDERS.forEach(bank -> describe(bank, "core"));
        for (String bank : FOUNDERS) {
            run(bank, "genesis build --currency EUR --accounts-file=" + accounts, published(FOUNDERS, ".bank.json"));
        }
        assertEquals(1, exitCode("Alder", "genesis accept", published(FOUNDERS.subList(0, 3), ".endorsement.json")));
        // A step that fails half way is run again.
        Path inTheWay = Files.createFile(root.resolve("Alder/gateway-Alder"));
        assertEquals(1, exitCode("Alder", "genesis accept", published(FOUNDERS, ".endorsement.json")));
        Files.delete(inTheWay);
        for (String bank : FOUNDERS) {
            run(bank, "genesis accept --gateway-port " + (portOf(bank) + 2), published(FOUNDERS, ".endorsement.json"));
        }
        FOUNDERS.parallelStream().forEach(bank -> run(bank, "start core-" + bank));
        run("Alder", "up");
    }

    private void admitOak() throws IOException, InterruptedException {
        describe("Oak", "standby");
        Path proposal = root.resolve("oak.json");
        run("Alder", "propose admit --out", proposal, root.resolve("Oak/Oak.bank.json"));
        for (String bank : List.of("Alder", "Birch")) run(bank, "approve", proposal);
        Launcher.run("enact", proposal, "--dir", root.resolve("Alder")).failedWith("too few approvals: 2 of the 3");
        run("Cedar", "approve", proposal);
        run("Alder", "enact", proposal);
        Launcher.run("enact", proposal, "--dir", root.resolve("Alder")).failedWith("already taken effect");
        join("Oak");
    }

    private void join(String bank) {
        run("Alder", "roster export", root.resolve("roster.json"));
        run(
                bank,
                "genesis join --gateway-port " + (portOf(bank) + 2),
                "--genesis=" + root.resolve("Alder/genesis.json"),
                "--opening-balances=" + root.resolve("Alder/opening.balances"),
                "--roster=" + root.resolve("roster.json"));
        run(bank, "up");
    }

    /// Cedar's node is down and empty, so Cedar signs on the word of f+1 banks that replayed the plan.
    private void restart(List<String> parties) throws IOException {
        long paid = Json.integer(Json.parse(Files.readAllBytes(root.resolve("before.json"))), "height");
        String report = "restart report --highest-seen " + paid + " --out";
        parties.parallelStream().forEach(bank -> run(bank, report, root.resolve(bank)));
        assertEquals(1, exitCode("Alder", "start gateway-Alder"));
        Path plan = root.resolve("restart.json");
        // Elm is absent, and might hold a certificate that only a liar and the two lost members signed.
        assertEquals(1, exitCode("Alder", "restart plan --out=" + plan, published(parties, ".report.json")));
        run("Alder", "restart plan --void-lost-blocks --out=" + plan, published(parties, ".report.json"));
        assertFalse(Json.parse(Files.readAllBytes(plan)).has("void"));
        assertEquals(1, exitCode("Cedar", "restart sign --void-lost-blocks", plan));
        for (int round = 1; round <= 3; round++) {
            assertEquals(1, exitCode("Alder", "restart finish", plan));
            for (String bank : parties) run(bank, "restart sign --void-lost-blocks", plan);
        }
        parties.forEach(bank -> run(bank, "restart finish", plan));
    }

    private void wipe(String bank) throws IOException, InterruptedException {
        Cluster cluster = Cluster.open(root.resolve(bank));
        var node = cluster.nodes().getFirst();
        new Processes(cluster).kill(node);
        Files.move(cluster.dataOf(node), root.resolve(bank + "-lost"));
    }

    private void describe(String bank, String role) {
        banks.add(bank);
        run(bank, "genesis describe --bank " + bank + " --node " + role + "-" + bank + "=127.0.0.1:" + portOf(bank));
    }

    private int portOf(String bank) {
        return basePort + 3 * banks.indexOf(bank);
    }

    private Object[] published(List<String> authors, String suffix) {
        return authors.stream().map(bank -> root.resolve(bank, bank + suffix)).toArray();
    }

    private void run(String bank, String words, Object... more) {
        assertEquals(0, exitCode(bank, words, more), bank + ": " + words);
    }

    /// Commands run in this JVM, since there are dozens of them. Nodes and gateways are processes.
    private int exitCode(String bank, String words, Object... more) {
        var arguments = Stream.of(
                Stream.of(words.split(" ", -1)),
                Stream.of(more).map(Object::toString),
                Stream.of("--dir=" + root.resolve(bank)));
        return Main.run(arguments.flatMap(part -> part).toArray(String[]::new));
    }
}
