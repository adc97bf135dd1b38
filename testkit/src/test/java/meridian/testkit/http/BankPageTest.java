package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.gateway.access.TokenFile;
import meridian.transport.process.SecretFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/// The gateway's page for its bank. It leaves a picture in `target/bank-page.png`.
class BankPageTest extends FollowUpsOverHttp {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @Override
    int rules() {
        return 5;
    }

    private static String message(Instant stamp, String... transactions) {
        return pacs008("M-" + randomUUID().toString().substring(24), transactions)
                .replace(STAMP, stamp.toString());
    }

    private static String named(String endToEndId, String transaction) {
        return transaction.replaceFirst(
                "<EndToEndId>.*</EndToEndId>", tag("EndToEndId", endToEndId.replace("<", "&lt;")));
    }

    private Path fileOf(String holder) {
        return directory.resolveSibling(holder + ".token");
    }

    /// B01 pays B02 and is paid by it, and B03's system is down.
    private void haveADay() throws Exception {
        ledger.editGateway(
                settings -> settings.putObject("floors").put("B01-1", "500").put("B01-2", "500"));
        String limited = TokenFile.secretIn(fileOf("B01")) + "\nmax_amount 800\nmax_per_day 25000";
        SecretFiles.replace(fileOf("B01"), limited.getBytes(UTF_8));
        var _ = post("B01/operate", "/v1/keys/reload", "");
        UUID paid = randomUUID();
        String invoice = message(Instant.now(), named("INV-2041", transaction(paid, "B01-2", "B02-7", "750.00")));
        assertEquals("ACSC", offerAndJudge(invoice, paid, verdict(paid, "ACCP", "")));
        assertEquals("ACSC", send("B02", pacs004("R", part("R-1", paid, "50.00"))));
        var _ = pay(randomUUID(), "B03-1", "B01-1", "990.00");
        var _ = pay(randomUUID(), "B03-2", "B01-1", "435.50");
        String salary = named("SALARY-7", transaction(randomUUID(), "B01-1", "B02-8", "640.00"))
                .replace(
                        "<ChrgBr>",
                        tag("IntrBkSttlmDt", LocalDate.now(ZoneOffset.UTC).plusDays(3)) + "<ChrgBr>");
        assertTrue(send("B01", message(Instant.now(), salary)).startsWith("PDNG queued"));
        String[] unanswered = IntStream.rangeClosed(1, 5)
                .mapToObj(each -> named("RENT-" + each, transaction(randomUUID(), "B01-1", "B03-3", each + "0.00")))
                .toArray(String[]::new);
        assertTrue(
                send("B01", message(Instant.now().minusSeconds(57), unanswered)).startsWith("RJCT"));
    }

