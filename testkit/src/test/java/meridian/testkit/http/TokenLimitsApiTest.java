package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import meridian.gateway.access.TokenFile;
import meridian.gateway.iso.ReservedRow;
import meridian.server.http.Token;
import meridian.testkit.http.SmallLedger.Answer;
import meridian.testkit.live.LiveCluster;
import meridian.transport.process.SecretFiles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/// A limited token on every route by which it can move money. Each test has accounts of its own.
class TokenLimitsApiTest extends FollowUpsOverHttp {
    private static final String OVER = "refused above_daily_sum";

    private Path fileOf(String holder) {
        return directory.resolveSibling(holder + ".token");
    }

    private JsonNode limit(String holder, String... lines) throws Exception {
        String text = TokenFile.secretIn(fileOf(holder)) + "\n" + String.join("\n", lines);
        SecretFiles.replace(fileOf(holder), text.getBytes(UTF_8));
        return post(holder.substring(0, 3) + "/operate", "/v1/keys/reload", "").json();
    }

    @AfterEach
    void liftAllLimits() throws Exception {
        for (String holder : List.of("B01", "B02", "B03", "B01/treasury")) {
            var _ = limit(holder);
        }
    }

    private BigDecimal used(String bank) throws Exception {
        return new BigDecimal(ledger.asBank(bank, "/v1/limits", null)
                .json()
                .at("/tokens/0/used")
                .asString());
    }

    /// Leaves the bank's token this much more for today, and gives what it has used.
    private BigDecimal allow(String bank, String amount) throws Exception {
        var _ = limit(bank, "max_per_day 0");
        BigDecimal used = used(bank);
        var _ = limit(bank, "max_per_day " + used.add(new BigDecimal(amount)));
        return used;
    }

    private void awaitUsed(String bank, BigDecimal before, String amount) throws Exception {
        SmallLedger.await(
                amount + " more is used", () -> used(bank).subtract(before).compareTo(new BigDecimal(amount)) == 0);
    }

    private String submit(String holder, String... operations) throws Exception {
        String body = ("[" + String.join(",", operations) + "]").replace('\'', '"');
        return post(holder, "/v1/operations", body.replace("{\"id\"", "{\"kind\":\"transfer\",\"id\""))
                .json()
                .valueStream()
                .map(each -> (each.path("status").asString() + " "
                                + each.path("reason").asString(""))
                        .strip())
                .collect(Collectors.joining(", "));
    }

    private static String transfer(UUID id, String from, String to, String amount) {
        return LiveCluster.transfer(id, from, to, amount);
    }

    private static String linked(String transfer) {
        return transfer.replace("}", ",'linked':true}");
    }

    private static String hold(UUID id, String from, String amount) {
        return "{'kind':'hold','id':'%s','from':'%s','to':'B02-1','amount':'%s','expires_ms':%d}"
                .formatted(id, from, amount, System.currentTimeMillis() + 600_000);
    }

    private static String fresh(String... transactions) {
        return pacs008("M-" + randomUUID().toString().substring(24), transactions)
                .replace(STAMP, Instant.now().toString());
    }

    private void assertUnused(String bank, UUID id) throws Exception {
        assertEquals(404, ledger.asBank(bank, "/v1/transfers/" + id, null).status());
    }

    @Test
    void aRefusalUsesNoIdAndAResendOfWhatIsPaidStillHearsThat() throws Exception {
        UUID paid = randomUUID();
        UUID large = randomUUID();
        var _ = limit("B01", "accounts B01-1 B01-2", "max_amount 10.00");
        assertEquals(
                "applied, refused above_max_amount, refused account_not_allowed, applied",
                submit(
                        "B01",
                        transfer(paid, "B01-1", "B02-1", "10.00"),
                        transfer(large, "B01-1", "B02-1", "10.01"),
                        transfer(randomUUID(), "B01-3", "B02-1", "1.00"),
                        transfer(randomUUID(), "B01-2", "B02-1", "1.00")));
        Answer alone = post("B01", "/v1/transfers", transfer(large, "B01-1", "B02-1", "10.01"));
        assertEquals(403, alone.status());
        assertEquals("above_max_amount", alone.field("reason"));
        assertUnused("B01", large);

        var _ = limit("B01", "accounts B01-9", "max_amount 0", "max_per_day 0");
        assertEquals("applied", submit("B01", transfer(paid, "B01-1", "B02-1", "10.00")));
        assertEquals("conflict id_reused", submit("B01", transfer(paid, "B01-1", "B02-1", "900.00")));
        var _ = limit("B01");
        assertEquals("applied", submit("B01", transfer(large, "B01-1", "B02-1", "10.01")));
        assertEquals("979.99", balance("B01-1"));
    }

