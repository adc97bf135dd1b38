package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.TravellingMessages;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Sends pairs of transactions that differ as systems on the way make them differ: one after the other or at once, each
/// to the bank's writer or its spare.
class CopiesTest {
    private static final int PAIRS = 400;

    private enum Field {
        GIVEN,
        ABSENT,
        PLACEHOLDER;

        String of(String text) {
            return this == GIVEN ? text : this == ABSENT ? "" : "NOTPROVIDED";
        }
    }

    /// How one system writes a payment.
    private record Form(
            boolean hasUetr,
            Field txId,
            Field instrId,
            Field agent,
            boolean hasMemberId,
            boolean isDated,
            boolean isFlagged,
            boolean isRebulked,
            String spaces,
            String version) {
        static Form any(Dice dice) {
            List<Field> fields = List.of(Field.GIVEN, Field.GIVEN, Field.ABSENT, Field.PLACEHOLDER);
            boolean hasUetr = dice.chance(0.5);
            Field txId = dice.pick(fields);
            return new Form(
                    hasUetr,
                    txId,
                    dice.pick(fields),
                    dice.pick(fields),
                    dice.chance(0.3),
                    dice.chance(0.7),
                    (hasUetr || txId == Field.GIVEN) && dice.chance(0.2),
                    dice.chance(0.15),
                    dice.pick(List.of(" ", "  ")),
                    hasUetr || dice.chance(0.5) ? "08" : "02");
        }

        boolean sharesANameWith(Form other) {
            return (hasUetr && other.hasUetr) || (hasTxId() && other.hasTxId()) || isRebulked == other.isRebulked;
        }

        boolean hasTxId() {
            return txId == Field.GIVEN;
        }
    }

