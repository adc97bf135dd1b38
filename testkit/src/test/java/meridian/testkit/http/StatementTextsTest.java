package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/// What a camt says beyond the ledger. Each test has accounts of its own, and reads only days that it has closed.
class StatementTextsTest extends FollowUpsOverHttp {
    private static final String CAMT = "camt.053.001.08";
    private static final String ROWS = """
            bic,AAAADEFF,B01
            bic,AAAADEFF500,B01
            bic,BBBBFRPP,B02
            iban,%s,B01-1
            iban,%s,B02-1
            """.formatted(iban(11), iban(21));

    @BeforeEach
    void listTheBanks() throws Exception {
        assertEquals(200, reload(ROWS).status());
        for (String bank : List.of("B01", "B02", "B03")) {
            SmallLedger.await(
                    "the record is open",
                    () -> ledger.asBank(bank, "/v1/payments", null)
                            .field("complete")
                            .equals("true"));
        }
    }

    @Test
    void bothBanksSeeAPaymentsNamesPartiesAndTextAndItsReturnsLinkAndReason() throws Exception {
        UUID id = randomUUID();
        String sent = payment(
                        id,
                        1,
                        "<Ustrd>Rent</Ustrd><Strd><RfrdDocInf><Nb>7</Nb></RfrdDocInf><CdtrRefInf>"
                                + "<Tp><CdOrPrtry><Cd>SCOR</Cd></CdOrPrtry></Tp><Ref>RF18</Ref></CdtrRefInf></Strd>")
                .replace("<EndToEndId>", "<InstrId>I-1</InstrId><EndToEndId>")
                .replace("<UETR>", "<TxId>T-1</TxId><UETR>")
                .replace("<Dbtr/>", "<Dbtr><Nm>Zoë</Nm></Dbtr>")
                .replace("<Cdtr/>", "<Cdtr><Nm>A shop</Nm></Cdtr>")
                .replace(account("B01-1"), tag("IBAN", iban(11)))
                .replace(account("B02-1"), tag("IBAN", iban(21)));
        payByMessage(sent, id);
        String reason = tag("RtrRsnInf", tag("Rsn", tag("Cd", "AC04")) + tag("AddtlInf", "Closed"));
        String quote =
                tag("OrgnlTxRef", tag("RmtInf", tag("Ustrd", "Rent")) + tag("Dbtr", tag("Pty", tag("Nm", "Zoë"))));
        assertEquals("ACSC", send("B02", pacs004("R", part("R-1", id, "2", reason, quote))));
        awaitText("B01", "R-1");
        String camt052 = ledger.asBank("B02", "/v1/report?format=camt.052&account=B02-1", null)
                .text();
        String camt054 = ledger.asBank("B02", "/v1/report?format=camt.054&account=B02-1", null)
                .text();
        long day = closeTheDay();

        String ofPayer = statement(day, "B01-1");
        String ofPayee = statement(day, "B02-1");
        String servicer = "concat(Id/IBAN, ' ', Nm, ' ', Svcr//BICFI, ' ', Svcr//Othr)";
        assertEquals(List.of(iban(11) + " B01-1 AAAADEFFXXX B01"), select(ofPayer, CAMT, "//Acct", servicer));
        assertEquals(List.of(iban(21) + " B02-1 BBBBFRPPXXX B02"), select(ofPayee, CAMT, "//Acct", servicer));
        assertEquals(List.of("PMNTICDTOTHR", "PMNTICDTRRTN"), select(ofPayer, CAMT, "//Domn", "."));
        assertEquals(List.of("PMNTRCDTOTHR", "PMNTRCDTRRTN"), select(ofPayee, CAMT, "//Domn", "."));
        assertEquals(
                List.of("From Zoë " + iban(11) + ": Rent", "Return of " + id),
                select(ofPayee, CAMT, "//AddtlNtryInf", "."));
        for (String camt : List.of(ofPayer, ofPayee)) {
            assertEquals(List.of("M", "I-1", "R&D <1>", id.toString(), "T-1"), leaves(camt, "//Ntry[1]//Refs"));
            assertEquals(
                    List.of("Zoë", iban(11), "B01-1", "A shop", iban(21), "B02-1"),
                    leaves(camt, "//Ntry[1]//RltdPties"));
            assertEquals(List.of("Rent", "7", "SCOR", "RF18"), leaves(camt, "//Ntry[1]//RmtInf"));
            assertEquals(List.of("BBBBFRPPXXX", "B02"), leaves(camt, "//Ntry[2]//InstgAgt"));
            assertEquals(
                    List.of(id.toString().replace("-", ""), "R-1"),
                    select(camt, CAMT, "//Ntry[2]//Refs/Prtry[Tp != 'LedgerId']", "Ref"));
            assertEquals(List.of("AC04", "Closed"), leaves(camt, "//RtrInf"));
            assertEquals(List.of("Zoë"), leaves(camt, "//Ntry[2]//Cdtr"));
            assertEquals(List.of("Rent"), leaves(camt, "//Ntry[2]//RmtInf"));
        }
        List<String> closed = select(ofPayee, CAMT, "//NtryDtls", ".");
        assertEquals(closed, select(camt052, "camt.052.001.08", "//NtryDtls", "."));
        assertEquals(closed, select(camt054, "camt.054.001.08", "//NtryDtls", "."));
    }

