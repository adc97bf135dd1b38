package meridian.testkit.live;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static meridian.testkit.live.CompatibilityTest.PORTS_LOCK;
import static meridian.testkit.live.CompatibilityTest.assertNothingWasRepaired;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.cli.cluster.Cluster;
import meridian.protocol.genesis.FourthRules;
import meridian.testkit.formats.FileKinds;
import meridian.testkit.formats.Gated;
import org.junit.jupiter.api.Test;

/// Release 4.0.0 runs beside this one until the switch, so until then nothing is stored that it cannot read.
class FourthReleaseTest extends RecordedRelease {
    private static final String RETURNED = "00000000-0000-4000-8000-0000000000a2";

    FourthReleaseTest() {
        super("4.0.0", "100010.62");
    }

    @Test
    void aClusterGoesOnFromItsDataAndStoresNothingNewUntilTheSwitch() throws Exception {
        Cluster cluster = unpacked();
        Set<String> released = FileKinds.under(dir);
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock()) {
            try (var live = LiveCluster.reopen(cluster.dir())) {
                assertGoesOn(live);
                assertWaitingMessagesArrive(live);
                assertMessagesAreRefused(live);
                writeEveryKindOfFile(live, dir);
                live.run("down").succeeded();
            }
            Set<String> kinds = FileKinds.under(dir);
            assertFalse(kinds.toString().contains(FourthRules.FOLDER_MARK), "a folder was marked before the switch");
            kinds.removeAll(released);
            Gated.assertListed(kinds);

            try (var live = LiveCluster.reopen(cluster.dir())) {
                assertGoesOnAfterTheSwitch(live);
                assertExchangesStand(live, dir);
            }
        }
        assertNothingWasRepaired(cluster);
    }

    @Test
    void itsProofsOfPaymentsPass() throws Exception {
        assertProofsOfPaymentsPass(unpacked().genesisFile(), dir);
    }

    static void assertProofsOfPaymentsPass(Path genesis, Path dir) throws Exception {
        var statuses = new ArrayList<String>();
        try (var proofs = Files.list(dir.resolve("exchanges/proofs"))) {
            for (Path proof : proofs.toList())
                statuses.add(Launcher.run("verify", proof, "--genesis", genesis)
                        .succeeded()
                        .substring(0, 4));
        }
        assertEquals(
                List.of("ACSC", "ACSC", "ACSC", "RJCT", "RJCT"),
                statuses.stream().sorted().toList());
    }

    private void assertMessagesAreRefused(LiveCluster live) throws Exception {
        Path sent = dir.resolve("exchanges");
        live.run("message send B02", sent.resolve("accepted.xml")).failedWith("version 4 of the rules");
        live.run("message return B03 " + RETURNED + " 1.00 --id early").failedWith("version 4 of the rules");
        Launcher.Result submitted = live.run("submit", sent.resolve("accepted.xml"));
        submitted.failedWith("not_sent");
        assertTrue(submitted.err().contains("version 4 of the rules"), submitted::err);
        String refusal = live.postForText("B03", "/v1/messages", Files.readString(sent.resolve("return.xml")));
        assertTrue(refusal.contains("rules_not_switched"), refusal);
        assertEquals("100006.00", live.balance("B03-6"));
    }

    /// Those of `scripts/record-exchanges`, with no resend.
    static void assertWaitingMessagesArrive(LiveCluster live) throws Exception {
        LiveCluster.eventually("the recall arrives", () -> inboxHas(live, "B03", "type", "camt.056"));
        LiveCluster.eventually("the return arrives", () -> inboxHas(live, "B02", "original_id", RETURNED));
    }

    private static boolean inboxHas(LiveCluster live, String bank, String field, String value) throws Exception {
        return live.get(bank, "/v1/inbox")
                .json()
                .path("messages")
                .valueStream()
                .anyMatch(message -> message.path(field).asString("").equals(value));
    }

    /// Each has its answer, and the return still counts against its payment.
    static void assertExchangesStand(LiveCluster live, Path archive) throws Exception {
        Path sent = archive.resolve("exchanges");
        live.run("message send B02", sent.resolve("accepted.xml")).succeeded();
        live.run("message send B02", sent.resolve("rejected.xml")).failedWith("AC04");
        live.run("message send B03", sent.resolve("return.xml")).succeeded();
        live.run("message return B03 " + RETURNED + " 6.01 --id " + System.nanoTime())
                .failedWith("AM09");
        assertEquals("100006.00", live.balance("B03-6"));
    }

    /// Each of these takes the place of the recorded one, or rewrites settings.
    static void writeEveryKindOfFile(LiveCluster live, Path dir) throws Exception {
        Path away = Files.createDirectory(dir.resolve("messages/recorded"));
        for (String name : List.of("node", "gateway", "receipt.json", "balance.json", "proposal.json"))
            Files.move(dir.resolve(name), away.resolve(name));
        for (String command : List.of(
                "gateway add-spare B02 --port 30842",
                "gateway takeover B01 gateway-2",
                "bank rotate-key payment --bank B03",
                "node backup core-1 {}/node",
                "gateway backup B01 {}/gateway",
                "pay B05-1 B06-1 1.00 --receipt {}/receipt.json",
                "balance B05-1 --proof {}/balance.json",
                "propose set silence_millis 7000 --out {}/proposal.json",
                "approve --bank B02 {}/proposal.json"))
            live.run(command.replace("{}", dir.toString())).succeeded();
        try (var files = Files.walk(away)) {
            for (Path file : files.toList().reversed()) Files.delete(file);
        }
    }
}