    /// What a payment is called.
    private record Names(UUID uetr, String txId, String bic, String messageId, String instrId, int daysAgo) {}

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void aCopyThatSharesANameWithItsOriginalPaysOnce(int rules) {
        new Run(rules).copies();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void twoPaymentsThatDifferInTheBestNameThatBothHaveBothPay(int rules) {
        new Run(rules).twoPayments();
    }

    /// Release 4.0.0 could not read its block.
    @ParameterizedTest
    @CsvSource({"3, 0", "4, 1"})
    void noLongSealIsOrderedBeforeTheSwitch(int rules, long paid) {
        var run = new Run(rules);
        var seal = new Reference("0801" + "00".repeat(30) + "a0" + "00".repeat(SealNames.CHECK_BYTES));
        var from = new AccountId(0, TravellingMessages.PAYER);
        var to = new AccountId(0, TravellingMessages.PAYEE);
        var _ = run.consortium
                .bank(0)
                .submit(new Operation.Transfer(new UUID(1, 1), from, to, 1, Operation.NO_DEADLINE, seal, false));
        run.consortium.runFor(ofSeconds(2));
        assertEquals(paid, run.payeesBalance() - run.before);
    }

    private static final class Run {
        private final Consortium consortium;
        private final Dice dice;
        private final long before;

        Run(int rules) {
            consortium = Simulation.withSeed(rules)
                    .rules(rules)
                    .cores(4)
                    .standbys(1)
                    .banks(2)
                    .start();
            dice = consortium.newDice();
            consortium.runFor(ofSeconds(1));
            consortium.bank(0).addSpare();
            consortium.runFor(ofSeconds(1));
            before = payeesBalance();
        }

        void copies() {
            for (int number = 0; number < PAIRS; ) {
                Form first = Form.any(dice);
                Form copy = Form.any(dice);
                boolean atOnce = dice.chance(0.5);
                if (!first.sharesANameWith(copy)) continue;
                Names names = names(number++);
                List<String> reports = send(xml(first, names), xml(copy, names), atOnce);
                List<String> places = reports.stream()
                        .map(report -> report.replaceAll("(?s).*(?:<ClrSysRef>| at )([0-9]+/[0-9]+).*", "$1"))
                        .toList();
                String story = first + " then " + copy + (atOnce ? " at once: " : ": ") + reports;
                assertTrue(reports.stream().anyMatch(report -> report.contains("ACSC")), story);
                assertEquals(places.getFirst(), places.getLast(), story);
            }
            assertEquals(PAIRS, payeesBalance() - before);
        }

        void twoPayments() {
            for (int number = 0; number < PAIRS; number++) {
                Form first = Form.any(dice);
                Form second = Form.any(dice);
                Names names = names(number);
                Names other = another(names, first, second);
                for (String report : send(xml(first, other), xml(second, names), dice.chance(0.5)))
                    assertTrue(report.contains("ACSC"), first + " as " + other + " then " + second + ": " + report);
            }
            assertEquals(2 * PAIRS, payeesBalance() - before);
        }

        private Names names(int number) {
            return new Names(new UUID(7, number), "T_" + number, "SPARDEFF", "M_" + number, "I_1", 0);
        }

        /// All but the best name that both have stay the same.
        private Names another(Names old, Form one, Form other) {
            if (one.hasUetr && other.hasUetr)
                return new Names(new UUID(8, dice.nextLong()), old.txId, old.bic, old.messageId, old.instrId, 0);
            if (one.hasTxId() && other.hasTxId()) {
                if (Stream.of(one, other).allMatch(each -> each.isDated && !each.isFlagged) && dice.chance(0.5))
                    return new Names(old.uetr, old.txId, old.bic, old.messageId, old.instrId, 1);
                if (one.agent == Field.GIVEN && other.agent == Field.GIVEN)
                    return new Names(old.uetr, old.txId, "OTHRDEFF", old.messageId, old.instrId, 0);
                return new Names(old.uetr, old.txId + "b", old.bic, old.messageId, old.instrId, 0);
            }
            if (one.instrId == Field.GIVEN && other.instrId == Field.GIVEN)
                return new Names(old.uetr, old.txId, old.bic, old.messageId, "I_2", 0);
            return new Names(old.uetr, old.txId, old.bic, old.messageId + "b", old.instrId, 0);
        }

        private List<String> send(String first, String second, boolean atOnce) {
            var reports = new ArrayList<String>();
            TravellingMessages.send(dice.pick(consortium.bank(0).gateways()), first, ofSeconds(5), reports::add);
            if (atOnce) consortium.runFor(ofMillis(dice.nextInt(3)));
            else consortium.await("the first report", () -> reports.size() == 1);
            TravellingMessages.send(dice.pick(consortium.bank(0).gateways()), second, ofSeconds(5), reports::add);
            consortium.await("both reports", () -> reports.size() == 2);
            return reports;
        }

        private String xml(Form form, Names names) {
            var now = Instant.ofEpochMilli(
                    consortium.chain().commitAt(consortium.height()).timeMillis());
            String bank = tag("ClrSysMmbId", tag("MmbId", consortium.bank(0).toString()));
            String agent = switch (form.agent) {
                case GIVEN ->
                    tag("BICFI", names.bic) + tag("ClrSysMmbId", tag("MmbId", form.hasMemberId ? "7" + names.bic : ""));
                case ABSENT -> tag("Nm", "Sparkasse");
                case PLACEHOLDER -> tag("Othr", tag("Id", "NOTPROVIDED"));
            };
            // Version 2 of the rules has no register, so the debtor's agent must be the bank itself.
            if (consortium.genesis().rulesVersion() == 2) agent = bank;
            String ids = tag("InstrId", form.instrId.of(names.instrId))
                    + tag("EndToEndId", "INV_12")
                    + tag("TxId", form.txId.of(names.txId))
                    + tag("UETR", form.hasUetr ? names.uetr.toString() : "");
            LocalDate day = LocalDate.ofInstant(now, ZoneOffset.UTC).minusDays(names.daysAgo);
            return """
                    <Env>%s<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.%s"><FIToFICstmrCdtTrf>
                    <GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs>
                    <InstgAgt><FinInstnId>%s</FinInstnId></InstgAgt></GrpHdr>
                    <CdtTrfTxInf><PmtId>%s</PmtId><IntrBkSttlmAmt Ccy="%s">0.01</IntrBkSttlmAmt>%s
                    <DbtrAcct><Id><Othr><Id>payer</Id></Othr></Id></DbtrAcct>
                    <DbtrAgt><FinInstnId>%s</FinInstnId></DbtrAgt>
                    <CdtrAcct><Id><Othr><Id>payee</Id></Othr></Id></CdtrAcct>
                    </CdtTrfTxInf></FIToFICstmrCdtTrf></Document></Env>
                    """.formatted(
                            tag("AppHdr", tag("PssblDplct", form.isFlagged ? "true" : "")),
                            form.version,
                            names.messageId + (form.isRebulked ? "-again" : ""),
                            now,
                            bank,
                            ids,
                            consortium.genesis().currency(),
                            tag("IntrBkSttlmDt", form.isDated ? day.toString() : ""),
                            agent)
                    .replace("_", form.spaces);
        }

        private static String tag(String name, String content) {
            return content.isEmpty() ? "" : "<" + name + ">" + content + "</" + name + ">";
        }

        private long payeesBalance() {
            return consortium.bank(0).account(TravellingMessages.PAYEE).certifiedBalance();
        }
    }
}
