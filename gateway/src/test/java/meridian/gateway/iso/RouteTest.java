package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.gateway.iso.Shorthand.agent;
import static meridian.gateway.iso.Shorthand.at;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.gateway.iso.Message.Transaction;
import meridian.protocol.operation.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteTest {
    @ParameterizedTest
    @CsvSource({"CLRG, false", "'', false", "COVE, true", "cove, true", "INDA, false", "INGA, false"})
    void onlyACoveredPaymentSettlesElsewhere(String method, boolean isElsewhere) {
        assertEquals(
                isElsewhere,
                read(at("SttlmInf/SttlmMtd", method), "").getFirst().route().settlesElsewhere());
    }

    /// An empty deadline stands for none.
    @ParameterizedTest
    @CsvSource(textBlock = """
        INST,     '',   AccptncDtTm,           1970-01-01T00:00:01Z,      8000
        '',       INST, AccptncDtTm,           1970-01-01T01:00:01+01:00, 8000
        INSTNT01, '',   AddtlDtTm/AccptncDtTm, 1970-01-01T00:00:01.5Z,    8500
        INST,     '',   AccptncDtTm,           1970-01-01T14:00:01,       8000
        INST,     CORE, AccptncDtTm,           1970-01-01T00:00:01Z,
        '',       '',   AccptncDtTm,           1970-01-01T00:00:01Z,
        INST,     '',   AccptncDtTm,           '',
        """)
    void anInstantPaymentEndsSevenSecondsAfterItWasAccepted(
            String ofGroup, String own, String element, String accepted, Long deadlineMs) {
        Transaction read = read(
                        at("PmtTpInf/LclInstrm/Cd", ofGroup), at("PmtTpInf/LclInstrm/Cd", own) + at(element, accepted))
                .getFirst();

        assertEquals(
                deadlineMs == null ? Operation.NO_DEADLINE : deadlineMs,
                read.route().limit(read.period(), Route.INSTANT_LIMIT).untilMs());
    }

    @Test
    void aTransactionsOwnAgentComesBeforeItsHeadersAndIsNotCarriedOver() {
        String debtor = agent("DbtrAgt", "member=debtors");
        List<Transaction> read =
                read(agent("InstgAgt", "member=headers"), agent("InstgAgt", "member=own") + debtor, debtor);

        assertEquals("own", read.getFirst().route().payerAgent().memberId());
        assertEquals("headers", read.getLast().route().payerAgent().memberId());
        assertEquals("debtors", read("", debtor).getFirst().route().payerAgent().memberId());
    }

    /// Release 3.0.0 paid such messages, so they must still get their status.
    @Test
    void aTermThatIsTooLongOrGivenTwiceNamesNothingAndRefusesNothing() {
        Route route = read("", agent("InstgAgt", "member=1 member=2") + agent("InstdAgt", "member=" + "9".repeat(300)))
                .getFirst()
                .route();

        assertEquals("(unreadable)", route.payerAgent().memberId());
        assertEquals("(unreadable)", route.payeeAgent().memberId());
    }

    private static List<Transaction> read(String header, String... transactions) {
        byte[] xml = Shorthand.message(header, transactions).getBytes(UTF_8);
        return Pacs008.read(xml, null, transactions.length)
                .messages()
                .getFirst()
                .transactions();
    }
}