    @Test
    void aMessageThatBreaksTheSchemaGivesAValidStatementWithTheLedgersAccountsAndAmount() throws Exception {
        UUID id = randomUUID();
        String text = "</Ustrd><Amt>9</Amt> ]]> =1+1 " + "😀x".repeat(100);
        String escaped = text.replace("<", "&lt;").replace(">", "&gt;");
        String sent = payment(
                        id,
                        2,
                        tag("Ustrd", escaped) + "<Ustrd/><Ustrd>a\nb</Ustrd><Strd><CdtrRefInf><Ref>"
                                + "9".repeat(36) + "</Ref></CdtrRefInf></Strd><Strd>"
                                + tag("AddtlRmtInf", "n").repeat(5)
                                + "</Strd>")
                .replace("<Dbtr/>", tag("Dbtr", tag("Nm", "N".repeat(200)) + tag("Nm", "Twice")))
                .replace(account("B02-2"), tag("IBAN", iban(77)));
        payByMessage(sent, id);
        assertEquals(200, reload(ROWS + "iban," + iban(77) + ",B02-77\n").status());
        long day = closeTheDay();

        String camt = statement(day, "B01-2");
        assertEquals(text + "a b", String.join("", leaves(camt, "//RmtInf[1]").subList(0, 4)));
        assertEquals(List.of("n", "n", "n"), leaves(camt, "//Strd"));
        assertEquals(List.of("N".repeat(140), "B02-99"), leaves(camt, "//RltdPties"));
        assertEquals(List.of(iban(77)), select(camt, CAMT, "//Refs/Prtry[Tp = 'CdtrAcct']", "Ref"));
        assertEquals(List.of("5.00"), select(camt, CAMT, "//Ntry//Amt", "."));
    }

    @Test
    void whatHasNoMessageOrOnlyItsIdentifiersStillHasAnEntry() throws Exception {
        transfer(randomUUID(), 3, "abcd");
        var _ = pay(randomUUID(), "B03-3", "B02-3", "3");
        assertEquals("ACSC", send("B03", pacs009(randomUUID(), "B03-3")));
        long day = closeTheDay();

        String entry = "concat(Amt, ' ', .//SubFmlyCd, ' ', .//RltdPties, ' ', .//EndToEndId)";
        assertEquals(
                List.of("1.00 OTHR B02-3", "3.00 OTHR B02-3 R&D <1>", "8.00 FICT B02-99 E"),
                select(statement(day, "B03-3"), CAMT, "//Ntry", entry));
        assertEquals(
                List.of("1.00 OTHR B03-3", "3.00 OTHR B03-3"), select(statement(day, "B02-3"), CAMT, "//Ntry", entry));
    }

    @Test
    void anIdChangesWithEachDetailAndWithNothingElse() throws Exception {
        UUID id = randomUUID();
        payByMessage(payment(id, 4, tag("Ustrd", "Rent")), id);
        long day = closeTheDay();
        List<String> first = ids(day, "B01-4");
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);
        assertEquals(first, ids(day, "B01-4"));
        assertEquals(200, reload(ROWS + "iban," + iban(15) + ",B01-5\n").status());
        assertEquals(first, ids(day, "B01-4"));

        var all = new ArrayList<>(first);
        for (String rows : List.of(ROWS + "iban," + iban(14) + ",B01-4\n", ROWS.replace("BBBBFRPP", "CCCCFRPP"))) {
            assertEquals(200, reload(rows).status());
            all.addAll(ids(day, "B01-4"));
        }
        assertEquals(200, reload(ROWS).status());
        assertEquals(first, ids(day, "B01-4"));

