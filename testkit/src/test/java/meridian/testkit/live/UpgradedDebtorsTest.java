package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/// What release 2.0.0 paid at one bank, no other pays or rejects, though no directory ever had the agent at the first.
class UpgradedDebtorsTest extends LiveMessages {
    @Override
    LiveCluster open() throws Exception {
        return LiveCluster.reopen(unpack(Path.of("src/test/fixtures/2.0.0.zip")));
    }

    @Test
    void theBankThatTheRegisterNamesHoldsOlderMessagesAndPaysNewOnes() throws Exception {
        list("account,payer,B04-1\nbic,GGGGDEFF,B04");
        String before = cluster.balance("B04-1");
        String paidByB01 = message(CompatibilityTest.PAID);
        cluster.run("submit", Files.writeString(dir.resolve("early.xml"), paidByB01))
                .failedWith("version 4 of the rules");
        // That release went by DbtrAgt alone, so only that bank can have paid it.
        String instructed = pacs008("instructed", transaction(CompatibilityTest.PAID, "B01-1", "B02-2", "1250"))
                .replace("<Dbtr/>", "<InstgAgt><FinInstnId>" + member("B03") + "</FinInstnId></InstgAgt><Dbtr/>");

        cluster.run("propose rules 4 --enact").succeeded();
        LiveCluster.eventually(
                "the cut-over",
                () -> cluster.get("B04", "/v1/agents").json().path("cut_over").isObject());
        cluster.run("propose agents --enact").succeeded();
        assertEquals(List.of("PDNG before_cut_over"), statusesWithReasons(reportOn(paidByB01)));
        cluster.run("cancel B04", CompatibilityTest.PAID).succeeded();
        assertEquals(List.of("PDNG before_cut_over"), statusesWithReasons(reportOn(paidByB01)));
        assertTrue(reportOn(instructed).contains("has already applied at"));
        assertEquals(before, cluster.balance("B04-1"));

        String fresh = message(randomUUID())
                .replace("2027-01-05T09:00:00Z", Instant.now().toString())
                .replace("<ChrgBr>", "<IntrBkSttlmDt>" + LocalDate.now(ZoneOffset.UTC) + "</IntrBkSttlmDt><ChrgBr>");
        assertEquals(List.of("ACSC"), statusesWithReasons(reportOn(fresh)));
    }

    private static String message(UUID id) {
        return pacs008("upgraded", transaction(id, "B01-1", "B02-2", "1250"))
                .replace(member("B01"), "<BICFI>GGGGDEFF</BICFI>")
                .replace(account("B01-1"), account("payer"));
    }
}
