package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.BiFunction;
import meridian.gateway.json.Invalid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// No document grows far beyond its own size as it is read or passed on.
class SwellingTest {
    /// Eighteen letters, once it is normalised.
    private static final String LIGATURE = "\ufdfa";

    private static Posted read(String root, String declarations, String more) {
        return Pacs008.readAndKeep("""
                <Document %2$s><%1$s><GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
                <CdtTrfTxInf><PmtId><TxId>1</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>%3$s</CdtTrfTxInf>
                </%1$s></Document>""".formatted(root, declarations, more).getBytes(UTF_8), null, 1);
    }

    private static Posted payment(String declarations, String more) {
        return read(Kind.PAYMENT.root, declarations, more);
    }

    private static String prefixOfLength(int length) {
        return "xmlns:a='" + "x".repeat(length) + "'";
    }

    private static void assertRefused(String cause, Executable reading) {
        String said = String.valueOf(assertThrows(Invalid.class, reading).getMessage());
        assertTrue(said.contains(cause), said);
    }

    @Test
    void aNamespaceHasABoundedName() {
        assertEquals(1, payment(prefixOfLength(512), "<a:e/>").cuttings().size());
        assertRefused("namespace", () -> payment(prefixOfLength(513), "<a:e/>"));
        assertRefused("namespace", () -> payment("", "<SplmtryData><a:e " + prefixOfLength(513) + "/></SplmtryData>"));
        assertRefused("namespace", () -> payment(prefixOfLength(513), "<e a:b=''/>"));
    }

    @Test
    void aNamespaceThatEveryElementRepeatsIsNotWrittenWithoutEnd() {
        String elements = "<a:e/>".repeat(100_000);
        assertRefused("200 KiB", () -> payment(prefixOfLength(500), elements).cuttings());
        assertRefused(
                "24 MiB",
                () -> read(Kind.BANK_TRANSFER.root, prefixOfLength(500), elements)
                        .recast());
    }

    @ParameterizedTest
    @CsvSource({
        "FIToFIPmtStsRpt, OrgnlGrpInfAndSts, TxInfAndSts",
        "FIToFIPmtStsRpt, GrpHdr, TxInfAndSts",
        "FIToFIPmtStsRpt, GrpHdr, OrgnlGrpInfAndSts",
        "FIToFIPmtStsReq, OrgnlGrpInf, TxInf",
        "PmtRtr, OrgnlGrpInf, TxInf",
        "FICdtTrf, GrpHdr, CdtTrfTxInf"
    })
    void whatRowsShareCountsOnceForEachOfThem(String root, String shared, String row) {
        BiFunction<String, Integer, Posted> read = (content, rows) -> Pacs008.readAndKeep(
                "<%1$s><%2$s>%3$s</%2$s>%4$s</%1$s>"
                        .formatted(root, shared, content, ("<" + row + "/>").repeat(rows))
                        .getBytes(UTF_8),
                null,
                1);

        assertEquals(5000, SharedParts.rowsIn(read.apply("<Id>" + "Q".repeat(4000) + "</Id>", 5000)));
        assertRefused("24 MiB", () -> read.apply("<Id>" + "Q".repeat(900_000) + "</Id>", 500));
        assertRefused("24 MiB", () -> read.apply("<Id/>".repeat(100_000), 500));
    }

    @Test
    void noStatusKeepsTheWholeOfAnIdentifierThatIsTooLong() {
        String report = "<FIToFIPmtStsRpt><OrgnlGrpInfAndSts><OrgnlMsgId>" + "Q".repeat(100_000)
                + "</OrgnlMsgId></OrgnlGrpInfAndSts>" + "<TxInfAndSts/>".repeat(100) + "</FIToFIPmtStsRpt>";

        List<SystemVerdict> statuses = SystemVerdict.allIn(Pacs008.readAndKeep(report.getBytes(UTF_8), null, 1)
                .others()
                .getFirst()
                .message());

        assertEquals(100, statuses.size());
        assertTrue(statuses.stream().allMatch(each -> each.messageId().length() < 1000));
    }

    @Test
    void aTextOfLigaturesIsReadOnlyAtALengthThatTheStandardAllows() {
        assertEquals(
                1,
                payment("", "<Nm>" + LIGATURE.repeat(140) + "</Nm>").cuttings().size());
        assertRefused("ligatures", () -> payment("", "<Nm>" + LIGATURE.repeat(100_000) + "</Nm>"));
    }
}