        wipeTheGateway();
        assertEquals(List.of("5.00"), select(statement(day, "B01-4"), CAMT, "//Ntry", "concat(Amt, .//Ustrd)"));
        all.addAll(ids(day, "B01-4"));
        assertEquals(8, all.stream().distinct().count(), "a message and its account, in four editions: " + all);
        assertEquals(
                1, all.stream().map(each -> each.split("T", -1)[0]).distinct().count());
    }

    @Test
    void anAccountIsGivenByItsIbanOnlyIfTheDirectoryInUseHasExactlyOne() throws Exception {
        String many = IntStream.rangeClosed(30, 60)
                .mapToObj(number -> "iban," + iban(100 + number) + ",B01-" + number + "\n")
                .collect(Collectors.joining());
        Files.writeString(
                directory.resolveSibling("directory-changes.csv"),
                "type,identifier,target,action\niban,%s,B01-31,remove\niban,%s,B01-33,set\niban,%s,B01-61,set\n"
                        .formatted(iban(131), iban(200), iban(134)));
        assertEquals(
                200, reload(ROWS + many + "iban," + iban(201) + ",B01-32\n").status());
        Files.writeString(directory, Files.readString(directory) + "iban," + iban(202) + ",B01-62\nhalf");
        long day = closeTheDay();

        for (int number = 30; number <= 62; number++) {
            String expected = switch (number) {
                case 31, 32, 33, 34, 62 -> "B01-" + number;
                case 61 -> iban(134);
                default -> iban(100 + number);
            };
            assertEquals(List.of(expected), leaves(statement(day, "B01-" + number), "//Acct/Id"));
        }
        Files.delete(directory.resolveSibling("directory-changes.csv"));
    }

    private static String payment(UUID id, int account, String remittance) {
        return pacs008("M", transaction(id, "B01-" + account, "B02-" + account, "5"))
                .replace("</CdtTrfTxInf>", tag("RmtInf", remittance) + "</CdtTrfTxInf>")
                .replace(STAMP, Instant.now().toString());
    }

    /// It resends until the payment has ended, as a payer must.
    private void payByMessage(String sent, UUID id) throws Exception {
        var heard = new ArrayList<String>();
        SmallLedger.await("the payment has ended", () -> {
            for (JsonNode offer : ledger.asBank("B02", "/v1/inbox?timeout_ms=100", null)
                    .json()
                    .path("messages")) {
                if (offer.path("type").asString().equals("pacs.008")
                        && offer.toString().contains(id.toString())) {
                    var _ = ledger.asBank(
                            "B02", "/v1/messages?timeout_ms=0", withRefOf(offer, verdict(id, "ACCP", "")));
                }
            }
            heard.add(ledger.asBank("B01", "/v1/messages?timeout_ms=200", sent).text());
            return heard.getLast().contains(">ACSC<") || heard.getLast().contains(">RJCT<");
        });
        assertEquals(List.of("ACSC"), statuses(heard.getLast()), heard.getFirst() + heard.getLast());
    }

    private static String iban(int number) {
        return "DE%02d%018d".formatted(98 - (number * 1_000_000L + 131_400) % 97, number);
    }

    private void awaitText(String bank, String id) throws Exception {
        SmallLedger.await(
                "the text has come",
                () -> ledger.asBank(bank, "/v1/payments?id=" + id, null).text().contains("message_id"));
    }

    private long closeTheDay() throws Exception {
        ledger.awaitServing(GATEWAY);
        long day = Long.parseLong(ledger.asBank("B01", "/v1/ledger", null).field("day"));
        for (String bank : List.of("B01", "B02")) {
            String vote = "{\"kind\":\"close_day\",\"id\":\"%s\",\"day\":%d}".formatted(randomUUID(), day);
            assertEquals(
                    "applied", post(bank + "/treasury", "/v1/operations", vote).field("status"));
        }
        return day;
    }

    private String statement(long day, String account) throws Exception {
        String path = "/v1/days/" + day + "/statement?format=camt.053&date=2027-03-01&account=" + account;
        var answers = new ArrayList<Answer>();
        SmallLedger.await("a statement", () -> {
            answers.add(ledger.asBank(account.substring(0, 3), path, null));
            return answers.getLast().status() != 503 && answers.getLast().status() != 404;
        });
        assertEquals(200, answers.getLast().status(), answers.getLast().text());
        return answers.getLast().text();
    }

    private List<String> ids(long day, String account) throws Exception {
        return select(statement(day, account), CAMT, "//GrpHdr/MsgId | //Stmt/Id", ".");
    }

    private static List<String> leaves(String camt, String path) throws Exception {
        return select(camt, CAMT, path + "//*[not(*)]", ".");
    }
}
