package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.select;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.UUID;
import meridian.gateway.iso.Pacs002;
import org.junit.jupiter.api.Test;

/// A pacs.028 denies nothing that has settled, whichever bank asks and however it names it.
class StatusOfEitherSideApiTest extends FollowUpsOverHttp {
    private static final String OF_RETURN = tag("OrgnlGrpInf", tag("OrgnlMsgNmId", "pacs.004.001.10"));

    private static String field(String report, String name) throws Exception {
        return select(report, "pacs.002.001.10", "//" + name, ".").getFirst();
    }

    private void assertHears(String status, String bank, String quote) throws Exception {
        assertEquals(status, send(bank, pacs028(quote)), bank + " asks " + quote);
    }

    @Test
    void aPayment() throws Exception {
        UUID id = randomUUID();
        String paid =
                post("B03", "/v1/pacs.008", withBothNames(id, "T1", 1, "5")).text();
        String place = tag("OrgnlClrSysRef", field(paid, "ClrSysRef"));
        String parties = tag("OrgnlTxRef", agent("DbtrAgt", "B03") + agent("CdtrAgt", "B02"));

        assertHears("PDNG other_direction", "B02", quote(id));
        assertHears("PDNG other_direction", "B02", tag("OrgnlClrSysRef", field(paid, "StsId")));
        assertHears("PDNG other_direction", "B02", byTxId("T1"));
        assertHears("ACSC", "B02", place);
        assertHears("ACSC", "B02", byTxId("T1").replace(agent("DbtrAgt", "B03"), "") + agent("InstdAgt", "B03"));
        assertHears("ACSC", "B02", quote(id) + parties);
        assertHears("PDNG other_direction", "B03", quote(id) + agent("InstgAgt", "B02") + agent("InstdAgt", "B03"));
        assertHears(
                "PDNG conflicting_identifiers", "B03", quote(id) + agent("InstgAgt", "B03") + agent("InstdAgt", "B01"));
        assertHears("PDNG not_settled", "B02", quote(id) + agent("InstgAgt", "B02") + agent("InstdAgt", "B01"));
        assertHears("PDNG not_settled", "B02", quote(randomUUID()));
    }

    @Test
    void aReturn() throws Exception {
        UUID id = randomUUID();
        String paid =
                post("B03", "/v1/pacs.008", withBothNames(id, "T2", 2, "5")).text();
        String returned = report("B02", pacs004("M", part("R", id, "1")));
        String ownId = OF_RETURN + quote(Pacs002.idIn(field(returned, "StsId")));
        String ownPlace = OF_RETURN + tag("OrgnlClrSysRef", field(returned, "ClrSysRef"));
        String paymentsPlace = OF_RETURN + tag("OrgnlClrSysRef", field(paid, "ClrSysRef"));
        String name = tag("OrgnlTxId", "R");
        String unsent = tag("OrgnlTxId", "unsent");

        for (String quote : new String[] {
            ownId,
            ownId + name,
            ownPlace + name,
            OF_RETURN + tag("OrgnlClrSysRef", field(returned, "StsId")),
            OF_RETURN + quote(id) + name,
            paymentsPlace + name
        }) {
            assertHears("ACSC", "B02", quote);
            assertHears("ACSC", "B03", quote + agent("InstdAgt", "B02"));
            assertHears("PDNG other_direction", "B03", quote);
        }
        for (String bank : new String[] {"B02", "B03"}) {
            assertHears("ACSC", bank, ownPlace);
            assertHears("PDNG not_settled", bank, paymentsPlace + unsent);
            assertHears("PDNG not_settled", bank, OF_RETURN + quote(id) + unsent);
            assertHears("PDNG unknown_without_return_id", bank, OF_RETURN + quote(id));
        }
    }
}
