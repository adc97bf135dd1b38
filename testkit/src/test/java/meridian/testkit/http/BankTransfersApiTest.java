package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.protocol.json.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/// A pacs.009 is paid with no verdict of the other bank's system.
class BankTransfersApiTest extends FollowUpsOverHttp {
    @Test
    void aBankThatHasNeverUsedMessagesGetsWhatNeedsNoVerdict() throws Exception {
        UUID paid = pay(randomUUID(), "B02-12", "B03-12", "3");
        wipeTheGateway();
        assertEquals("ACSC", send("B03", pacs004("M", part("R", paid, "3"))));
        String recall = post("B03", "/v1/messages", camt056("B03", "B02")).field("ref");
        UUID id = randomUUID();
        assertEquals("ACSC", send("B03", pacs009(id, "B03-12")));

        assertEquals(List.of("8.00", "B02-99"), fields(next("B02", "pacs.009", id), "amount", "account"));
        assertEquals(List.of("3.00"), fields(next("B02", "pacs.004", paid), "amount"));
        assertEquals(List.of("B03"), fields(next("B02", "camt.056", recall), "from"));
        try (Stream<Path> files = Files.walk(directory.resolveSibling(GATEWAY), 2)) {
            assertEquals(
                    2,
                    files.filter(file -> file.toString().matches(".*/store\\.[^/]*"))
                            .count(),
                    "B01 has no store");
        }
    }

    @Test
    void aTransferBetweenBanksNeedsNoVerdictAndPaysOnce() throws Exception {
        UUID id = randomUUID();
        String sent = pacs009(id, "B03-8");
        assertEquals("PDNG not_settled", send("B02", pacs028(id)));

        assertEquals("ACSC", send("B03", sent));
        assertEquals("ACSC", send("B03", sent.replace(">M<", ">N<")));
        assertEquals("PDNG possible_duplicate", send("B03", pacs008("M", transaction(id, "B03-8", "B02-99", "8"))));
        JsonNode told = next("B02", "pacs.009", id);
        assertEquals(List.of("B03", "8.00", "B02-99", "ACSC"), fields(told, "from", "amount", "account", "status"));
        assertEquals(List.of("B03"), select(Json.text(told, "xml"), FLOWS + "pacs.009.001.08", "//Dbtr", "."));
        assertEquals(403, post("B01", "/v1/messages", sent).status());
        for (String foreign : List.of(
                sent.replace("B03-8", "B02-8").replace("B03", "B01"),
                sent.replace("</Cdtr>", "</Cdtr>" + tag("CdtrAcct", tag("Id", account("B01-8")))))) {
            String from = foreign.contains("B03") ? "B03" : "B01";
            assertEquals(
                    from.equals("B01") ? "RJCT AC02" : "RJCT AC03",
                    send(from, foreign.replace(id.toString(), randomUUID().toString())));
        }
        assertEquals("992.00", balance("B03-8"));
    }

    @Test
    void aRejectedAnnouncementLeavesItsUetrToItsCover() throws Exception {
        for (String route : List.of("/v1/messages", "/v1/pacs.008")) {
            UUID id = randomUUID();
            String direct = pacs008("M", transaction(id, "B03-13", "B02-13", "8"));
            String announcement = direct.replace("CLRG", "COVE");
            assertEquals(
                    List.of("RJCT AG03"),
                    statusesWithReasons(post("B03", route, announcement).text()));

            assertEquals("ACSC", send("B03", pacs009(id, "B03-13")));
            assertEquals("ACSC", send("B03", pacs009(id, "B03-13")));
            assertEquals("RJCT AG03", send("B03", announcement));
            assertTrue(report("B03", announcement).contains("this id has already applied"));
            assertEquals("PDNG possible_duplicate", send("B03", direct));
            assertEquals("ACSC", send("B03", pacs028(id)));
        }
        assertEquals("984.00", balance("B03-13"));
    }

    @Test
    void anAnnouncementThatFollowsItsCoverIsRejectedAsAnyOther() throws Exception {
        UUID id = randomUUID();
        String announcement =
                pacs008("M", transaction(id, "B03-14", "B02-14", "8")).replace("CLRG", "COVE");
        assertEquals("ACSC", send("B03", pacs009(id, "B03-14")));

        String status = send("B03", announcement);

        assertEquals("992.00", balance("B03-14"));
        assertEquals("RJCT AG03", status);
        assertEquals("RJCT AG03", send("B03", announcement));
    }

    @Test
    void aPaymentThatComesAgainAsAnAnnouncementIsSaidToHaveApplied() throws Exception {
        for (String route : List.of("/v1/messages", "/v1/pacs.008")) {
            String direct = pacs008("M", transaction(randomUUID(), "B03-15", "B02-15", "8"));
            assertEquals("ACSC", sendUnasked("B03", direct));

            String report = post("B03", route, direct.replace("CLRG", "COVE")).text();

            assertEquals(List.of("RJCT AG03"), statusesWithReasons(report));
            assertTrue(report.contains("this id has already applied"), report);
        }
    }
}
