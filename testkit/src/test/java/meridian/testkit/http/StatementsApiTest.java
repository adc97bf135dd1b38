package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import meridian.protocol.json.Json;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/// Three closed days, of which the second is empty, and a fourth that is open.
class StatementsApiTest {
    private static final List<String> THIRD_DAY = List.of(
            "B01-1 opening 990.00",
            "B01-1 transfer 989.00",
            "B01-1 transfer 990.00",
            "B01-1 transfer 992.50",
            "B01-1 closing 992.50",
            "B01-2 opening 1000.00",
            "B01-2 transfer 996.00",
            "B01-2 closing 996.00");

    private static SmallLedger ledger;
    private static Path data;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        ledger = new SmallLedger(dir);
        data = dir.resolve(GATEWAY).resolve("B01");
        pay("B01-1", "B02-1", "10");
        assertEquals("day_not_closed", get("1/positions").field("error"));
        close(1);
        close(2);
        pay("B01-2", "B02-1", "4");
        pay("B01-1", "B01-1", "1");
        pay("B02-1", "B01-1", "2.50");
        close(3);
        pay("B01-1", "B01-3", "100");
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    @Test
    void aStatementHoldsExactlyItsDayWhateverTheGatewayRemembers() throws Exception {
        assertEquals(THIRD_DAY, rows("3/statement"));
        assertEquals(
                List.of("B01-1 opening 1000.00", "B01-1 transfer 990.00", "B01-1 closing 990.00"), rows("1/statement"));
        assertEquals(List.of(), rows("2/statement"));
        assertEquals(THIRD_DAY, rows("3/statement"));

        Files.write(
                data.resolve("day-ends.1"),
                ByteBuffer.allocate(16).putLong(-5).putLong(1).array());
        assertEquals(THIRD_DAY, rows("3/statement"));
    }

    @Test
    void anAccountThatDidNotMoveShowsTheBalanceOfThatDay() throws Exception {
        assertEquals(List.of("B01-1 opening 990.00", "B01-1 closing 990.00"), rows("2/statement?account=B01-1"));
        assertEquals(List.of("B01-3 opening 1000.00", "B01-3 closing 1000.00"), rows("3/statement?account=B01-3"));
        assertEquals(List.of("B01-9 opening 1000.00", "B01-9 closing 1000.00"), rows("3/statement?account=B01-9"));
    }

    @Test
    void anAccountsStatementIsItsPartOfTheBanks() throws Exception {
        assertEquals(THIRD_DAY.subList(0, 5), rows("3/statement?account=B01-1"));
        assertEquals(THIRD_DAY.subList(5, 8), rows("3/statement?account=B01-2"));
        assertEquals(get("1/statement").text(), get("1/statement?account=B01-1").text());
    }

    @Test
    void theCamtSaysWhatTheCsvSays() throws Exception {
        String camt = get("3/statement?format=camt.053").text();
        assertEquals(
                List.of("B01-1 990.00 992.50", "B01-2 1000.00 996.00"),
                select(
                        camt,
                        "camt.053.001.08",
                        "//Stmt",
                        "concat(Acct/Id/Othr/Id, ' ', Bal[.//Cd='OPBD']/Amt, ' ', Bal[.//Cd='CLBD']/Amt)"));
        assertEquals(
                List.of("DBIT 1.00 B01-1", "CRDT 1.00 B01-1", "CRDT 2.50 B02-1", "DBIT 4.00 B02-1"),
                select(camt, "camt.053.001.08", "//Ntry", "concat(CdtDbtInd, ' ', Amt, ' ', .//RltdPties)"));
        assertEquals(
                Collections.nCopies(4, "Prtry LedgerId 32"),
                select(camt, "camt.053.001.08", "//Refs/*", "concat(name(), ' ', Tp, ' ', string-length(Ref))"));
        String quiet =
                get("2/statement?format=camt.053&account=B01-9&date=2027-03-01").text();
        assertEquals(List.of("2027-03-01", "2027-03-01"), select(quiet, "camt.053.001.08", "//Bal", "Dt"));
    }

    @Test
    void aStatementWithAnotherDateHasOtherIdsAndNoneHasANumberThatCouldSkip() throws Exception {
        var ids = new HashSet<String>();
        for (String date : List.of("2027-03-01", "2027-03-02", "2027-03-01")) {
            String camt = get("3/statement?format=camt.053&date=" + date).text();
            ids.addAll(select(camt, "camt.053.001.08", "//MsgId | //Stmt/Id", "."));
            assertEquals(List.of(), select(camt, "camt.053.001.08", "//ElctrncSeqNb", "."));
        }
        assertEquals(6, ids.size(), "a message and two accounts, for each of two dates: " + ids);
    }

    @Test
    void theOpenDayIsReportedSoFarWithItsBalancesOrWithout() throws Exception {
        String report = report("B01", "format=camt.052").text();
        assertEquals(
                List.of("B01-1 992.50 892.50 DBIT 100.00", "B01-3 1000.00 1100.00 CRDT 100.00"),
                select(
                        report,
                        "camt.052.001.08",
                        "//Rpt",
                        "concat(Acct/Id/Othr/Id, ' ', Bal[.//Cd='OPBD']/Amt, ' ', Bal[.//Cd='ITBD']/Amt, ' ', Ntry/CdtDbtInd, ' ', Ntry/Amt)"));
        assertEquals(
                List.of("B01-3 0 1 CRDT"),
                select(
                        report("B01", "format=camt.054&account=B01-3").text(),
                        "camt.054.001.08",
                        "//Ntfctn",
                        "concat(Acct/Id/Othr/Id, ' ', count(Bal), ' ', count(Ntry), ' ', Ntry/CdtDbtInd)"));
        assertEquals(
                List.of("996.00", "996.00"),
                select(report("B01", "format=camt.052&account=B01-2").text(), "camt.052.001.08", "//Bal", "Amt"));
        assertEquals("no_entries", report("B02", "format=camt.054").field("error"));
        assertEquals(400, report("B01", "format=camt.053").status());
        assertEquals(403, report("B01", "account=B02-1").status());
    }