    @Test
    void nothingOfACallThatCannotBeCountedIsSentOutOfItsTurn() throws Exception {
        var _ = limit("B01", "max_amount 10.00");
        UUID small = randomUUID();
        String call = "[" + transfer(randomUUID(), "B01-9", "B02-9", "10.01") + ","
                + transfer(small, "B01-9", "B02-9", "1.00") + "]";
        String turn = "&label=" + randomUUID() + "&after=" + randomUUID();

        Answer answer = ledger.asBank("B01", "/v1/transfers?timeout_ms=0" + turn, call.replace('\'', '"'));

        assertEquals(200, answer.status(), answer.text());
        assertEquals("applied", submit("B01", transfer(randomUUID(), "B01-9", "B02-9", "1.00")));
        assertUnused("B01", small);
    }

    @Test
    void aTokenWithASumPaysThoughItsCallerNeverWaits() throws Exception {
        var _ = allow("B03", "5.00");
        String call = transfer(randomUUID(), "B03-9", "B02-9", "1.00").replace('\'', '"');

        SmallLedger.await(
                "it is applied",
                () -> ledger.asBank("B03", "/v1/transfers?timeout_ms=0", call)
                        .field("status")
                        .equals("applied"));
    }

    @Test
    void oneBreachDoesNotStopTheRestOfACallThatNeverWaits() throws Exception {
        var _ = limit("B03", "max_amount 10.00");
        String call = ("[" + transfer(randomUUID(), "B03-9", "B02-9", "10.01") + ","
                        + transfer(randomUUID(), "B03-9", "B02-9", "1.00") + "]")
                .replace('\'', '"');

        SmallLedger.await("the second is applied", () -> {
            String answer =
                    ledger.asBank("B03", "/v1/transfers?timeout_ms=0", call).text();
            return answer.contains("above_max_amount") && answer.contains("applied");
        });
    }

    @Test
    void aLinkedGroupIsAdmittedWholeOrNotAtAll() throws Exception {
        BigDecimal before = allow("B01", "10.00");
        assertEquals(
                OVER + ", " + OVER + ", applied, applied, " + OVER,
                submit(
                        "B01",
                        linked(transfer(randomUUID(), "B01-11", "B02-1", "6.00")),
                        transfer(randomUUID(), "B01-11", "B02-1", "6.00"),
                        linked(transfer(randomUUID(), "B01-11", "B02-1", "4.00")),
                        transfer(randomUUID(), "B01-11", "B02-1", "6.00"),
                        transfer(randomUUID(), "B01-11", "B02-1", "0.01")));
        awaitUsed("B01", before, "10.00");

        var _ = limit("B01", "max_amount 5.00");
        assertEquals(
                "refused above_max_amount, refused above_max_amount, refused above_max_amount, applied",
                submit(
                        "B01",
                        linked(transfer(randomUUID(), "B01-11", "B02-1", "1.00")),
                        linked(transfer(randomUUID(), "B01-11", "B02-1", "6.00")),
                        transfer(randomUUID(), "B01-11", "B02-1", "1.00"),
                        transfer(randomUUID(), "B01-11", "B02-1", "2.00")));
        assertEquals("988.00", balance("B01-11"));
    }

    @Test
    void holdsAndRedemptionsCountAndOtherAccountsCannotBeTouched() throws Exception {
        var _ = allow("B01", "10.00");
        assertEquals(
                "applied, " + OVER,
                submit("B01", hold(randomUUID(), "B01-12", "7.00"), hold(randomUUID(), "B01-12", "7.00")));

        var _ = limit("B01", "accounts B01-13");
        String change = "{'kind':'%s','id':'%s','account':'%s'}";
        assertEquals(
                "refused account_not_allowed, refused account_not_allowed, applied",
                submit(
                        "B01",
                        hold(randomUUID(), "B01-12", "1.00"),
                        change.formatted("freeze", randomUUID(), "B01-12"),
                        change.formatted("freeze", randomUUID(), "B01-13")));
        assertEquals(403, ledger.asBank("B01", "/v1/inbox", null).status());
        assertEquals(
                "account_not_allowed",
                post("B01", "/v1/messages", verdict(randomUUID(), "ACCP", "")).field("error"));

        var _ = limit("B01/treasury", "max_amount 5.00");
        String redeem = "{'kind':'redeem','id':'%s','account':'B01-12','amount':'%s','reference':'01'}";
        assertEquals(
                "refused above_max_amount, declined not_approved",
                submit("B01/treasury", redeem.formatted(randomUUID(), "5.01"), redeem.formatted(randomUUID(), "5")));
    }

    @Test
    void whatIsDeclinedComesBackAndTheSumOutlastsAWipedDisk() throws Exception {
        BigDecimal before = allow("B01", "10.00");
        String declined = transfer(randomUUID(), "B01-14", "B02-404", "9.00");
        for (int attempt = 0; attempt < 2; attempt++) assertEquals("declined unknown_payee", submit("B01", declined));
        assertEquals("applied", submit("B01", transfer(randomUUID(), "B01-14", "B02-1", "8.00")));
        wipeTheGateway();

        assertEquals("declined unknown_payee", submit("B01", declined));
        assertEquals(OVER, submit("B01", transfer(randomUUID(), "B01-14", "B02-1", "2.01")));
        awaitUsed("B01", before, "8.00");
    }

