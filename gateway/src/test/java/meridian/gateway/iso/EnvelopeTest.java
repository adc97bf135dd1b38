package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EnvelopeTest {
    @Test
    void aVerdictIsToldByTheStartOfItsFirstMessage() {
        for (String verdict : List.of(
                "<FIToFIPmtStsRpt>",
                "<?xml version='1.0'?><e><!-- <FIToFICstmrCdtTrf> --><?x <FIToFICstmrCdtTrf>?><FIToFIPmtStsRpt>",
                "<e a='urn:FIToFICstmrCdtTrf'>x:FIToFICstmrCdtTrf<FIToFIPmtStsRpt><FIToFICstmrCdtTrf>",
                "<e><AppHdr/><d:Document xmlns:d='x'><d:FIToFIPmtStsRpt>"))
            assertTrue(Pacs008.beginsAsVerdict(verdict.getBytes(UTF_8)), verdict);
        for (String other : List.of(
                "", "<Document/>", "<!-- <FIToFIPmtStsRpt> --><PmtRtr>", "<FIToFICstmrCdtTrf><FIToFIPmtStsRpt>"))
            assertFalse(Pacs008.beginsAsVerdict(other.getBytes(UTF_8)), other);
    }

    /// `$` stands for a pacs.008, and one more stands beside each example.
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        <Document><LqdtyCdtTrf><MsgHdr><MsgId>L</MsgId></MsgHdr></LqdtyCdtTrf></Document> | 1 | camt.050 L
        <Document><Rct><MsgHdr><MsgId>R</MsgId></MsgHdr></Rct></Document>                 | 1 | Rct R
        <Document><SysEvtNtfctn><EvtInf/></SysEvtNtfctn></Document>                       | 1 | SysEvtNtfctn NOTPROVIDED
        <FIDrctDbt><GrpHdr><MsgId>D</MsgId></GrpHdr><CdtInstr/></FIDrctDbt>               | 1 | FIDrctDbt D
        <ReqToModfyPmt><Assgnmt><Id>A</Id></Assgnmt><Quoted>$</Quoted></ReqToModfyPmt>    | 1 | ReqToModfyPmt A
        <Document><Ntfctn><GrpHdr><MsgId>N</MsgId></GrpHdr>$</Ntfctn></Document>          | 1 | Ntfctn N
        <Document><AppHdr/><Body>$</Body><Signature/></Document>                          | 2 | ''
        <Batch><GrpHdr><MsgId>B</MsgId></GrpHdr>$</Batch>                                 | 2 | ''
        <Routing><MsgHdr><MsgId>H</MsgId></MsgHdr></Routing><Document/>                   | 1 | ''
        """)
    void aMessageOfAnyOtherTypeIsReportedAndNothingInItIsPaid(String beside, int paid, String reported) {
        String payment = Shorthand.message("", "");
        String xml = "<Envelope>" + payment + beside.replace("$", payment) + "</Envelope>";

        Document read = Pacs008.read(xml.getBytes(UTF_8), null, 10);

        assertEquals(paid, read.messages().size());
        assertEquals(
                reported,
                read.unhandled().stream()
                        .map(each -> each.type() + " " + each.id())
                        .collect(joining(", ")));
    }
}
