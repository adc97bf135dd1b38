package meridian.testkit.live;

import static meridian.testkit.live.CompatibilityTest.PAID;
import static meridian.testkit.live.CompatibilityTest.pay;
import static meridian.testkit.live.CompatibilityTest.unpack;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import meridian.cli.cluster.Cluster;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What a release wrote must open in every later one, as [CompatibilityTest] shows for the first. Nothing that it paid
/// pays again, before the switch of the rules or after it. Its ledgers use ports from 30800 on.
abstract class RecordedRelease {
    private static final Pattern STATUS = Pattern.compile("<(StsId|TxSts|ClrSysRef)>[^<]*");

    @TempDir
    Path dir;

    private final Path archive;
    private final String payeesBalance;

    RecordedRelease(String version, String payeesBalance) {
        archive = Path.of("src/test/fixtures", version + ".zip");
        this.payeesBalance = payeesBalance;
    }

    Cluster unpacked() throws IOException {
        return unpack(archive, dir);
    }

    /// It makes one more payment.
    void assertGoesOn(LiveCluster live) throws Exception {
        if (FourthRules.holdUnder(live.files().genesis().rulesVersion())) assertNothingPaysAgain(live);
        else RecordedMessage.assertAllAreRefused(dir, live);
        assertEquals(payeesBalance, live.balance(RecordedMessage.PAYEE));
        assertEquals("applied", pay(live, PAID).text("status"));
        assertEquals("applied", pay(live, UUID.randomUUID()).text("status"));
        assertEquals("97500.00", live.balance("B01-1"));
        assertEquals("7.00", live.balance("B03-100"));
    }

    void assertGoesOnAfterTheSwitch(LiveCluster live) throws Exception {
        live.run("propose rules " + Genesis.LATEST_RULES + " --in 2s --enact").succeeded();
        for (String mark : List.of(FourthRules.FOLDER_MARK, FifthRules.FOLDER_MARK))
            assertTrue(Files.exists(live.files().dir().resolve("core-1/data").resolve(mark)), mark);
        assertNothingPaysAgain(live);
        assertNoAlteredCopyPays(live);
        assertEquals("applied", pay(live, PAID).text("status"));
        assertEquals("97500.00", live.balance("B01-1"));
    }

    @Test
    void itsProofsBackupsAndPapersAreRead() throws Exception {
        unpacked();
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

    /// What was paid is answered as it was, with its id and its place.
    private void assertNothingPaysAgain(LiveCluster live) throws Exception {
        for (RecordedMessage message : RecordedMessage.allIn(dir)) {
            String now = message.answerTo(message.xml(), live, "/v1/pacs.008");
            if (message.report().contains("ACSC"))
                assertEquals(statuses(message.report()), statuses(now), message.name() + ": " + now);
        }
        assertEquals(payeesBalance, live.balance(RecordedMessage.PAYEE));
    }

    void assertNoAlteredCopyPays(LiveCluster live) throws Exception {
        for (RecordedMessage message : RecordedMessage.allIn(dir))
            message.answerTo(message.relayed(), live, "/v1/pacs.008");
        assertEquals(payeesBalance, live.balance(RecordedMessage.PAYEE));
    }

    private static List<String> statuses(String report) {
        return STATUS.matcher(report).results().map(MatchResult::group).toList();
    }
}
