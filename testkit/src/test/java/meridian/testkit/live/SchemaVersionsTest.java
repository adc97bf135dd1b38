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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What was paid is never rejected, in whichever version of the schema it comes again, and its payee can verify it.
class SchemaVersionsTest extends LiveMessages {
    private static final String PARTY = "<Dbtr><Id><OrgId><AnyBIC>TESTDEFF</AnyBIC></OrgId></Id></Dbtr>";

    @Test
    void renamedElementsAreTheSameContentWithNoUetrToo() throws Exception {
        String plain = transaction(randomUUID(), "B01-1", "B02-1", "1").replaceAll("<UETR>.*</UETR>", "");
        String named = plain.replace("<Dbtr/>", "<ChrgsInf><Agt/></ChrgsInf><PrvsInstgAgt1/>" + PARTY);
        String eighth = pacs008("renamed", named, named.replace("</PmtId>", "<TxId>T</TxId></PmtId>"));
        String sixth = in("06", eighth).replace("PrvsInstgAgt1", "PrvsInstgAgt");
        String second =
                sixth.replace("001.06", "001.02").replace("AnyBIC", "BICOrBEI").replace("<Agt/>", "<Pty/>");

        for (String message : List.of(sixth, second, eighth)) {
            assertEquals(List.of("ACSC", "ACSC"), statuses(reportOn(message)));
        }
        assertEquals(List.of("PDNG", "PDNG"), statuses(reportOn(second.replace("TESTDEFF", "ELSEDEFF"))));
        assertEquals("99998.00", cluster.balance("B01-1"));
    }

    @Test
    void whatAnotherVersionHasReshapedIsNeitherSettledNorRejected() throws Exception {
        String seventh = in("07", pacs008("reshaped", transaction(randomUUID(), "B01-2", "B02-2", "1")))
                .replace("<Dbtr/>", "<Dbtr><PstlAdr><AdrTp>HOME</AdrTp></PstlAdr></Dbtr>");
        String eighth = seventh.replace("001.07", "001.08").replace("HOME", "<Cd>HOME</Cd>");
        assertEquals(List.of("ACSC"), statuses(reportOn(seventh)));

        assertEquals(List.of("PDNG"), statuses(reportOn(eighth)));
        assertEquals(List.of("ACSC"), statuses(reportOn(seventh)));
        assertEquals(List.of("PDNG"), statuses(reportOn(seventh.replace("HOME", "BIZZ"))));
        assertEquals(List.of("PDNG"), statuses(reportOn(eighth.replace("B02-2", "B02-3"))));
        assertEquals("99999.00", cluster.balance("B01-2"));
    }

    @Test
    void withNoNamespaceItMayBeOfAnyVersion() throws Exception {
        String older = pacs008("unstated", transaction(randomUUID(), "B01-3", "B02-3", "1"))
                .replaceAll(" xmlns=.urn:iso[^'\"]*.", "")
                .replace("<Dbtr/>", "<Dbtr><PstlAdr><AdrTp>HOME</AdrTp></PstlAdr></Dbtr>");
        assertEquals(List.of("ACSC"), statuses(reportOn(older)));
        assertEquals(List.of("PDNG"), statuses(reportOn(older.replace("HOME", "<Cd>HOME</Cd>"))));
    }

    /// The payee's directory lists the number 2002 at its own bank.
    @ParameterizedTest
    @ValueSource(strings = {"CHK-7777", "2002"})
    void aPayeeVerifiesAnotherVersionAndNeedsNoRowsOfTheDebtor(String debtor) throws Exception {
        UUID id = randomUUID();
        String message = pacs008("verified", transaction(id, "B01-4", "B02-4", "1"))
                .replace("<Dbtr/>", "<AccptncDtTm>2027-01-05T09:00:00Z</AccptncDtTm>" + PARTY)
                .replace(member("B01"), "<BICFI>AAAADEFF</BICFI>")
                .replace(account("B01-4"), account(debtor));
        String received = in("02", message).replace("AnyBIC", "BICOrBEI");

        Result verified = payAndVerify(id, message, "bic,AAAADEFF,B01\naccount," + debtor + ",B01-4", received);

        verified.succeeded();
        assertTrue(verified.err().contains("AAAADEFF/" + debtor + " is not in the directory"), verified.err());
    }

    @ParameterizedTest
    @ValueSource(strings = {"Elm-1", "2002"})
    void aCreditorThatReadsAsAnotherBanksIsRefused(String creditor) throws Exception {
        UUID id = randomUUID();
        String message = pacs008("diverted", transaction(id, "B01-5", "B03-5", "1"))
                .replace(member("B03"), "<BICFI>CCCCDEFF</BICFI>")
                .replace(account("B03-5"), account(creditor));

        Result verified = payAndVerify(id, message, "bic,CCCCDEFF,B03\naccount," + creditor + ",B03-5", message);

        assertEquals(1, verified.exitCode());
        assertTrue(verified.err().contains("cannot tell whether the creditor"), verified.err());
    }

    @Test
    void aPayeeIsNotToldThatAReshapedTransactionIsAnother() throws Exception {
        UUID id = randomUUID();
        String eighth = pacs008("unsure", transaction(id, "B01-6", "B02-6", "1"))
                .replace("<Dbtr/>", "<Dbtr><PstlAdr><AdrTp><Cd>HOME</Cd></AdrTp></PstlAdr></Dbtr>");

        Result verified = payAndVerify(id, eighth, "", in("07", eighth).replace("<Cd>HOME</Cd>", "HOME"));

        assertEquals(1, verified.exitCode());
        assertTrue(verified.err().contains("cannot tell"), verified.err());
    }

    private Result payAndVerify(UUID id, String sent, String payersRows, String received) throws Exception {
        list(payersRows);
        var _ = cluster.run("propose agents --enact");
        String salt = reportOn(sent).replaceAll("(?s).*<AcctSvcrRef>(.*)</AcctSvcrRef>.*", "$1");
        Path payee = Files.createDirectory(dir.resolve("" + id));
        Files.writeString(
                payee.resolve("directory.csv"), "type,identifier,target\nbic,BBBBDEFF,B02\naccount,2002,B02-13\n");
        return Launcher.run(
                "verify-message",
                Files.writeString(payee.resolve("received.xml"), received),
                "--receipt",
                Files.writeString(
                        payee.resolve("receipt.json"),
                        cluster.get("B01", "/v1/transfers/" + id + "/receipt")
                                .json()
                                .toString()),
                "--salt",
                salt,
                "--genesis",
                Files.copy(cluster.files().genesisFile(), payee.resolve("genesis.json")));
    }

    private static String in(String version, String message) {
        return message.replace("pacs.008.001.08", "pacs.008.001." + version);
    }
}
