package meridian.testkit.live;

import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.live.UnsealedTransfersTest.twin;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Release 1.0.0 has paid 7.00 from each of several accounts, by a twin far behind an unused first id.
/// `scripts/make-twins-fixture` has their places and messages.
class FarTwinsTest extends LiveMessages {
    private static final String HELD = "PDNG before_cut_over";

    @Override
    LiveCluster open() throws Exception {
        return LiveCluster.reopen(unpack(Path.of("src/test/fixtures/1.0.0-twins.zip")));
    }

    @BeforeAll
    void switchRules() throws Exception {
        cluster.run("propose rules 4 --in 2s --enact").succeeded();
    }

    @ParameterizedTest
    @CsvSource({"far, B01-1", "farther, B01-2", "last, B01-3"})
    void oneIsNotPaidAgainUnderTheFirstId(String messageId, String from) throws Exception {
        assertEquals(HELD, submitAt(1, messageId, twin(from, "7")));
        assertEquals("99993.00", cluster.balance(from), "paid again");
    }

    @Test
    void norIsOneWhoseIdentifiersGrowWhenTheyAreNormalised() throws Exception {
        assertEquals(HELD, submitAt(1, "&#xFDFA;".repeat(35), twin("B01-4", "7")));
        assertEquals("99993.00", cluster.balance("B01-4"));
    }

    @Test
    void norIsOneWhosePayeeHasMoved() throws Exception {
        list("account,payee,B02-9");

        assertEquals(HELD, submitAt(1, "listed", twin("B01-6", "7").replace("B02-3", "payee")));
        assertEquals("99993.00", cluster.balance("B01-6"));
    }

    @Test
    void norIsOneInAnotherPlace() throws Exception {
        assertEquals(HELD, submitAt(3, "two requests", twin("B01-7", "7")));
        assertEquals("99993.00", cluster.balance("B01-7"));
    }

    @Test
    void oneThatIsStillInItsPlaceReplays() throws Exception {
        assertEquals("ACSC", submitAt(40, "whole", twin("B01-5", "7")));
        assertEquals("99993.00", cluster.balance("B01-5"));
    }

    /// Returns the status of a twin that has others before it.
    private String submitAt(int place, String messageId, String twin) throws Exception {
        var twins = new ArrayList<>(Collections.nCopies(place - 1, twin("B01-9", "0.01")));
        twins.add(twin);
        return lastStatus(messageId, twins);
    }

    private String lastStatus(String messageId, List<String> transactions) throws Exception {
        String report = reportOn(pacs008(messageId, transactions.toArray(String[]::new)));
        String status = "<TxInfAndSts>";
        return statusesWithReasons(
                        report.substring(0, report.indexOf(status)) + report.substring(report.lastIndexOf(status)))
                .getFirst();
    }
}
