package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.util.HexFormat;
import java.util.List;
import meridian.protocol.crypto.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContentTest {
    private static final String MESSAGE = """
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>\
            <GrpHdr><MsgId>M1</MsgId><CreDtTm>2027-01-05T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>\
            <IntrBkSttlmDt>2027-01-06</IntrBkSttlmDt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\
            <CdtTrfTxInf><PmtId><UETR>5a1e0c3e-7b1d-4c55-9d0a-2f6b8e41c702</UETR></PmtId>\
            <IntrBkSttlmAmt Ccy="EUR">10.00</IntrBkSttlmAmt><Dbtr><Nm>René One</Nm></Dbtr>\
            <CdtrAgt><FinInstnId><BICFI>COBADEFF</BICFI></FinInstnId></CdtrAgt>\
            <RmtInf><Ustrd>Invoice 1.0</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>\
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        M1                                          | M2
        01-05T09                                    | 02-07T11
        </NbOfTxs>                                  | $0<CtrlSum>10</CtrlSum>
        ><                                          | '>  <!-- c -->  <'
        10.00                                       | +10.0
        5a1e0c3e                                    | 5A1E0C3E
        René One                                    | Rene&#x301;&#xA0;&#10; <![CDATA[One]]>
        BICFI                                       | BIC
        001.08                                      | 001.02
        <Dbtr>(.*)</Dbtr>                           | <p:Dbtr xmlns:p="urn:p">$1</p:Dbtr>
        (<IntrBkSttlmDt>.*</IntrBkSttlmDt>)(.*)<Dbtr> | $2$1<Dbtr>
        """)
    void aResendHasTheSameContentHoweverItIsWritten(String part, String replacement) {
        assertEquals(contentOf(MESSAGE), contentOf(changed(part, replacement)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        2027-01-06  | 2027-02-06
        René        | Renée
        Dbtr>       | UltmtDbtr>
        Invoice 1.0 | Invoice 1.00
        Invoice 1.0 | Invoice </Ustrd><Ustrd>1.0
        10.00       | 100.0
        EUR         | USD
        CLRG        | INDA
        </RmtInf>   | $0<SplmtryData><Envlp><Any a="1"/></Envlp></SplmtryData>
        """)
    void anythingElseThatATransactionSaysChangesIt(String part, String replacement) {
        assertNotEquals(contentOf(MESSAGE), contentOf(changed(part, replacement)));
    }

    /// A resend that has the version among its variants is left undecided in another one, and is not rejected.
    @ParameterizedTest
    @CsvSource({"08, 2026-01-01", "10, 2026"})
    void aTaxYearCannotBeComparedAcrossVersions(String version, String year) {
        String plain = MESSAGE.replace("001.08", "001." + version);
        String tax = "<Strd><TaxRmt><Rcrd><Prd><Yr>" + year + "</Yr></Prd></Rcrd></TaxRmt></Strd></RmtInf>";
        assertEquals(0, transactionOf(plain).variants().version());
        assertEquals(
                Integer.parseInt(version),
                transactionOf(plain.replace("</RmtInf>", tax)).variants().version());
    }

    /// Were this to change, every resend after an upgrade would be a duplicate. The values were worked out separately,
    /// from `docs/formats/gateway.md`.
    @Test
    void theContentAndItsSealAreFixed() {
        Seal seal = new SaltKeys(List.of(Hash.ZERO)).seal(contentOf(MESSAGE));
        assertEquals(
                "45ad540128bc105e05aa6f11dde82c63ccecd91bdf82cedc7c10b94ec6916392",
                contentOf(MESSAGE).toString());
        assertEquals("806116e2b7c6be8a989d83a35b024f69", seal.salt());
        assertEquals(
                "08015f4b5509cd27dea774919e46b79ce091b3e34f2285678072bed1ae7ad7fe",
                seal.reference().hex());
    }

    @Test
    void aSealOpensOnlyWithItsSaltAndItsContent() {
        Hash content = contentOf(MESSAGE);
        Seal seal = new SaltKeys(List.of(Hash.ZERO)).seal(content);
        Seal ofAnotherBank = new SaltKeys(List.of(new Hash(1, 0, 0, 0))).seal(content);
        byte[] salt = HexFormat.of().parseHex(seal.salt());
        assertTrue(Seal.binds(seal.reference(), salt, content));
        assertFalse(Seal.binds(seal.reference(), salt, contentOf(changed("René", "Rene"))));
        assertFalse(Seal.binds(seal.reference(), HexFormat.of().parseHex(ofAnotherBank.salt()), content));
    }

    private static String changed(String part, String replacement) {
        String changed = MESSAGE.replaceAll(part, replacement);
        assertNotEquals(MESSAGE, changed);
        return changed;
    }

    private static Hash contentOf(String document) {
        return transactionOf(document).content();
    }

    private static Message.Transaction transactionOf(String document) {
        return Pacs008.read(new ByteArrayInputStream(document.getBytes(UTF_8)), 1)
                .messages()
                .getFirst()
                .transactions()
                .getFirst();
    }
}
