package meridian.testkit.iso;

import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.xml.sax.SAXException;

class IsoSchemasTest {
    @Test
    void everyReportThatATestReadsIsValidatedByItsSchema() throws Exception {
        assumeTrue(
                IsoDocuments.hasSchemas(),
                "../shared/iso20022/xsd is missing, so no test validates a pacs.002 or camt.053");
        String sound = pacs008("M", transaction(UUID.randomUUID(), "B01-1", "B02-1", "1.00"));

        assertEquals(List.of("M"), select(sound, "pacs.008.001.08", "//MsgId", "."));
        assertThrows(SAXException.class, () -> select(sound.replace("SLEV", "?"), "pacs.008.001.08", "//MsgId", "."));
        for (String schema : List.of("pacs.002.001.10", "camt.053.001.08")) {
            String empty = "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:" + schema + "'/>";
            String said = assertThrows(SAXException.class, () -> select(empty, schema, "/", "."))
                    .toString();
            assertTrue(said.contains("is not complete"), said);
        }
    }
}
