package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.iso.Drafts;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.sdk.Messages;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// A program with the SDK keeps to limits, and signs its bank off.
@Timeout(300)
class SdkControlsTest extends EmbeddedBanks {
    @Test
    void aProgramSharesItsSumWithTheTokenOfItsName() throws Exception {
        cluster.run("gateway limit B03 payments --max-per-day 10.00").succeeded();
        cluster.run("pay B03-1 B02-1 6.00").succeeded();
        Path key = dir.resolve("cluster/banks/B03/payment.key");
        var limits = new TokenLimits(Set.of(), TokenLimits.NO_MOST, 1000);
        Messages limited = Messages.open(
                gatewayOf(2, "B03"), key, dir.resolve("directory.csv"), IsoSettings.DEFAULT, "payments", limits);

        byte[] xml = Drafts.payment(randomUUID(), "B03-1", "B02-1", new BigDecimal("4.01"), "EUR", Instant.now());
        assertTrue(limited.send(xml, PATIENCE).first().isOverLimit());
        assertEquals("6.00", limited.limits().at("/tokens/0/used").asString());
    }

    @Test
    void offersAreRejectedUntilItSignsOn() throws Exception {
        payee.signOff();
        assertEquals(
                "AB08",
                payer.send(payment(randomUUID(), "B02-1", "1.00"), PATIENCE)
                        .first()
                        .code());

        payee.signOn();
        // The bank's other gateway has begun to listen, and must have heard of it too.
        LiveCluster.eventually(
                "it is on at both",
                () -> !cluster.get("B02", "/v1/status").text("signed_off").equals("true"));
        assertEquals("ACSC", settle("1.00", "").outcome().status());
    }
}
