package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/// Messages whose ids hold no seal, on the ledger that release 1.0.0 recorded for [CompatibilityTest].
class UnsealedTransfersTest extends LiveMessages {
    @Override
    LiveCluster open() throws Exception {
        return LiveCluster.reopen(unpack(CompatibilityTest.ARCHIVE));
    }

    @BeforeAll
    void switchRules() throws Exception {
        cluster.run("propose rules 4 --in 2s --enact").succeeded();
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
        assertEquals(List.of("PDNG"), submit(pacs008("old", old)));
    }

    static String twin(String from, String amount) {
        return transaction(randomUUID(), from, "B02-3", amount).replaceAll("<UETR>.*</UETR>", "");
    }

    private List<String> submit(String message) throws Exception {
        return statuses(reportOn(message));
    }
}
