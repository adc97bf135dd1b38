package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Pacs008;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Messages whose ids hold no seal, on the ledger that release 1.0.0 recorded for [CompatibilityTest].
class UnsealedTransfersTest extends LiveMessages {
    @Override
    LiveCluster open() throws Exception {
        return LiveCluster.reopen(unpack(CompatibilityTest.ARCHIVE));
    }

    @Test
    void onlyWhatTheFirstReleasePaidIsSettledWithoutItsContent() throws Exception {
        UUID later = randomUUID();
        cluster.run("pay B01-2 B02-2 5.00 --timeout 60 --id", later).succeeded();

        String old = transaction(CompatibilityTest.PAID, "B01-1", "B02-2", "1250");
        assertEquals(List.of("ACSC", "PDNG"), submit(pacs008("old", old, transaction(later, "B01-2", "B02-2", "5"))));
    }

    @Test
    void whatTheFirstReleasePaidIsNotRejectedOnceItsPayeeHasMoved() throws Exception {
        list("account,payee,B02-9");
        String old = transaction(CompatibilityTest.PAID, "B01-1", "B02-9", "1250");

        assertEquals(List.of("PDNG"), submit(pacs008("old", old.replace("B02-9", "payee"))));
        assertEquals(List.of("RJCT AM05"), submit(pacs008("old", old)));
    }

    @Test
    void aLaterTwinThatWasPaidAloneIsNotPaidAgainUnderTheFirstId() throws Exception {
        payAtPlace(3, "moved", "B01-3");
        for (int resend = 0; resend < 2; resend++) {
            assertEquals(
                    List.of("RJCT AM05", "RJCT AM05"),
                    submit(pacs008("moved", twin("B01-3", "1"), twin("B01-3", "7"))));
        }
        assertEquals("99993.00", cluster.balance("B01-3"));
    }

    @Test
    void theMessageThatItWasPaidFromCanStillBeFinished() throws Exception {
        payAtPlace(2, "whole", "B01-4");
        submit(pacs008("whole", twin("B01-4", "1"), twin("B01-4", "7")));
        assertEquals("99992.00", cluster.balance("B01-4"));
    }

    /// As in a file of several banks that was made again with one transaction less, or one more.
    @ParameterizedTest
    @CsvSource({"39, B01-6", "41, B01-7"})
    void norIsOneThatHasMovedALittleInALongMessage(int place, String from) throws Exception {
        payAtPlace(40, "long " + place, from);
        var twins = new ArrayList<>(Collections.nCopies(place - 1, twin("B04-6", "1")));
        twins.add(twin(from, "7"));

        assertEquals(
                "RJCT AM05",
                submit(pacs008("long " + place, twins.toArray(String[]::new))).getLast());
        assertEquals("99993.00", cluster.balance(from));
    }

    /// Pays 7.00 as release 1.0.0 did, under the id of one twin.
    private void payAtPlace(int place, String messageId, String from) throws Exception {
        String message =
                pacs008(messageId, Collections.nCopies(place, twin(from, "7")).toArray(String[]::new));
        var twins = Pacs008.read(new ByteArrayInputStream(message.getBytes(UTF_8)), place)
                .messages()
                .getFirst()
                .transactions();
        cluster.run(
                        "pay " + from + " B02-3 7.00 --timeout 60 --id",
                        twins.getLast().id())
                .succeeded();
    }

    static String twin(String from, String amount) {
        return transaction(randomUUID(), from, "B02-3", amount).replaceAll("<UETR>.*</UETR>", "");
    }

    private List<String> submit(String message) throws Exception {
        return statuses(reportOn(message));
    }
}
