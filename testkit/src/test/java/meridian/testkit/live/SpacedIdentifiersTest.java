package meridian.testkit.live;

import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.withNoUetr;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.util.List;
import java.util.UUID;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Transactions with no UETR, whose identifiers a system on the way has spaced otherwise.
class SpacedIdentifiersTest extends LiveMessages {
    @ParameterizedTest
    @CsvSource({
        "B02-11, 'INV  12', 'INV 12'",
        "B02-12, 'INV 12', 'INV  12'",
        "B02-13, 'INV  12', 'INV   12'",
        "B02-14, 'INV 12\u00a0', 'INV 12 '"
    })
    void onlyTheFirstSpacingPays(String payee, String first, String second) throws Exception {
        String sent = pacs008(payee, withNoUetr(payee, first));
        String copy = pacs008(payee, withNoUetr(payee, second));
        assertEquals(List.of("ACSC"), submitted(sent));

        String report = reportOn(copy);
        assertEquals(List.of("PDNG"), statuses(report));
        assertTrue(report.contains("spaced_otherwise"), report);
        assertEquals(List.of("ACSC"), submitted(sent));
        assertEquals("100001.00", cluster.balance(payee));
    }

    @Test
    void twinsWaitWithTheirFirst() throws Exception {
        String twin = withNoUetr("B02-15", "E");
        assertEquals(List.of("ACSC", "ACSC"), submitted(pacs008("Jan  8", twin, twin)));

        assertEquals(List.of("PDNG", "PDNG"), submitted(pacs008("Jan 8", twin, twin)));
        assertEquals(List.of("PDNG", "PDNG"), submitted(pacs008("Jan   8", twin, twin)));
        assertEquals("100002.00", cluster.balance("B02-15"));
    }

    @Test
    void ofTwoSpacingsInOneMessageTheTidyOnePays() throws Exception {
        assertEquals(
                List.of("PDNG", "ACSC"),
                submitted(pacs008("two", withNoUetr("B02-16", "A  1"), withNoUetr("B02-17", "A 1"))));
    }

    @Test
    void aCopyInTheSameFileIsNotPaid() throws Exception {
        String both = pacs008("both", withNoUetr("B02-19", "A  1")) + pacs008("both", withNoUetr("B02-19", "A 1"));
        assertEquals(List.of("ACSC", "PDNG"), submitted("<File>" + both + "</File>"));
    }

    @Test
    @KnownBug("paid again")
    void norIsWhatAnEarlierReleasePaidWithSurplusSpacesPaidWithoutThem() throws Exception {
        var file = Files.writeString(dir.resolve("old.xml"), pacs008("old", withNoUetr("B02-18", "INV  12")));
        String row = cluster.run("submit --dry-run", file)
                .succeeded()
                .lines()
                .toList()
                .getLast();
        assertSays("applied", send("B01", UUID.fromString(row.split(",", -1)[0]), "B02-18", ""));

        submitted(pacs008("old", withNoUetr("B02-18", "INV 12")));
        assertEquals("100001.00", cluster.balance("B02-18"), "paid again");
    }

    private List<String> submitted(String message) throws Exception {
        return statuses(reportOn(message));
    }
}
