package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static java.util.stream.Collectors.joining;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Whatever the directories say, one bank alone pays or rejects a pacs.008. Each test has an agent and a payee of its
/// own.
class OneBankPerMessageTest extends MessagesOverHttp {
    private static final String HELD = "PDNG ask_former_bank";
    private static final String UNKNOWN = "PDNG unknown_payer_bank";

    @Test
    void aBankThatNeverKnewTheFormerOneDoesNotPayAgain() throws Exception {
        String message = message(member("SAVINGS"), 1);
        load("member,SAVINGS,B01");
        assertEquals(List.of("ACSC"), send("B01", message));

        ledger.stop(GATEWAY);
        try (var files = Files.newDirectoryStream(directory.getParent(), "directory*")) {
            for (Path file : files) Files.delete(file);
        }
        ledger.start(GATEWAY);
        load("member,SAVINGS,B03");
        assertEquals(List.of(HELD), send("B03", message));
        assertEquals(List.of("ACSC"), send("B01", message));
        assertEquals("1001.00", balance("B02-1"));
    }

    /// `;` stands for a line end.
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        2 | AAAADEFF    | ''  | bic,AAAADEFF,B01                     | bic,AAAADEFF,B03
        3 | BBBBDEFF123 | ''  | bic,BBBBDEFF,B01                     | bic,BBBBDEFF,B01;bic,BBBBDEFF123,B03
        4 | CCCCDEFF123 | ''  | bic,CCCCDEFF,B03;bic,CCCCDEFF123,B01 | bic,CCCCDEFF,B03
        5 | DDDDDEFF    | Oak | bic,DDDDDEFF,B01                     | member,Oak,B03
        6 | EEEEDEFF    | 42  | member,42,B01                        | bic,EEEEDEFF,B03
        """)
    void noChangeOfTheDirectoryGivesAPaidMessageToAnotherBank(
            int payee, String bic, String memberId, String before, String after) throws Exception {
        String agent = "<BICFI>" + bic + "</BICFI>" + (memberId.isEmpty() ? "" : member(memberId));
        String message = message(agent, payee);
        load(before.replace(';', '\n'));
        assertEquals(List.of("ACSC"), send("B01", message));

        load(after.replace(';', '\n'));
        assertEquals(List.of(HELD), send("B03", message));
        assertEquals(List.of(HELD), send("B03", message.replace(account("payer"), account("unlisted"))));
        assertEquals(List.of("ACSC"), send("B01", message));
        assertEquals("1001.00", balance("B02-" + payee));
    }

    @Test
    void norDoesAnotherEncodingOfTheAgent() throws Exception {
        String message = message(member("Cr\u00e9dit"), 7);
        load("member,Cr\u00e9dit,B01\nmember,Cre\u0301dit,B03");
        assertEquals(List.of("ACSC"), send("B01", message));
        assertEquals(List.of(HELD), send("B03", message.replace("\u00e9", "e\u0301")));
    }

    @Test
    void aBranchAndItsHeadOfficeCanBeAtTwoBanks() throws Exception {
        load("bic,FFFFDEFF,B01\nbic,FFFFDEFF123,B03");
        assertEquals(List.of("ACSC"), send("B01", message("<BICFI>FFFFDEFF</BICFI>", 8)));
        assertEquals(List.of("ACSC"), send("B03", message("<BICFI>FFFFDEFF123</BICFI>", 8)));
    }

    @Test
    void aRejectionIsFinalAtEveryBank() throws Exception {
        String message = message(member("REJECTED"), 9).replace(account("payer"), account("late"));
        load("member,REJECTED,B01");
        assertEquals(List.of("RJCT AC02"), send("B01", message));

        load("member,REJECTED,B03\naccount,late,B03-9");
        assertEquals(List.of(HELD), send("B03", message));
        assertEquals("1000.00", balance("B02-9"));
    }

    /// Neither a payment nor the rejection of a flaw gets past the bank that holds the agent.
    @ParameterizedTest
    @CsvSource({"EUR", "USD"})
    void anotherBankDoesNotEvenRejectAFlaw(String currency) throws Exception {
        load("member,FLAWED,B01");
        assertEquals(List.of("ACSC"), send("B01", message(member("FLAWED"), 14)));

        UUID id = randomUUID();
        String message = message(id, member("FLAWED"), 14).replace("EUR", currency);
        load("member,FLAWED,B03");
        assertEquals(List.of(HELD), send("B03", message));
        load("");
        assertEquals(List.of(UNKNOWN), send("B03", message));
        assertEquals(
                404,
                ledger.asBank("B03", "/v1/transfers/" + id + "?timeout_ms=60000", null)
                        .status());
    }

    @Test
    void aMistakenRowThatWasLoadedLeavesNoTrace() throws Exception {
        load("member,MISTAKEN,B01");
        ledger.stop(GATEWAY);
        Files.writeString(directory, "type,identifier,target\nmember,MISTAKEN,Oak\n");
        ledger.start(GATEWAY);
        assertEquals(List.of(UNKNOWN), send("B03", message(member("MISTAKEN"), 10)));
        load("member,MISTAKEN,B03");
        assertEquals(List.of("ACSC"), send("B03", message(member("MISTAKEN"), 10)));
    }

    @Test
    void aCancelAtAnotherBankRejectsNothingEvenIfNoDirectoryHasTheAgent() throws Exception {
        UUID id = randomUUID();
        String message = message(id, member("DROPPED"), 11);
        load("member,DROPPED,B01");
        assertEquals(List.of("ACSC"), send("B01", message));

        load("");
        cancel("B03", id);
        assertEquals(List.of(UNKNOWN), send("B03", message));
    }

    @Test
    void ofBanksThatAreSentOneTransactionAtOnceExactlyOnePays() throws Exception {
        ledger.awaitServing(GATEWAY);
        int rounds = 20;
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int round = 0; round < rounds; round++) {
                String fields = """
                        [{"id":"%s","content":"%s","from":"$-12","to":"B02-12","amount":"1.00","agent_member_id":"R%d"}]
                        """.formatted(randomUUID(), "ab".repeat(32), round);
                List<Future<Answer>> sent = threads.invokeAll(Stream.of("B01", "B03", "B04")
                        .<Callable<Answer>>map(
                                bank -> () -> post(bank, "/v1/pacs.008/transactions", fields.replace("$", bank)))
                        .toList());
                assertEquals(
                        1,
                        sent.stream()
                                .filter(each -> each.resultNow().text().contains("\"applied\""))
                                .count());
            }
        }
        assertEquals(1000 + rounds + ".00", balance("B02-12"));
    }

    @Test
    void aMessageOfManyNewAgentsIsPaidWhereTheyAreNotTaken() throws Exception {
        load("member,M299,B03");
        assertEquals(List.of("ACSC"), send("B03", message(member("M299"), 15)));

        load(IntStream.range(0, 600).mapToObj(n -> "member,M" + n + ",B01").collect(joining("\n")));
        String[] all = IntStream.range(0, 600)
                .mapToObj(n ->
                        transaction(randomUUID(), "B01-15", "B02-15", "0.01").replace(member("B01"), member("M" + n)))
                .toArray(String[]::new);
        var expected = new ArrayList<>(Collections.nCopies(600, "ACSC"));
        expected.set(299, HELD);
        assertEquals(expected, send("B01", pacs008("many", all)));
    }

    /// The number is that of `docs/formats/gateway.md`, and ledgers hold such for ever.
    @Test
    void aBankThatCannotUseItsMarkSaysSoAndPaysOnceItCan() throws Exception {
        String mark = "B01-234450231810466";
        String message = message(member("021000021"), 13);
        load("member,021000021,B01");
        change("open", mark);
        change("freeze", mark);
        assertTrue(post("B01", "/v1/pacs.008", message).text().contains("agent_not_registered"));

        change("unfreeze", mark);
        assertEquals(List.of("ACSC"), send("B01", message));
    }

    /// The frozen mark stops the claim where a timeout can: after the opening, and before the victory.
    @Test
    void aBankFinishesAnInterruptedClaimThoughItsAgentHasMoved() throws Exception {
        String mark = "B01-151325292875040";
        UUID id = randomUUID();
        String message = message(id, member("MARKED"), 16);
        load("member,MARKED,B01");
        change("open", mark);
        change("freeze", mark);
        assertEquals(List.of("PDNG agent_not_registered"), send("B01", message));
        change("unfreeze", mark);

        load("member,MARKED,B03");
        assertEquals(List.of(HELD), send("B03", message));
        assertEquals(List.of("PDNG debtor_moved"), send("B01", message));
        cancel("B01", id);
        assertTrue(send("B01", message).getFirst().startsWith("RJCT"));
        assertEquals(List.of(HELD), send("B03", message));
        assertEquals("1000.00", balance("B02-16"));
    }

    @Test
    void aBankThatClosesTheAccountOfItsTestsGoesOnClaiming() throws Exception {
        load("member,FIRST,B03\nmember,SECOND,B03\nmember,RIVALS,B01");
        assertEquals(List.of("ACSC"), send("B03", message(member("FIRST"), 17)));
        String rivals = message(member("RIVALS"), 17);
        assertEquals(List.of("ACSC"), send("B01", rivals));

        change("close", "B03-160872319944881");
        assertEquals(List.of("ACSC"), send("B03", message(member("SECOND"), 17)));
        load("member,RIVALS,B03");
        assertEquals(List.of(HELD), send("B03", rivals));
        assertEquals("1003.00", balance("B02-17"));
    }

    @Test
    void aBankThatClosesTheMarkOfAnUnfinishedClaimStillPays() throws Exception {
        load("member,Oak,B01");
        change("open", "B01-165712533384875");
        change("close", "B01-165712533384875");
        String message = message(member("Oak"), 18);
        assertEquals(List.of("ACSC"), send("B01", message));

        load("member,Oak,B03");
        assertEquals(List.of(HELD), send("B03", message));
    }

    /// B03's first tests pass, and its own frozen mark then stops it. B01's mark comes before it goes on.
    @Test
    void aClosedMarkWinsNothingOnItsFirstTestsAlone() throws Exception {
        String message = message(member("RACED"), 19);
        load("member,RACED,B03");
        change("open", "B03-219227428830778");
        change("freeze", "B03-219227428830778");
        assertEquals(List.of("PDNG agent_not_registered"), send("B03", message));

        change("open", "B01-219227428830778");
        change("close", "B03-219227428830778");
        assertEquals(List.of(HELD), send("B03", message));
    }

    private static String message(String agent, int payee) {
        return message(randomUUID(), agent, payee);
    }

    private static String message(UUID id, String agent, int payee) {
        return pacs008(
                "moved",
                transaction(id, "B01-1", "B02-" + payee, "1")
                        .replace(member("B01"), agent)
                        .replace(account("B01-1"), account("payer")));
    }

    private void load(String rows) throws Exception {
        assertEquals(
                200,
                reload("account,payer,B01-1\naccount,payer,B03-1\n" + rows + "\n")
                        .status());
    }

    private List<String> send(String bank, String message) throws Exception {
        return statusesWithReasons(post(bank, "/v1/pacs.008", message).text());
    }
}
