package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.DAYS;
import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import meridian.protocol.json.Json;
import org.junit.jupiter.api.Test;

/// The id that a user holds is the one that pays. Each test has accounts of its own, on one running ledger.
class HeldIdsTest extends LiveMessages {
    @Test
    void cancelSpeaksForLinkedTransfersBeforeAndAfterThem() throws Exception {
        String legs = "pay-linked B01-1 B02-1 10.00 B01-1 B03-1 20.00 --id";
        UUID paid = randomUUID();
        String rows = cluster.run(legs, paid).succeeded();
        cluster.run("cancel B01", paid).failedWith("too late");
        assertEquals(rows, cluster.run(legs, paid).succeeded());

        UUID cancelled = randomUUID();
        cluster.run("cancel B01", cancelled).succeeded();
        cluster.run(legs, cancelled).failedWith("cancelled");
        assertEquals("99970.00", cluster.balance("B01-1"));
    }

    @Test
    void whatAnEarlierReleasePaidUnderADerivedIdIsNeitherCancelledNorPaidAgain() throws Exception {
        UUID id = randomUUID();
        UUID derived = UUID.nameUUIDFromBytes((id + "/0").getBytes(UTF_8));
        cluster.run("pay B01-2 B02-2 10.00 --id", derived).succeeded();

        cluster.run("pay-linked B01-2 B02-2 10.00 --id", id).succeeded();
        cluster.run("cancel B01", id).failedWith("too late");
        cluster.run("pay-linked B01-2 B02-2 10.00 --id", id).succeeded();
        assertEquals("99990.00", cluster.balance("B01-2"));
    }

    @Test
    void anApprovalIsSignedForAWeekAtMostAndARepeatSendsWhatTheFirstRunDid() throws Exception {
        String approve = "funding approve-issue B01-1 5.00 --reference 0a --bank B02";
        String printed =
                cluster.run(approve + " --print --until 2999-01-01T00:00:00Z").succeeded();
        long expiresMs = Json.integer(Json.parse(printed.getBytes(UTF_8)), "expires_ms");
        assertTrue(expiresMs <= Instant.now().plus(7, DAYS).toEpochMilli(), printed);

        // Yesterday's run had an earlier expiry than today's would.
        UUID id = randomUUID();
        String first = cluster.run(
                        approve + " --id " + id + " --until", Instant.now().plus(5, DAYS))
                .succeeded();
        assertEquals(first, cluster.run(approve + " --id " + id).succeeded());
    }

    @Test
    void aCancelAtOneBankStopsAnAccountCommandThereAlone() throws Exception {
        UUID id = randomUUID();
        cluster.run("cancel B02", id).succeeded();
        cluster.run("account open B01-811 B01-812 B02-811 B02-812 --id", id).failedWith("cancelled");

        assertEquals(200, cluster.get("B01", "/v1/accounts/B01-812").code());
        assertEquals(404, cluster.get("B02", "/v1/accounts/B02-812").code());
    }

    @Test
    void cancelSpeaksForSeveralAccounts() throws Exception {
        UUID id = randomUUID();
        cluster.run("cancel B01", id).succeeded();
        cluster.run("account open B01-900 --count 3 --id", id).failedWith("cancelled");
        assertEquals(404, cluster.get("B01", "/v1/accounts/B01-902").code());

        UUID next = randomUUID();
        assertEquals(
                4,
                cluster.run("account open B01-900 --count 3 --id", next)
                        .succeeded()
                        .lines()
                        .count());
        cluster.run("cancel B01", next).failedWith("too late");
    }

    @Test
    void cancelSpeaksForAccountsAtEachOfTheirBanks() throws Exception {
        UUID id = randomUUID();
        cluster.run("account open B01-910 B02-910 B02-911 --id", id).succeeded();
        cluster.run("cancel B02", id).failedWith("too late");

        UUID stopped = randomUUID();
        cluster.run("cancel B02", stopped).succeeded();
        cluster.run("account open B01-920 B02-920 B02-921 --id", stopped).failedWith("cancelled");
        assertEquals(404, cluster.get("B02", "/v1/accounts/B02-921").code());
    }

