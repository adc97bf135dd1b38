package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.TravellingMessages;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Copies of one pacs.008 transaction that have different ids are sent at the same moment, so that each gateway finds
/// the other's id unused. Gateway 0 is the bank's writer, and 1 its spare.
class RacingCopiesTest {
    private static final String UETR = "<UETR>" + new UUID(7, 7) + "</UETR>";

    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(1).banks(2).start();
    private final List<String> statuses = new ArrayList<>();
    private final long before;

    RacingCopiesTest() {
        consortium.runFor(ofSeconds(1));
        consortium.bank(0).addSpare();
        consortium.runFor(ofSeconds(1));
        before = payeesBalance();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "1, 0", "1, 1"})
    void copiesThatAreStampedOnTwoDaysPayOnce(int first, int second) {
        post(first, 12, transaction("", "1.00"));
        post(second, -12, transaction("", "1.00"));
        assertSettled(100, "ACSC", "ACSC");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aCopyThatHasGainedAUetrIsHeldBehindItsOriginal(int gateway) {
        post(gateway, 0, transaction("", "1.00"));
        post(gateway, 0, transaction(UETR, "1.00"));
        assertSettled(100, "ACSC", "PDNG");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void alsoWithinOneMessage(int gateway) {
        post(gateway, 0, transaction("", "1.00"), transaction(UETR, "1.00"));
        assertSettled(100, "ACSC", "PDNG");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anotherAmountUnderTheSameTxIdIsPaidInTheSameCall(int gateway) {
        post(gateway, 0, transaction("", "1.00"));
        post(gateway, 0, transaction(UETR, "2.00"));
        assertSettled(300, "ACSC", "ACSC");
    }

    private void assertSettled(long paid, String... expected) {
        consortium.runFor(ofSeconds(3));
        assertEquals(List.of(expected), statuses.stream().sorted().toList());
        assertEquals(paid, payeesBalance() - before);
    }

    private String transaction(String uetr, String amount) {
        return """
                <CdtTrfTxInf><PmtId><TxId>T</TxId>%s</PmtId><IntrBkSttlmAmt Ccy="%s">%s</IntrBkSttlmAmt>
                <DbtrAcct><Id><Othr><Id>payer</Id></Othr></Id></DbtrAcct>
                <DbtrAgt><FinInstnId><ClrSysMmbId><MmbId>%s</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>
                <CdtrAcct><Id><Othr><Id>payee</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>
                """.formatted(uetr, consortium.genesis().currency(), amount, consortium.bank(0));
    }

    private void post(int at, int zoneHours, String... transactions) {
        var now = Instant.ofEpochMilli(
                consortium.chain().commitAt(consortium.height()).timeMillis());
        String stamp = DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(now.atOffset(ZoneOffset.ofHours(zoneHours)));
        String message = """
                <FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>%d</NbOfTxs></GrpHdr>
                %s</FIToFICstmrCdtTrf>
                """.formatted(stamp, transactions.length, String.join("", transactions));
        var gateway = consortium.bank(0).gateways().get(at);
        TravellingMessages.send(
                gateway,
                message,
                ofSeconds(2),
                report -> Pattern.compile("<TxSts>(\\w+)<")
                        .matcher(report)
                        .results()
                        .forEach(status -> statuses.add(status.group(1))));
    }

    private long payeesBalance() {
        return consortium.bank(0).account(TravellingMessages.PAYEE).certifiedBalance();
    }
}
