package meridian.testkit.http;

import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import meridian.client.StampedIds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HorizonApiTest {
    @Test
    void onlyTheBankThatSetsAHorizonHasItsOldIdsRefused(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir)) {
            ledger.stop(SmallLedger.GATEWAY);
            Path settings = ledger.settingsOf(SmallLedger.GATEWAY);
            Files.writeString(
                    settings, Files.readString(settings).replaceFirst("\"B01\",", "$0 \"id_horizon_days\": 2,"));
            ledger.start(SmallLedger.GATEWAY);
            ledger.awaitServing(SmallLedger.GATEWAY);
            UUID old = StampedIds.at(Instant.now().minus(Duration.ofHours(49)));
            UUID recent = StampedIds.at(Instant.now().minus(Duration.ofHours(47)));

            for (var answer : List.of(
                    pay(ledger, "B01", old),
                    ledger.asBank("B01", "/v1/transfers/" + old, null),
                    ledger.asBank("B01", "/v1/transfers/" + old + "/receipt", null),
                    ledger.asBank("B01", "/v1/transfers/" + old + "/cancel", ""))) {
                assertEquals(410, answer.status(), answer.text());
                assertEquals("expired id_expired", answer.field("status") + " " + answer.field("reason"));
            }
            assertEquals("applied", pay(ledger, "B01", recent).field("status"));
            assertEquals("applied", pay(ledger, "B02", old).field("status"));
            assertEquals(
                    "999.00", ledger.asBank("B01", "/v1/accounts/B01-1", null).field("balance"));
        }
    }

    private static SmallLedger.Answer pay(SmallLedger ledger, String bank, UUID id) throws Exception {
        return ledger.asBank(bank, "/v1/transfers", transfer(id, bank + "-1", "B03-1", "1.00"));
    }
}
