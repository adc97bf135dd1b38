package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.UUID;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// Returns that still get another answer than they should.
class KnownFollowUpsApiTest extends FollowUpsOverHttp {
    @Test
    @KnownBug("but was: <ACSC>")
    void aGatewayThatLacksTheOfferPaysNoReturnThatNamesAnUnlistedStranger() throws Exception {
        UUID id = randomUUID();
        String offer = pacs008("M", transaction(id, "B01-1", "B02-1", "2"))
                .replace(STAMP, Instant.now().toString());
        assertEquals("ACSC", offerAndJudge(offer, id, verdict(id, "ACCP", "")));
        wipeTheGateway();
        String stranger = tag("RtrChain", tag("CdtrAcct", tag("Id", account("4711"))));

        String status = send("B02", pacs004("M", part("R", id, "1", stranger)));

        ExpectedFailure.promise(() -> assertEquals("PDNG unknown_account", status));
    }
}