    @Test
    void aFileIsNotPaidAgainOrMisreportedWhateverBecomesOfTheDirectory() throws Exception {
        String sent = transaction(randomUUID(), "B01-5", "B02-5", "1")
                .replaceAll("<UETR>.*</UETR>", "")
                .replace(member("B01"), member("SAVINGS"))
                .replace(account("B01-5"), account("payer"))
                .replace(account("B02-5"), account("payee"));
        String named = sent.replace(">1<", ">2<").replace("</PmtId>", "<TxId>T</TxId></PmtId>");
        Path file = Files.writeString(dir.resolve("moved.xml"), pacs008("moved", sent, named));
        list("member,SAVINGS,B01\naccount,payer,B01-5\naccount,payee,B02-5\n");
        cluster.run("propose agents --enact").succeeded();
        String first = cluster.run("submit", file).succeeded();

        for (String rows : List.of(
                "member,SAVINGS,B01\naccount,payer,B01-5\naccount,payee,B02-6\n",
                "member,SAVINGS,B03\naccount,payer,B03-5\naccount,payee,B02-5\n",
                "")) {
            list(rows);
            assertEquals(first, cluster.run("submit", file).succeeded(), rows);
        }
        assertEquals("100003.00", cluster.balance("B02-5"));
    }

    @Test
    void aRowThatAFileHasTwiceIsAppliedOnce() throws Exception {
        String row = randomUUID() + ",B01-3,B02-3,1.00\n";
        String rows = row + row + row.replace("B01-3", "B03-3");
        Path file = Files.writeString(dir.resolve("twice.csv"), "id,from,to,amount\n" + rows);

        assertEquals(List.of("valid", "conflict", "valid"), rehearsalOf(file));
        cluster.run("submit", file).failedWith("2 applied, 1 conflict");
    }

    @Test
    void aDryRunSeesThatARejectionTakesItsIdAndALinkedGroupAllOrNone() throws Exception {
        UUID id = randomUUID();
        String message =
                pacs008("again", transaction(id, "B01-5", "B02-5", "0"), transaction(id, "B01-5", "B02-5", "1"));
        assertEquals(List.of("invalid", "conflict"), rehearsalOf(Files.writeString(dir.resolve("a.xml"), message)));

        String rows = """
                id,from,to,amount,linked
                %1$s,B01-5,B02-5,1,true
                %1$s,B01-5,B02-6,1,false
                %1$s,B01-5,B02-7,1,false
                %2$s,B01-5,B02-8,1,true
                %1$s,B01-5,B02-9,1,false
                %2$s,B01-5,B02-10,1,false
                """.formatted(id, randomUUID());
        Path file = Files.writeString(dir.resolve("groups.csv"), rows);
        assertEquals(List.of("invalid", "invalid", "valid", "conflict", "conflict", "valid"), rehearsalOf(file));
        cluster.run("submit", file).failedWith("2 applied");

        String unfinished = "id,from,to,amount,linked\n" + randomUUID() + ",B01-5,B02-5,1,true\n";
        assertEquals(List.of("invalid"), rehearsalOf(Files.writeString(dir.resolve("open.csv"), unfinished)));
    }

    @Test
    void aDryRunLeavesTheIdOfAMessageThatAnotherDirectoryWouldLetThrough() throws Exception {
        UUID id = randomUUID();
        String message =
                pacs008("mended", transaction(id, "B01-6", "B99-6", "1"), transaction(id, "B01-6", "B02-6", "1"));
        Path file = Files.writeString(dir.resolve("mended.xml"), message);

        assertEquals(List.of("invalid", "valid"), rehearsalOf(file));
        cluster.run("submit", file).failedWith("1 applied");
    }

    @Test
    void aDryRunRejectsTwinsAsAGatewayDoes() throws Exception {
        String twin = transaction(randomUUID(), "B01-7", "B02-7", "1").replaceFirst("<UETR>.*</UETR>", "");
        String messages = pacs008("twins", twin, twin) + pacs008("alone", twin);
        Path file = Files.writeString(dir.resolve("twins.xml"), "<File>" + messages + "</File>");

        assertEquals(List.of("invalid", "invalid", "valid"), rehearsalOf(file));
        cluster.run("submit", file).failedWith("1 applied, 2 invalid (identifiers_not_unique)");
    }

    private List<String> rehearsalOf(Path file) throws Exception {
        String rehearsed = cluster.run("submit --dry-run", file).succeeded();
        return rehearsed.lines().skip(1).map(line -> line.split(",", -1)[4]).toList();
    }

    @Test
    void aMessageIsReadFromAPipeAndAFileWithAnAccentUnderCron() throws Exception {
        Files.writeString(dir.resolve("plain"), pacs008("cron", transaction(randomUUID(), "B01-4", "B02-4", "1")));
        String script = """
                name=$'\\xc3\\x9cberweisung.xml'
                cp plain "$name" && trap 'rm "$name"' EXIT
                LC_ALL=C "$0" submit "$name" --dir "$1" && cat plain | "$0" submit /dev/stdin --dir "$1"
                """;
        String launcher = Path.of("..", "meridian").toAbsolutePath().toString();
        Process shell = new ProcessBuilder(
                        "bash", "-c", script, launcher, cluster.files().dir().toString())
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .start();
        String said = new String(shell.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, shell.waitFor(), said);
    }
}
