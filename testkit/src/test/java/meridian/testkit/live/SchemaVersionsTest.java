package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.testkit.live.Launcher.Result;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What was paid is never rejected, in whichever version of the schema it comes again, and its payee can verify it.
class SchemaVersionsTest {
    private static final String PARTY = "<Dbtr><Id><OrgId><AnyBIC>TESTDEFF</AnyBIC></OrgId></Id></Dbtr>";

    private static LiveCluster cluster;
    private static Path dir;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        dir = folder;
        cluster = LiveCluster.ofFour(dir.resolve("cluster"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void renamedElementsAreTheSameContentInTwinsAndCopiesToo() throws Exception {
        String twin = transaction(randomUUID(), "B01-1", "B02-1", "1").replaceAll("<UETR>.*</UETR>", "");
        String named = twin.replace("<Dbtr/>", "<ChrgsInf><Agt/></ChrgsInf><PrvsInstgAgt1/>" + PARTY);
        String eighth = pacs008("renamed", twin, named, named);
        String sixth = in("06", eighth).replace("PrvsInstgAgt1", "PrvsInstgAgt");
        String second =
                sixth.replace("001.06", "001.02").replace("AnyBIC", "BICOrBEI").replace("<Agt/>", "<Pty/>");

        for (String message : List.of(sixth, second, eighth)) {
            assertEquals(List.of("ACSC", "ACSC", "ACSC"), statuses(reportOn(message)));
        }
        assertEquals(
                List.of("RJCT AM05", "RJCT AM05", "RJCT AM05"),
                statuses(reportOn(second.replace("TESTDEFF", "ELSEDEFF"))));
        assertEquals("99997.00", cluster.balance("B01-1"));
    }

    @Test
    void whatAnotherVersionHasReshapedIsNeitherSettledNorRejected() throws Exception {
        String seventh = in("07", pacs008("reshaped", transaction(randomUUID(), "B01-2", "B02-2", "1")))
                .replace("<Dbtr/>", "<Dbtr><PstlAdr><AdrTp>HOME</AdrTp></PstlAdr></Dbtr>");
        String eighth = seventh.replace("001.07", "001.08").replace("HOME", "<Cd>HOME</Cd>");
        assertEquals(List.of("ACSC"), statuses(reportOn(seventh)));

        assertEquals(List.of("PDNG"), statuses(reportOn(eighth)));
        assertEquals(List.of("ACSC"), statuses(reportOn(seventh)));
        assertEquals(List.of("RJCT AM05"), statuses(reportOn(seventh.replace("HOME", "BIZZ"))));
        assertEquals(List.of("RJCT AM05"), statuses(reportOn(eighth.replace("B02-2", "B02-3"))));
        assertEquals("99999.00", cluster.balance("B01-2"));
    }

    @Test
    void aPayeeVerifiesAnotherVersionAndNeedsNoRowsOfTheDebtor() throws Exception {
        UUID id = randomUUID();
        String message = pacs008("verified", transaction(id, "B01-4", "B02-4", "1"))
                .replace("<Dbtr/>", "<AccptncDtTm>2027-01-05T09:00:00Z</AccptncDtTm>" + PARTY)
                .replace(member("B01"), "<BICFI>AAAADEFF</BICFI>")
                .replace(account("B01-4"), account("CHK-7777"));
        Files.writeString(
                cluster.files().dir().resolve("directory.csv"),
                "type,identifier,target\nbic,AAAADEFF,B01\naccount,CHK-7777,B01-4\n");
        String salt = reportOn(message).replaceAll("(?s).*<AcctSvcrRef>(.*)</AcctSvcrRef>.*", "$1");
        Path receipt = Files.writeString(
                dir.resolve("receipt.json"),
                cluster.get("B01", "/v1/transfers/" + id + "/receipt").json().toString());

        Result verified = Launcher.run(
                "verify-message",
                Files.writeString(dir.resolve("received.xml"), in("02", message).replace("AnyBIC", "BICOrBEI")),
                "--receipt",
                receipt,
                "--salt",
                salt,
                "--genesis",
                Files.copy(cluster.files().genesisFile(), dir.resolve("genesis.json")));

        verified.succeeded();
        assertTrue(verified.err().contains("AAAADEFF/CHK-7777 is not in the directory"), verified.err());
    }

    private static String in(String version, String message) {
        return message.replace("pacs.008.001.08", "pacs.008.001." + version);
    }

    private static String reportOn(String message) throws Exception {
        return Messages.reportOn(cluster, dir, message);
    }
}
