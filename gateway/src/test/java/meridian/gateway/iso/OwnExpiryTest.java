package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnExpiryTest {
    @Test
    void theEarlierOfATransactionsOwnExpiryAndItsMessagesCounts() {
        String xml = """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.14"><FIToFICstmrCdtTrf>
                <GrpHdr><MsgId>M</MsgId>%s<NbOfTxs>3</NbOfTxs></GrpHdr>%s</FIToFICstmrCdtTrf></Document>
                """.formatted(expiry(5), transaction(expiry(3)) + transaction("") + transaction(expiry(7)));

        Message read = Pacs008.read(new ByteArrayInputStream(xml.getBytes(UTF_8)), 3)
                .messages()
                .getFirst();

        assertEquals(
                List.of(3000L, 5000L, 5000L),
                read.transactions().stream()
                        .map(each -> each.period().untilMs())
                        .toList());
    }

    private static String expiry(int second) {
        return "<XpryDtTm>1970-01-01T00:00:0" + second + "Z</XpryDtTm>";
    }

    private static String transaction(String times) {
        return "<CdtTrfTxInf><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><AddtlDtTm>" + times
                + "</AddtlDtTm></CdtTrfTxInf>";
    }
}
