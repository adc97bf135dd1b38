package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import org.junit.jupiter.api.Test;

/// The payee's gateway works the seal out from what it is sent, so a cutting must have its transaction's content.
class CuttingsTest {
    private static List<String> assertSameContents(byte[] document) {
        Posted posted = Pacs008.readAndKeep(document, null, 100);
        List<Hash> cut = posted.cuttings().stream()
                .flatMap(each -> contentsOf(Pacs008.read(each, null, 1)))
                .toList();
        assertEquals(contentsOf(posted.document()).toList(), cut);
        return posted.cuttings().stream().map(each -> new String(each, UTF_8)).toList();
    }

    private static Stream<Hash> contentsOf(Document document) {
        return document.messages().stream()
                .flatMap(message -> message.transactions().stream())
                .map(Message.Transaction::content);
    }

    @Test
    void aCuttingKeepsAllThatItsTransactionSaysAndNothingOfAnother() {
        List<String> cuttings = assertSameContents("""
                <?xml version="1.0" encoding="ISO-8859-1"?>
                <e:Env xmlns:e="urn:envelope" xmlns:p="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><p:Document><p:FIToFICstmrCdtTrf>
                  <p:GrpHdr><p:MsgId>M</p:MsgId><p:NbOfTxs>2</p:NbOfTxs><p:CtrlSum>778</p:CtrlSum></p:GrpHdr>
                  <p:CdtTrfTxInf><p:PmtId><p:TxId>1</p:TxId></p:PmtId><p:IntrBkSttlmAmt Ccy="EUR">1</p:IntrBkSttlmAmt>
                    <p:Dbtr><p:Nm>Zoë<!-- c --> <![CDATA[<&]]>]]&gt;</p:Nm></p:Dbtr>
                    <p:SplmtryData><e:Own e:kind="a&quot;" xml:lang="da">one <bare/> two</e:Own></p:SplmtryData></p:CdtTrfTxInf>
                  <p:CdtTrfTxInf><p:PmtId><p:TxId>2</p:TxId></p:PmtId><p:IntrBkSttlmAmt Ccy="EUR">777</p:IntrBkSttlmAmt></p:CdtTrfTxInf>
                </p:FIToFICstmrCdtTrf></p:Document></e:Env>
                """.getBytes(StandardCharsets.ISO_8859_1));

        assertTrue(cuttings.getFirst().contains("<Nm>Zoë &lt;&amp;"), cuttings.getFirst());
        assertFalse(cuttings.getFirst().contains("77"));
    }

    @Test
    void soDoesThatOfEachPublicSampleAndEachPublicVerdictIsRead() throws IOException {
        Path samples = Path.of("../../shared/iso20022");
        assumeTrue(Files.isDirectory(samples), "../shared/iso20022 is missing");
        int cuttings = 0;
        int verdicts = 0;
        try (var files = Files.walk(samples)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".xml")).toList()) {
                cuttings += assertSameContents(Files.readAllBytes(file)).size();
                for (Posted.Other other :
                        Pacs008.readAndKeep(Files.readAllBytes(file), null, 100).others()) {
                    if (other.type().startsWith(SystemVerdict.TYPE))
                        verdicts += assertDoesNotThrow(() -> SystemVerdict.allIn(other.element()), file.toString())
                                .size();
                }
            }
        }
        assertTrue(cuttings >= 15 && verdicts >= 5, cuttings + " and " + verdicts);
    }
}
