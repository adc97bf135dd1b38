package meridian.testkit.live;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static meridian.testkit.live.CompatibilityTest.PAID;
import static meridian.testkit.live.CompatibilityTest.PORTS_LOCK;
import static meridian.testkit.live.CompatibilityTest.assertNothingWasRepaired;
import static meridian.testkit.live.CompatibilityTest.pay;
import static meridian.testkit.live.CompatibilityTest.unpack;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import meridian.cli.cluster.Cluster;
import meridian.protocol.genesis.NewForms;
import meridian.testkit.formats.FileKinds;
import meridian.testkit.formats.Gated;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What release 3.0.0 wrote must open in every later one, as [CompatibilityTest] shows for the first. Nothing that it
/// paid pays again, before the switch of the rules or after it. Its ledgers use ports from 30800 on.
class ThirdReleaseTest {
    private static final Path ARCHIVE = Path.of("src/test/fixtures/3.0.0.zip");
    private static final Pattern STATUS = Pattern.compile("<(StsId|TxSts|ClrSysRef)>[^<]*");
    private static final String PAYEES_BALANCE = "100018.58";

    @TempDir
    Path dir;

    @Test
    void aClusterGoesOnFromItsDataAndStoresNothingNewUntilTheSwitch() throws Exception {
        Cluster cluster = unpack(ARCHIVE, dir);
        Set<String> released = FileKinds.under(dir);
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock()) {
            try (var live = LiveCluster.reopen(cluster.dir())) {
                assertNothingPaysAgain(live);
                assertEquals("applied", pay(live, PAID).text("status"));
                assertEquals("applied", pay(live, UUID.randomUUID()).text("status"));
                assertEquals("97500.00", live.balance("B01-1"));
                assertEquals("7.00", live.balance("B03-100"));
                writeEveryKindOfFile(live);
                live.run("down").succeeded();
            }
            Set<String> kinds = FileKinds.under(dir);
            assertFalse(kinds.toString().contains(NewForms.FOLDER_MARK), "a folder was marked before the switch");
            kinds.removeAll(released);
            Gated.assertListed(kinds);

            try (var live = LiveCluster.reopen(cluster.dir())) {
                switchRules(live);
                assertNothingPaysAgain(live);
                assertNoAlteredCopyPays(live);
                assertEquals("applied", pay(live, PAID).text("status"));
                assertEquals("97500.00", live.balance("B01-1"));
            }
        }
        assertNothingWasRepaired(cluster);
    }

    /// Each of these takes the place of the recorded one, or rewrites settings.
    private void writeEveryKindOfFile(LiveCluster live) throws Exception {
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

    @Test
    void itsProofsBackupsAndPapersAreRead() throws Exception {
        unpack(ARCHIVE, dir);
        var outcomes = Map.of(
                "verify {}/receipt.json --genesis {}/cluster/genesis.json", "1250.00",
                "verify {}/balance.json --genesis {}/cluster/genesis.json", "98750.00",
                "verify {}/misbehaviour.json --genesis {}/cluster/genesis.json", "core-4",
                "audit --node core-1 --dir {}/cluster", "are sound",
                "node check-backup core-1 {}/node --dir {}/cluster", "the state at height",
                "gateway check-backup B01 {}/gateway --dir {}/cluster", " ids",
                "approve {}/proposal.json --bank B01 --dir {}/cluster", "proposal.json",
                "propose admit {}/Oak/Oak.bank.json --out {}/new.json --dir {}/cluster", "new.json");

        for (var each : outcomes.entrySet()) {
            Object[] words = each.getKey().replace("{}", dir.toString()).split(" ", -1);
            String printed = Launcher.run(words).succeeded();
            assertTrue(printed.contains(each.getValue()), printed);
        }
    }

    private static void switchRules(LiveCluster live) throws Exception {
        live.run("propose rules " + NewForms.RULES + " --in 2s --enact").succeeded();
        assertTrue(Files.exists(live.files().dir().resolve("core-1/data").resolve(NewForms.FOLDER_MARK)));
    }

    /// What was paid is answered as it was, with its id and its place.
    private void assertNothingPaysAgain(LiveCluster live) throws Exception {
        for (RecordedMessage message : RecordedMessage.allIn(dir)) {
            String now = message.answerTo(message.xml(), live, "/v1/pacs.008");
            if (message.report().contains("ACSC"))
                assertEquals(statuses(message.report()), statuses(now), message.name() + ": " + now);
        }
        assertEquals(PAYEES_BALANCE, live.balance(RecordedMessage.PAYEE));
    }

    private void assertNoAlteredCopyPays(LiveCluster live) throws Exception {
        for (RecordedMessage message : RecordedMessage.allIn(dir))
            message.answerTo(message.relayed(), live, "/v1/pacs.008");
        assertEquals(PAYEES_BALANCE, live.balance(RecordedMessage.PAYEE));
    }

    private static List<String> statuses(String report) {
        return STATUS.matcher(report).results().map(MatchResult::group).toList();
    }
}