    @Test
    void aFileIsPaidAsFarAsTheSumGoesAndNoCopyCountsAgain() throws Exception {
        BigDecimal before = allow("B03", "10.00");
        UUID last = randomUUID();
        String file = fresh(
                transaction(randomUUID(), "B03-15", "B02-15", "3.00"),
                transaction(last, "B03-15", "B02-15", "8.00"),
                transaction(randomUUID(), "B03-15", "B02-15", "2.00"));
        for (int attempt = 0; attempt < 2; attempt++)
            assertEquals("ACSC, PDNG above_daily_sum, ACSC", sendUnasked("B03", file));
        assertUnused("B03", last);
        String named = withBothNames(randomUUID(), "T-15", 15, "1.00");
        assertEquals("ACSC", sendUnasked("B03", named));
        assertFalse(sendUnasked("B03", withoutUetr(named)).contains("above"));
        assertEquals("994.00", balance("B03-15"));
        awaitUsed("B03", before, "6.00");

        String translated = ("[{'id':'%s','from':'B03-15','to':'B02-15','amount':'4.01','content':'%s',"
                        + "'date':'','created':'%s','agent_member_id':'B03'}]")
                .formatted(randomUUID(), "ab".repeat(32), Instant.now())
                .replace('\'', '"');
        Answer answer = post("B03", "/v1/pacs.008/transactions", translated);
        assertTrue(answer.text().contains("above_daily_sum"), answer.text());
    }

    @Test
    void anOfferCountsBeforeItsPayeeIsAskedAndARejectionGivesItBack() throws Exception {
        BigDecimal before = allow("B01", "10.00");
        UUID rejected = randomUUID();
        UUID paid = randomUUID();
        UUID over = randomUUID();
        String code = tag("StsRsnInf", tag("Rsn", tag("Cd", "AC04")));
        assertEquals(
                "RJCT AC04",
                offerAndJudge(
                        fresh(transaction(rejected, "B01-16", "B02-16", "9.00")),
                        rejected,
                        verdict(rejected, "RJCT", code)));
        String sent = fresh(transaction(paid, "B01-16", "B02-16", "9.00"));
        assertEquals("ACSC", offerAndJudge(sent, paid, verdict(paid, "ACCP", "")));

        assertEquals("PDNG above_daily_sum", send("B01", fresh(transaction(over, "B01-16", "B02-16", "1.01"))));
        assertFalse(ledger.asBank("B02", "/v1/inbox", null).text().contains(over.toString()));
        assertUnused("B01", over);
        assertEquals("ACSC", send("B01", sent));
        awaitUsed("B01", before, "9.00");
    }

    @Test
    void aTransferBetweenBanksAndAReturnAreLimitedToo() throws Exception {
        var _ = limit("B03", "max_amount 7.99");
        assertEquals("PDNG above_max_amount", send("B03", pacs009(randomUUID(), "B03-17")));

        UUID original = pay(randomUUID(), "B01-17", "B02-17", "10.00");
        var _ = limit("B02", "accounts B02-1");
        assertEquals("PDNG account_not_allowed", send("B02", pacs004("R", part("R-1", original, "10.00"))));
        BigDecimal before = allow("B02", "6.00");
        assertEquals("PDNG above_daily_sum", send("B02", pacs004("R", part("R-1", original, "10.00"))));
        String returned = pacs004("S", part("R-2", original, "4.00"));
        for (int attempt = 0; attempt < 2; attempt++) assertEquals("ACSC", send("B02", returned));
        awaitUsed("B02", before, "4.00");
        assertEquals("1006.00", balance("B02-17"));
    }

    @Test
    void noCallerCanWriteToTheRowOfASum() throws Exception {
        UUID place = ReservedRow.named("sum of payments", 1).idAt(1);
        assertEquals(
                "invalid_id",
                post("B01", "/v1/transfers/" + place + "/cancel", "").field("error"));
        assertEquals(
                "invalid invalid_id, invalid invalid_id",
                submit(
                        "B01",
                        "{'kind':'cancel','id':'%s'}".formatted(place),
                        transfer(place, "B01-1", "B02-1", "1.00")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "max_per_dya 5",
                "max_amount",
                "max_amount 1,000.00",
                "max_amount -1",
                "max_amount 1.000",
                "max_amount 1\nmax_amount 2",
                "accounts B02-1",
                "accounts B03-x"
            })
    void aFileThatIsNotUnderstoodAdmitsNobody(String line) throws Exception {
        assertEquals(1, limit("B03", line).path("not_reloaded").size());
        assertEquals(401, ledger.asBank("B03", "/v1/status", null).status());
    }

    /// A node reads a token's file as a gateway of that release does.
    @Test
    void theFifthReleaseWouldNotKnowALimitedTokensSecret() throws Exception {
        var _ = limit("B03", "max_amount 1");
        assertNotEquals(Token.of(TokenFile.secretIn(fileOf("B03"))), Token.read(fileOf("B03")));
        assertEquals(
                200,
                ledger.call(GATEWAY, TokenFile.secretIn(fileOf("B03")), "/v1/status", null)
                        .status());
    }
}
