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
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/// Marks that are false, and marks that cannot be made. The numbers are those of `docs/formats/gateway.md`.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AgentMarksTest extends LiveMessages {
    /// The id by which a bank disregards the marks of B04 for the member id 021000021.
    private static final String WAIVER = "6d61726b-7321-f90f-8311-bff5b0f4d2d5";

    @Test
    void aFalseMarkIsPassedByNamingTheBankOrOnceItsBankIsSuspendedAndDisregarded() throws Exception {
        UUID id = randomUUID();
        String paid = payment(id, member("MOVED"));
        assertEquals("ACSC", submit("MOVED", "B04", paid));
        cluster.run("account open B04-234450231810466").succeeded();
        String held = payment(member("021000021"));
        assertEquals("PDNG ask_former_bank", submit("021000021", "B01", held));
        assertEquals(
                "ACSC", submit("021000021", "B01", payment(member("021000021") + "<Othr><Id>bank:B01</Id></Othr>")));

        enact("suspend B04");
        long before = timesLogged(WAIVER);
        assertEquals("PDNG ask_former_bank", submit("021000021", "B01", held));
        LiveCluster.eventually("a resend logs the waiver too", () -> timesLogged(WAIVER) > before);
        cluster.run("gateway waive B01", WAIVER).succeeded();
        enact("reinstate B04");
        assertEquals("PDNG ask_former_bank", submit("021000021", "B01", held));
        enact("suspend B04");
        assertEquals("ACSC", submit("021000021", "B01", held));
        submit("MOVED", "B01", paid);
        assertEquals(404, cluster.get("B01", "/v1/transfers/" + id).code(), "its true marks still count");
        enact("reinstate B04");
    }

    @Test
    @KnownBug("held back by a false mark")
    void noBankHoldsBackAnothersPayment() throws Exception {
        cluster.run("account open B04-151325292875040").succeeded();
        assertEquals("ACSC", submit("MARKED", "B01", payment(member("MARKED"))), "held back by a false mark");
    }

    @Test
    void noPaymentTakesAnIdOfTheRegister() throws Exception {
        String id = WAIVER;
        String message = pacs008("taken", transaction(UUID.fromString(id), "B02-1", "B03-1", "1"));

        cluster.run("submit", Files.writeString(dir.resolve("taken.xml"), message))
                .failedWith("are reserved");
        cluster.run("pay B02-1 B03-1 1.00 --id", id).failedWith("invalid_id");
        cluster.run("account open B02-777 --id", id).failedWith("invalid_id");
        assertEquals(404, cluster.get("B02", "/v1/transfers/" + id).code());
    }

    @Test
    void noOtherBankPaysWhatNamesOneThatHasYetToJoin() throws Exception {
        assertEquals(
                "PDNG unknown_payer_bank",
                submit("EARLY", "B01", payment(member("EARLY") + "<Othr><Id>bank:Oak</Id></Othr>")));
    }

    @Test
    void whatCanNeverNameABankIsAnIdentifierLikeAnyOther() throws Exception {
        String payment = payment(member("bank:12345"));
        assertEquals("ACSC", submit("bank:12345", "B01", payment));
        assertEquals("ACSC", submit("bank:12345", "B03", payment));
        assertEquals("100000.00", cluster.balance("B03-1"));
    }

    @Test
    void aBankThatHadNoRoomAtItsUpgradeMarksItsAgentsOnceItHas() throws Exception {
        enact("set accounts_per_bank 100");
        upgrade("member,OLD,B02\nmember,NEW,B02", "B02");
        String waiting = payment(member("NEW"));
        assertEquals("PDNG agent_not_registered", submit("NEW", "B02", waiting));

        enact("set accounts_per_bank 20000000");
        Callable<String> call = () -> send("B02", randomUUID(), "B01-2", memberId("NEW"));
        try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            callers.invokeAll(Collections.nCopies(16, call));
        }
        assertEquals("ACSC", submit("NEW", "B02", waiting));
        assertEquals(1, timesLogged("B02 has marked the agents"), "calls share one marking");
        assertEquals("PDNG debtor_moved", submit("OLD", "B03", payment(member("OLD"))));
    }

    @Test
    void aClaimThatHadNoRoomIsNotTakenUpByAQuestion() throws Exception {
        assertEquals("ACSC", submit("FIRST", "B01", payment(member("FIRST"))));
        enact("set accounts_per_bank 100");
        String payment = payment(member("MISLISTED"));
        assertEquals("PDNG agent_not_registered", submit("MISLISTED", "B01", payment));
        enact("set accounts_per_bank 20000000");

        String question = """
                [{"id":"%s","content":"%s","obstacle":"foreign_account"%s}]
                """.formatted(randomUUID(), "ab".repeat(32), memberId("MISLISTED"));
        assertSays(
                "foreign_account",
                cluster.post("B01", "/v1/pacs.008/transactions?timeout_ms=50000", question)
                        .json()
                        .toString());
        assertEquals("ACSC", submit("MISLISTED", "B04", payment));
    }

    /// It comes last, since five banks need a fourth approval.
    @Test
    @Order(Integer.MAX_VALUE)
    void aBankThatJoinsClaimsItsNameUnaskedAndIsARivalLikeAnyOther() throws Exception {
        Path oak = dir.resolve("Oak");
        try (var joined = join("Oak", admit("Oak"))) {
            LiveCluster.eventually(
                    "Oak has its mark",
                    () -> joined.run("balance Oak-165712533384875").exitCode() == 0);
            cluster.run("account open B04-165712533384875").succeeded();
            String early = payment(member("TAKEN"));
            list("member,TAKEN,Oak");
            Files.copy(cluster.files().dir().resolve("directory.csv"), oak.resolve("directory.csv"));
            String atOak = pacs008("taken", early.replace(account("payer"), account("Oak-1")));
            assertEquals(List.of("RJCT AC02"), statusesWithReasons(reportOn(joined, atOak)));
            assertEquals("PDNG ask_former_bank", submit("TAKEN", "B01", early));

            String message = pacs008("joined", transaction(randomUUID(), "Oak-1", "B02-1", "1"));
            assertEquals(List.of("RJCT AC02"), statusesWithReasons(reportOn(joined, message)));
        }
    }

    private static String payment(String agent) {
        return payment(randomUUID(), agent);
    }

    private static String payment(UUID id, String agent) {
        return transaction(id, "B01-1", "B02-2", "1")
                .replace(member("B01"), agent)
                .replace(account("B01-1"), account("payer"));
    }

    private String submit(String agent, String bank, String payment) throws Exception {
        list("member," + agent + "," + bank + "\naccount,payer," + bank + "-1");
        return statusesWithReasons(reportOn(pacs008("marks", payment))).getFirst();
    }
}