    @Test
    void aBankSeesItsDayAndFindsAPaymentAndNoTextOrTokenGoesAstray(@TempDir Path profile) throws Exception {
        assumeTrue(Browser.isInstalled(), "chromium is not on the PATH");
        haveADay();
        String token = TokenFile.secretIn(fileOf("B01/read"));
        try (var tab = new BrowserTab(profile)) {
            tab.open(profile, ledger.url(GATEWAY) + "/");
            tab.enter("#token", "not the token of any bank");
            tab.awaitText("#banner", "does not know this token");
            assertEquals("", tab.text("#live"));
            tab.enter("#token", token + "\u200b");
            tab.awaitText("#banner", "a character that no token has");

            tab.enter("#token", token);
            tab.awaitText("#alarms", "Payments to B03 are being rejected");
            tab.awaitText("#balances", "B01-1 2,425.50 0.00 2,425.50 500.00");
            assertEquals("300.00", tab.text("#balances .bad"));
            tab.awaitText("#flows", "B02 750.00 50.00 -700.00 B03 0.00 1,425.50 1,425.50");
            assertEquals("725.50", tab.text("#net"));
            tab.awaitText("#failures", "B03 sent RJCT");
            tab.awaitText("#limits", "payments all 800.00 25,000.00 1,390.00");
            tab.awaitText("#queue", "B02 640.00 SALARY-7 not yet due");
            assertEquals("1", tab.text("#queued"));
            tab.enter("#search [name=id]", "INV-2041");
            tab.awaitText("#found", "to B02 pacs.008 750.00 ACSC");
            SmallLedger.await("the others are gone", () -> !tab.text("#found").contains("RENT"));
            tab.photograph(Files.createDirectories(Path.of("target")).resolve("bank-page.png"));

            whatIsShownIsWhatWasSent(tab);
            anAmountIsFoundAsItIsShown(tab);
            textStaysText(tab);
            assertEquals(List.of(), tab.events("Runtime.exceptionThrown"));
            for (JsonNode entry : tab.events("Log.entryAdded"))
                assertEquals("network", entry.at("/entry/source").asString(), entry::toString);
            for (JsonNode sent : tab.events("Network.requestWillBeSent")) {
                String url = sent.at("/request/url").asString();
                assertTrue(url.startsWith(ledger.url(GATEWAY)) || url.startsWith("data:"), url);
                assertFalse(url.contains(token), url);
            }
            assertEquals("00", tab.evaluate("document.cookie + localStorage.length + sessionStorage.length"));
            assertEquals(
                    "TypeError",
                    tab.evaluate("try { document.body.innerHTML = '<b>' } catch (refusal) { refusal.name }"));

            SecretFiles.replace(fileOf("B01/read"), (token + "-replaced").getBytes(UTF_8));
            tab.awaitText("#banner", "needs one of your bank's tokens");
            assertEquals("", tab.text("#live"));
        }
    }

    /// Unless the override is shown, the identifier reads as `INV-2041`.
    private void whatIsShownIsWhatWasSent(BrowserTab tab) throws Exception {
        String id = "INV-\u202e1402\u202c  X";
        String reversed = named(id, transaction(randomUUID(), "B01-3", "B02-3", "4.56"));
        assertEquals("ACSC", sendUnasked("B01", message(Instant.now(), reversed)));
        SmallLedger.await("it is found", () -> {
            tab.enter("#search [name=id]", id);
            return tab.text("#found").contains("4.56 ACSC");
        });
        String shown = tab.evaluate("document.getElementById('found').innerText");
        assertTrue(shown.contains("INV-[U+202E]1402[U+202C]  X"), shown);
    }

    private void anAmountIsFoundAsItIsShown(BrowserTab tab) throws Exception {
        var _ = pay(randomUUID(), "B02-4", "B01-4", "1000.00");
        tab.enter("#search [name=id]", "");
        SmallLedger.await("it is found", () -> {
            tab.enter("#search [name=amount]", "1,000.00");
            return tab.text("#found").contains("from B02 1,000.00 ACSC");
        });
        tab.enter("#search [name=amount]", "");
    }

    private void textStaysText(BrowserTab tab) throws Exception {
        String hostile = named(MARKUP, transaction(randomUUID(), "B01-3", "B02-3", "1.23"));
        assertEquals("ACSC", sendUnasked("B01", message(Instant.now(), hostile)));
        SmallLedger.await("it is found", () -> {
            tab.enter("#search [name=id]", MARKUP);
            return tab.text("#found").contains(MARKUP);
        });
        tab.enter("#account", MARKUP);
        tab.awaitText("#balances", MARKUP);
        tab.enter("#search [name=amount]", "1,23");
        tab.awaitText("#found", "Not searched");
        assertEquals("0", tab.evaluate("document.images.length"));
    }

    @Test
    void itsDataNeedsATokenAndIsOnlyThatBanks() throws Exception {
        for (String path : List.of("/v1/overview", "/v1/positions"))
            assertEquals(401, ledger.call(GATEWAY, null, path, null).status());
        assertEquals(
                404, ledger.call(GATEWAY, null, "/page/..%2Fopenapi.yaml", null).status());
        JsonNode overview = ledger.call(GATEWAY, TokenFile.secretIn(fileOf("B02/read")), "/v1/overview", null)
                .json();
        assertEquals("[{\"account\":\"B02-99\"}]", overview.path("accounts").toString());
    }
}