    /// The open day comes from the index once that has begun, and a report from a height from the feed.
    @Test
    void reportsFromAHeightJoinWithNoGapAcrossTheCloseOfADay() throws Exception {
        Answer today = report("B01", "");
        assertEquals(
                today.text(),
                report(
                                "B01",
                                "from_height="
                                        + today.headers()
                                                .firstValue("meridian-first-height")
                                                .orElseThrow())
                        .text());
        assertEquals(today.text(), report("B01", "").text());
        long next = today.headers().firstValueAsLong("meridian-last-height").orElseThrow() + 1;
        assertEquals(1, report("B01", "from_height=" + next).text().lines().count());
        assertEquals(
                List.of("10.00", "1.00", "1.00", "2.50", "100.00"),
                select(
                        report("B01", "from_height=1&account=B01-1&format=camt.054")
                                .text(),
                        "camt.054.001.08",
                        "//Ntry",
                        "Amt"));
    }

    @Test
    void everyEntryHasTheTimeThatItsReceiptProves() throws Exception {
        var proven = new HashMap<String, Instant>();
        for (JsonNode entry : ledger.asBank("B01", "/v1/feed", null).json().path("entries")) {
            Instant time = Instant.ofEpochMilli(Json.integer(entry, "time_ms"));
            if (!entry.has("id")) continue;
            String position = Json.integer(entry, "height") + "/" + Json.integer(entry, "index");
            JsonNode receipt = ledger.asBank("B01", "/v1/feed/" + position + "/receipt", null)
                    .json();
            assertEquals(Instant.parse(Json.text(receipt, "time")), time);
            proven.put(position, time);
        }
        String entry = "concat(AcctSvcrRef, ' ', %s/DtTm)";
        var listed = new ArrayList<>(select(
                get("3/statement?format=camt.053").text(), "camt.053.001.08", "//Ntry", entry.formatted("ValDt")));
        for (String type : List.of("camt.052", "camt.054"))
            listed.addAll(select(
                    report("B01", "format=" + type).text(), type + ".001.08", "//Ntry", entry.formatted("BookgDt")));
        get("1/statement")
                .text()
                .lines()
                .map(row -> row.split(",", -1))
                .filter(cells -> cells[1].equals("transfer"))
                .forEach(cells -> listed.add(cells[2] + "/" + cells[3] + " " + cells[9]));
        assertEquals(9, listed.size());
        for (String each : listed)
            assertEquals(proven.get(each.split(" ", -1)[0]), Instant.parse(each.split(" ", -1)[1]));
    }

    private static Answer report(String bank, String query) throws Exception {
        return ledger.asBank(bank, "/v1/report?" + query, null);
    }

    @Test
    void netPositionsLeaveOutWhatStaysInTheBank() throws Exception {
        Answer positions = get("3/positions");
        assertEquals(
                List.of("4.00", "2.50", "-1.50"),
                List.of(positions.field("paid"), positions.field("received"), positions.field("net")));
        assertEquals(List.of("B02"), positions.json().findValuesAsString("counterparty"));
        assertEquals("1.50", ledger.asBank("B02", "/v1/days/3/positions", null).field("net"));
    }

    @Test
    void whatCannotBeReportedIsNamedAndUsesUpNothing() throws Exception {
        for (int i = 0; i < 5; i++) {
            assertEquals("day_not_closed", get("4/statement").field("error"));
            assertEquals("no_entries", get("2/statement?format=camt.053").field("error"));
        }
        assertEquals("unknown_account", get("1/statement?account=B01-777").field("error"));
        assertEquals(403, get("1/statement?account=B02-1").status());
        assertEquals(400, get("0/positions").status());
        assertEquals(400, get("1/statement?format=pdf").status());
    }

    /// The account, event and balance of each row.
    private static List<String> rows(String path) throws Exception {
        Answer answer = get(path);
        assertEquals(200, answer.status(), answer.text());
        return answer.text()
                .lines()
                .skip(1)
                .map(row -> row.split(",", -1))
                .map(cells -> String.join(" ", cells[0], cells[1], cells[7]))
                .toList();
    }

    private static Answer get(String path) throws Exception {
        return ledger.asBank("B01", "/v1/days/" + path, null);
    }

    /// The ids are not of version 4, so a camt.053 must not give them as UETRs.
    private static void pay(String from, String to, String amount) throws Exception {
        var id = new UUID(0, randomUUID().getLeastSignificantBits());
        apply(from.substring(0, 3), "/v1/transfers", transfer(id, from, to, amount));
    }

    private static void close(int day) throws Exception {
        for (String bank : List.of("B02", "B01")) {
            apply(
                    bank + "/treasury",
                    "/v1/operations",
                    "{\"kind\":\"close_day\",\"id\":\"%s\",\"day\":%d}".formatted(randomUUID(), day));
        }
    }

    private static void apply(String bank, String path, String body) throws Exception {
        ledger.awaitServing(GATEWAY);
        assertEquals(
                "applied", ledger.asBank(bank, path + "?timeout_ms=60000", body).field("status"));
    }
}
