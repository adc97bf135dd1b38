package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.testkit.KnownBug;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// What release 2.0.0 may have paid at one bank, no other pays or rejects. B03's gateway comes through the upgrade with
/// an empty folder, so it marks nothing and remembers nothing.
class UpgradedDebtorsTest extends LiveMessages {
    private static final String ACCOUNTS = """
            account,payer,B01-1
            account,payer,B02-1
            account,payer,B03-2
            account,payer,B04-1
            """;

    @Override
    LiveCluster open() throws Exception {
        Path old = unpack(Path.of("src/test/fixtures/2.0.0.zip"));
        DurableFiles.deleteTree(old.resolve("gateway-1/data/B03"));
        Files.writeString(old.resolve("directory.csv"), "type,identifier,target\n" + ACCOUNTS + """
                bic,AAAADEFF,B01
                bic,BBBBDEFF,B03
                bic,CCCCDEFF,B01
                bic,EEEEDEFF,B01
                bic,FFFFDEFF,B01
                bic,FFFFDEFF123,B04
                bic,GGGGDEFF,B04
                bic,HHHHDEFF,B01
                bic,IIIIDEFF,B01
                """);
        Files.writeString(old.resolve("directory-changes.csv"), """
                type,identifier,target
                bic,CCCCDEFF,B04
                bic,DDDDDEFF,B01
                bic,DDDDDEFF,B04
                bic,EEEEDEFF123,B04
                """);
        return LiveCluster.reopen(old);
    }

    @BeforeAll
    void awaitMarks() throws Exception {
        Files.delete(cluster.files().dir().resolve("directory-changes.csv"));
        // B01's first claim waits for its marks.
        assertEquals(List.of("ACSC"), submit("B01", bic("FFFFDEFF"), randomUUID()));
    }

    @ParameterizedTest
    @CsvSource({
        "AAAADEFF, B03, debtor_moved",
        "AAAADEFF123, B03, debtor_moved",
        "BBBBDEFF, B04, ask_former_bank",
        "CCCCDEFF, B04, ask_former_bank",
        "CCCCDEFF, B01, ask_former_bank",
        "DDDDDEFF, B04, ask_former_bank",
        "EEEEDEFF123, B04, ask_former_bank",
        "FFFFDEFF123, B04, ask_former_bank"
    })
    void aBankNeitherPaysNorRejectsForAnAgentThatAnotherHadBeforeTheUpgrade(String agent, String bank, String reason)
            throws Exception {
        UUID id = randomUUID();
        assertEquals(List.of("PDNG " + reason), submit(bank, bic(agent), id));
        cluster.run("cancel", bank, id).succeeded();
        assertEquals(List.of("PDNG " + reason), submit(bank, bic(agent), id));

        assertEquals(List.of("ACSC"), submit(bank, bic(agent) + member(bank), randomUUID()));
    }

    @Test
    void aMessageUnderAMistakenRowAtAnotherBankDoesNotStopTheAgentAtItsOwn() throws Exception {
        UUID id = randomUUID();
        assertEquals(List.of("PDNG debtor_moved"), submit("B03", bic("HHHHDEFF"), id));
        assertEquals(List.of("ACSC"), submit("B01", bic("HHHHDEFF"), id));
    }

    @Test
    void theFormerBankAnswersForAnAgentThatMovesBeforeItsFirstPaymentSinceTheUpgrade() throws Exception {
        UUID id = randomUUID();
        assertEquals(List.of("PDNG debtor_moved"), submit("B04", bic("IIIIDEFF"), id));
        cluster.run("cancel B01", id).succeeded();
        assertEquals(List.of("RJCT DS02"), submit("B04", bic("IIIIDEFF"), id));
    }

    /// B01 paid this id under 2.0.0.
    @Test
    @KnownBug("paid again")
    void norDoesItPayIfNoDirectoryHadTheFormerBankAtTheUpgrade() throws Exception {
        String before = cluster.balance("B04-1");
        submit("B04", bic("GGGGDEFF"), CompatibilityTest.PAID);
        assertEquals(before, cluster.balance("B04-1"), "paid again");
    }

    private static String bic(String bic) {
        return "<BICFI>" + bic + "</BICFI>";
    }

    private List<String> submit(String bank, String agent, UUID id) throws Exception {
        String bic = agent.substring("<BICFI>".length(), agent.indexOf("</"));
        list(ACCOUNTS + "bic," + bic + "," + bank);
        String payment = transaction(id, "B01-1", "B02-2", "1250")
                .replace(member("B01"), agent)
                .replace(account("B01-1"), account("payer"));
        return statusesWithReasons(reportOn(pacs008("upgraded", payment)));
    }
}
