package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnExpiryTest {
    @Test
    void theEarlierOfATransactionsOwnExpiryAndItsMessagesCounts() {
        Message read = read(expiry(5), transaction(expiry(3)), transaction(""), transaction(expiry(7)));

        assertEquals(
                List.of(3000L, 5000L, 5000L),
                read.transactions().stream()
                        .map(each -> each.period().untilMs())
                        .toList());
    }

    @Test
    void oneWithNoOffsetHoldsUntilTheEarliestInstantThatItCanMean() {
        Message read = read("", transaction("<XpryDtTm>1970-01-01T14:00:03</XpryDtTm>"));

        assertEquals(
                new Period(Long.MIN_VALUE, 3000, 3000),
                read.transactions().getFirst().period());
    }

    private static Message read(String headersExpiry, String... transactions) {
        String xml = """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.14"><FIToFICstmrCdtTrf>
                <GrpHdr><MsgId>M</MsgId>%s<NbOfTxs>%d</NbOfTxs></GrpHdr>%s</FIToFICstmrCdtTrf></Document>
                """.formatted(headersExpiry, transactions.length, String.join("", transactions));
        return Pacs008.read(new ByteArrayInputStream(xml.getBytes(UTF_8)), transactions.length)
                .messages()
                .getFirst();
    }

    private static String expiry(int second) {
        return "<XpryDtTm>1970-01-01T00:00:0" + second + "Z</XpryDtTm>";
    }

    private static String transaction(String times) {
        return "<CdtTrfTxInf><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><AddtlDtTm>" + times
                + "</AddtlDtTm></CdtTrfTxInf>";
    }
}
