package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/// The register says which bank pays for an agent, whatever the directory says later.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MovedDebtorsTest extends LiveMessages {
    private static final String AGENT = "<BICFI>AAAADEFF</BICFI>";
    private static final String IBAN = "DE89370400440532013000";

    @Test
    void anAgentPaysOnceItIsRegisteredAndItsMessagesStayWithThatBank() throws Exception {
        String message = pacs008("moved", transaction(randomUUID(), "B03-1", "B02-1", "10"))
                .replace(member("B03"), AGENT)
                .replace(account("B03-1"), "<IBAN>" + IBAN + "</IBAN>");
        Path file = Files.writeString(dir.resolve("moved.xml"), message);
        place("B03");
        assertTrue(cluster.run("submit --dry-run", file).succeeded().contains("agent_not_registered"));
        assertTrue(cluster.run("submit", file).err().contains("meridian propose agents"));

        cluster.run("propose agents --enact").succeeded();
        assertEquals(List.of("ACSC"), statusesWithReasons(reportOn(message)));

        place("B04");
        cluster.run("propose agents --enact").succeeded();
        assertTrue(cluster.run("submit", file).succeeded().contains("B03-1,B02-1,10.00,applied"));
        assertEquals(List.of("PDNG other_payer"), statusesAt("B04", message));
        for (String added : List.of("37040044", "bank:B04"))
            assertFalse(statusesAt("B04", message.replace(AGENT, AGENT + member(added)))
                    .contains("ACSC"));
        assertEquals("100010.00", cluster.balance("B02-1"));
    }

    /// The rows may be days ahead of the register, or behind it.
    @Test
    void submitPicksNoPayeeByRowsAloneWhileItCannotReadTheRegister() throws Exception {
        list("bic,AAAADEFF,B04");
        Path file = Files.writeString(
                dir.resolve("blind.xml"),
                pacs008("blind", transaction(randomUUID(), "B01-4", "B04-4", "10"))
                        .replace(member("B04"), AGENT));
        cluster.kill("gateway-1");
        try {
            cluster.run("submit --timeout 1", file).failedWith("register of agents, so nothing was sent");
        } finally {
            cluster.run("start gateway-1").succeeded();
        }
    }

    @Test
    void submitSaysWhereARejectedIdHasPaid() throws Exception {
        String sent = pacs008("redated", transaction(randomUUID(), "B01-2", "B02-2", "10"));
        String place = reportOn(sent).replaceAll("(?s).*<ClrSysRef>(.*)</ClrSysRef>.*", "$1");
        String redated = sent.replace("<ChrgBr>", "<IntrBkSttlmDt>2026-01-06</IntrBkSttlmDt><ChrgBr>");

        assertTrue(reportOn(redated).contains("already applied at " + place));
        assertTrue(cluster.run("submit", dir.resolve("message.xml")).err().contains("already applied at " + place));
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aSuspendedBankAnswersForWhatItPaid() throws Exception {
        String message = pacs008("suspended", transaction(randomUUID(), "B04-3", "B02-3", "10"))
                .replaceFirst("<UETR>.*</UETR>", "<TxId>T</TxId>");
        assertEquals(List.of("ACSC"), statusesAt("B04", message));
        enact("suspend B04");

        assertEquals(List.of("ACSC"), statusesAt("B04", message.replace(">suspended<", ">again<")));
        assertEquals("100010.00", cluster.balance("B02-3"));
    }

    private void place(String bank) throws Exception {
        list("bic,AAAADEFF," + bank + "\niban," + IBAN + "," + bank + "-1");
        cluster.kill("gateway-1");
        cluster.run("start gateway-1").succeeded();
    }

    private List<String> statusesAt(String bank, String message) throws Exception {
        return statusesWithReasons(cluster.postForText(bank, "/v1/pacs.008?timeout_ms=50000", message));
    }
}
