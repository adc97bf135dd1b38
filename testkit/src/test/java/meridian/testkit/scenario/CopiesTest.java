package meridian.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.ShortForms;
import meridian.protocol.act.Change;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.protocol.roster.Roster;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.TravellingMessages;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Sends pairs of transactions that differ as systems on the way make them differ: one after the other or at once, each
/// to the bank's writer or its spare.
class CopiesTest {
    private static final int PAIRS = 400;
    private static final AccountId FROM = new AccountId(0, TravellingMessages.PAYER);
    private static final AccountId TO = new AccountId(0, TravellingMessages.PAYEE);

    private enum Field {
        GIVEN,
        ABSENT,
        PLACEHOLDER;

        String of(String text) {
            return this == GIVEN ? text : this == ABSENT ? "" : "NOTPROVIDED";
        }
    }

    /// Which of its identifiers an agent is given by.
    private enum Spelling {
        BIC,
        BIC_AND_MEMBER_ID,
        BRANCH,
        MEMBER_ID,
        OTHER_ID,
        NAME,
        PLACEHOLDER;

        String of(String bic) {
            return switch (this) {
                case BIC -> tag("BICFI", bic);
                case BIC_AND_MEMBER_ID -> BIC.of(bic) + MEMBER_ID.of(bic);
                case BRANCH -> BIC.of(bic + "500");
                case MEMBER_ID -> tag("ClrSysMmbId", tag("MmbId", "7" + bic));
                case OTHER_ID -> tag("Othr", tag("Id", "8" + bic));
                case NAME -> tag("Nm", "Sparkasse");
                case PLACEHOLDER -> tag("Othr", tag("Id", "NOTPROVIDED"));
            };
        }

        boolean identifies() {
            return this != NAME && this != PLACEHOLDER;
        }

        boolean canDisagreeWith(Spelling other) {
            return identifies() && best() == other.best();
        }

        private Spelling best() {
            return this == BIC_AND_MEMBER_ID ? BIC : this;
        }
    }

    /// How one system writes a payment.
    private record Form(
            boolean hasUetr,
            Field txId,
            Field instrId,
            Spelling agent,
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
                    dice.chance(0.3) ? Spelling.BIC : dice.pick(List.of(Spelling.values())),
                    dice.chance(0.7),
                    (hasUetr || txId == Field.GIVEN) && dice.chance(0.2),
                    dice.chance(0.15),
                    dice.pick(List.of(" ", "  ")),
                    hasUetr || dice.chance(0.5) ? "08" : "02");
        }

        boolean sharesANameWith(Form other) {
            return (hasUetr && other.hasUetr) || (hasTxId() && other.hasTxId()) || isRebulked == other.isRebulked;
        }

        boolean outweighsTheUetrOf(Form other) {
            return hasUetr && other.hasUetr && hasTxId() && other.hasTxId() && (isFlagged || other.isFlagged);
        }

        boolean isNamed() {
            return hasUetr || hasTxId();
        }

        boolean hasTxId() {
            return txId == Field.GIVEN;
        }
    }

    /// What a payment is called.
    private record Names(
            UUID uetr, String txId, String bic, String messageId, String instrId, int daysAgo, long cents) {
        Names withUetr(UUID other) {
            return new Names(other, txId, bic, messageId, instrId, daysAgo, cents);
        }
    }

    /// One transaction of a message.
    private record Written(Form form, Names names) {}

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aCopyThatSharesANameWithItsOriginalPaysOnce(int rules) {
        new Run(rules).copies();
    }

    @Test
    void soDoesOneWhoseOriginalWasPaidWithAShortSeal() {
        new Run(3, false).copiesOfShortSeals();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void twoPaymentsThatDifferInTheBestNameThatBothHaveBothPay(int rules) {
        new Run(rules).twoPayments();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void allOfABulkPayAndNoneAgainHoweverItsNeighboursAreNamed(int rules) {
        new Run(rules).bulks();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aCopyOfTheRetryOfADeclinedPaymentPaysOnce(int rules) {
        new Run(rules).retries();
    }

    @ParameterizedTest
    @CsvSource({"3, true", "4, false", "5, true", "5, false"})
    void noCopyOfARejectedPaymentPays(int rules, boolean isDeclined) {
        new Run(rules).copiesOfRejections(isDeclined);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesTheCopyOfItsResendInAnotherMessage(boolean isDeclined) {
        var run = new Run(5);
        Form byUetr = Run.plain(true, Field.ABSENT, Field.GIVEN, Spelling.BIC);
        String sent = run.xml(byUetr, run.names(1));
        if (isDeclined) run.change(Kind.FREEZE);
        for (String each : List.of(sent, sent.replace("M 1", "N")))
            assertTrue(run.send(isDeclined ? each : Run.flawed(each)).contains("RJCT"));
        if (isDeclined) run.change(Kind.UNFREEZE);

        String report = run.send(sent.replace("M 1", "N").replaceAll("<UETR>.*</UETR>", ""));
        assertTrue(report.contains("one like it was rejected at"), report);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesTheCopyOfARejectionThatAnEarlierReleaseIndexed(boolean isDeclined) {
        var run = new Run(4);
        String sent = run.xml(Run.plain(true, Field.GIVEN, Field.GIVEN, Spelling.BIC), run.names(1));
        if (isDeclined) run.change(Kind.FREEZE);
        assertTrue(run.send(isDeclined ? sent : Run.flawed(sent)).contains("RJCT"));
        if (isDeclined) run.change(Kind.UNFREEZE);
        // A kill may take the index back, and what is fetched again has its names.
        for (int i = 0; i < 200; i++) run.change(Kind.UNFREEZE);
        run.consortium.runFor(ofSeconds(3));
        for (var gateway : run.consortium.bank(0).gateways()) {
            gateway.takeIndexOfAnEarlierRelease();
            gateway.start();
        }
        run.consortium.runFor(ofSeconds(5));

        String report = run.send(sent.replaceAll("<UETR>.*</UETR>", ""));
        assertTrue(report.contains("one like it was rejected at"), report);
        assertEquals(0, run.payeesBalance() - run.before);
    }

    @Test
    @KnownBug("expected: <0> but was: <1>")
    void norDoesTheCopyOfWhatAnEarlierReleaseRejected() {
        var run = new Run(4);
        String sent = run.xml(Run.plain(true, Field.GIVEN, Field.GIVEN, Spelling.BIC), run.names(1));
        Seal seal = new SaltKeys(List.of(Hash.ZERO)).seal(Run.read(sent).content());
        run.carryOut(new Operation.Cancel(run.names(1).uetr, seal.rejecting(Obstacle.PAYEE_SILENT)));
        assertTrue(run.send(sent).contains("AB05"));
        var _ = run.send(sent.replaceAll("<UETR>.*</UETR>", ""));

        ExpectedFailure.promise(() -> assertEquals(0, run.payeesBalance() - run.before));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFlaggedCopyWithAnotherUetrPaysOnceUnlessItIsSentWithNoFlag(boolean comesFirst) {
        var run = new Run(5);
        String original = run.xml(Run.plain(true, Field.GIVEN, Field.GIVEN, Spelling.BIC), run.names(1));
        var flagged = new Form(true, Field.GIVEN, Field.GIVEN, Spelling.BIC, true, true, true, " ", "08");
        String copy = run.xml(flagged, run.names(1).withUetr(new UUID(8, 1)));

        assertTrue(run.send(comesFirst ? copy : original).contains("ACSC"));
        assertTrue(run.send(comesFirst ? original : copy).contains("one like it has paid"));
        assertEquals(1, run.payeesBalance() - run.before);
        if (!comesFirst)
            assertTrue(run.send(copy.replaceAll("<AppHdr>.*</AppHdr>", "")).contains("ACSC"));
    }

    @Test
    void aNewTryOfAFlaggedRejectionPays() {
        var run = new Run(5);
        var flagged = new Form(true, Field.GIVEN, Field.GIVEN, Spelling.BIC, true, true, false, " ", "08");
        assertTrue(run.send(Run.flawed(run.xml(flagged, run.names(1)))).contains("RJCT"));

        Form plain = Run.plain(true, Field.GIVEN, Field.GIVEN, Spelling.BIC);
        assertTrue(run.send(run.xml(plain, run.names(1).withUetr(new UUID(8, 1))))
                .contains("ACSC"));
    }

    @Test
    void ofAFlawedAndASoundCopyAtOnceOnlyOneIsFinal() {
        new Run(5).racesWithRejections();
    }

    @Test
    void aCopyOfWhatTheFourthReleasePaidIsNotPaid() {
        new Run(3).copiesOfTheFourthRelease();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIsOneThatHasTradedAnIdentifierAndIsStampedAnewButOneThatSaysItIsAnotherIs(boolean hasGainedAUetr) {
        new Run(3).tradedCopiesOfTheFourthRelease(hasGainedAUetr);
    }

    /// That release left no mark of a missing date. Its original is stamped today.
    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void norIsOneThatHasGainedADateBesideItsOriginalsStamp(int daysAgo) {
        var run = new Run(3);
        var agent = new AgentEntry(
                AgentKey.bic("SPARDEFF"),
                AgentEntry.EARLIEST,
                run.consortium.bank(0).toString());
        run.register(List.of(agent));
        var names = new Names(new UUID(7, 1), "T_1", "SPARDEFF", "M_1", "", daysAgo, 1);
        run.payAsTheFourthReleaseDid(
                new Form(false, Field.GIVEN, Field.ABSENT, Spelling.BIC, false, false, false, " ", "08"), names);
        run.consortium.runFor(ofSeconds(1));
        String report = run.send(run.xml(Run.plain(false, Field.GIVEN, Field.ABSENT, Spelling.BIC), names));
        assertTrue(report.contains("possible_duplicate"), report);
        assertEquals(1, run.payeesBalance() - run.before);
    }

    @Test
    void whatThatReleasePaidIsNotPaidAgainForSayingThatItIsNoCopy() {
        var run = new Run(3);
        var names = new Names(new UUID(7, 1), "T_1", "SPARDEFF", "M_1", "NOTACOPY", 0, 1);
        run.payAsTheFourthReleaseDid(Run.plain(false, Field.GIVEN, Field.ABSENT, Spelling.BIC), names);
        var _ = run.send(run.xml(Run.plain(true, Field.GIVEN, Field.GIVEN, Spelling.BIC), names));
        assertEquals(1, run.payeesBalance() - run.before);
    }

    @ParameterizedTest
    @CsvSource({"2, 0, false", "31, 0, true", "0, 2, true", "0, 300, false"})
    void aCopyThatHasLostTheDateOfWhatTheFifthReleasePaidIsHeld(int datedAgo, int stampedAgo, boolean hadUetr) {
        var run = new Run(4);
        String copy = run.undatedCopyOfTheFifthRelease(datedAgo, stampedAgo, hadUetr);

        assertTrue(run.send(copy).contains("possible_duplicate"));
        assertEquals(1, run.payeesBalance() - run.before);
        assertTrue(run.send(copy.replace("<InstrId>", "<InstrId>NOTACOPY")).contains("ACSC"));
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "7, 0", "0, 2", "0, 31"})
    void soIsOneThatHasChangedInAnyOtherWayToo(int datedAgo, int stampedAgo) {
        new Run(4).changedUndatedCopiesOfTheFifthRelease(datedAgo, stampedAgo);
    }

    @Test
    @KnownBug("expected: <1> but was: <2>")
    void soIsOneWhoseOriginalWasDatedOverAMonthBeforeItsStamp() {
        var run = new Run(4);
        var _ = run.send(run.undatedCopyOfTheFifthRelease(32, 0, false));

        ExpectedFailure.promise(() -> assertEquals(1, run.payeesBalance() - run.before));
    }

    @Test
    void aSealHasRoomForTheLastOfItsNames() {
        new Run(4).mostNames();
    }

    /// Release 4.0.0 could not read its block.
    @ParameterizedTest
    @CsvSource({"3, 0", "4, 1"})
    void noLongSealIsOrderedBeforeTheSwitch(int rules, long paid) {
        var run = new Run(rules, false);
        var seal = new Reference("0801" + "00".repeat(30) + "a0" + "00".repeat(SealNames.CHECK_BYTES));
        var _ = run.consortium
                .bank(0)
                .submit(new Operation.Transfer(new UUID(1, 1), FROM, TO, 1, Operation.NO_DEADLINE, seal, false));
        run.consortium.runFor(ofSeconds(2));
        assertEquals(paid, run.payeesBalance() - run.before);
    }

    private static String tag(String name, String content) {
        return content.isEmpty() ? "" : "<" + name + ">" + content + "</" + name + ">";
    }

    private static final class Run {
        private final Consortium consortium;
        private final Dice dice;
        private final long before;

        /// On a ledger that was founded under this version of the rules, and has switched since.
        Run(int rules) {
            this(rules, rules < FourthRules.VERSION);
        }

        Run(int rules, boolean switches) {
            consortium = Simulation.withSeed(rules)
                    .rules(rules)
                    .cores(4)
                    .standbys(1)
                    .banks(2)
                    .start();
            dice = consortium.newDice();
            consortium.runFor(ofSeconds(1));
            if (switches) Plots.switchRules(consortium, FourthRules.VERSION);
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

        void copiesOfShortSeals() {
            var earlier = new ShortForms(consortium.genesis(), new SaltKeys(List.of(Hash.ZERO)));
            List<Form> originals =
                    Stream.generate(() -> Form.any(dice)).limit(PAIRS).toList();
            for (int number = 0; number < PAIRS; number++) {
                var written = earlier.of(xml(originals.get(number), names(number)), FROM, TO, Operation.NO_DEADLINE);
                carryOut(written.getFirst());
                // The first name is in the seal, so a writer signs no pointer for it.
                written.stream().skip(2).forEach(this::carryOut);
            }
            Plots.switchRules(consortium, FourthRules.VERSION);
            for (int number = 0; number < PAIRS; number++) {
                Form copy = copyOf(originals.get(number));
                String report = send(xml(copy, names(number)));
                String story = originals.get(number) + " then " + copy + ": " + report;
                assertTrue(report.matches("(?s).*(<ClrSysRef>| at )[0-9]+/[0-9]+.*"), story);
                assertEquals(PAIRS, payeesBalance() - before, story);
            }
        }

        void twoPayments() {
            for (int number = 0; number < PAIRS; number++) {
                Form first = Form.any(dice);
                Form second = Form.any(dice);
                while (first.outweighsTheUetrOf(second)) second = Form.any(dice);
                Names names = names(number);
                Names other = another(names, first, second);
                for (String report : send(xml(first, other), xml(second, names), dice.chance(0.5)))
                    assertTrue(report.contains("ACSC"), first + " as " + other + " then " + second + ": " + report);
            }
            assertEquals(2 * PAIRS, payeesBalance() - before);
        }

        /// Its transactions have one `EndToEndId` and amount, and each is written in any way in each of two copies.
        void bulks() {
            long paid = 0;
            for (int number = 0; number < PAIRS / 2; number++) {
                int size = 2 + dice.nextInt(2);
                List<Written> first = bulk(number, size);
                List<Written> copy = bulk(number, size);
                boolean atOnce = dice.chance(0.5);
                List<String> reports = send(xml(first, now()), xml(copy, now()), atOnce);
                paid += size;
                assertEquals(paid, payeesBalance() - before, first + " then " + copy + ": " + reports);
            }
        }

        /// At most one has neither a UETR nor a `TxId`, since two could be twins.
        private List<Written> bulk(int number, int size) {
            var all = new ArrayList<Written>();
            while (all.size() < size) {
                Form form = Form.any(dice);
                if (form.isRebulked || form.isFlagged) continue;
                if (!form.isNamed() && all.stream().anyMatch(each -> !each.form.isNamed())) continue;
                int own = 10 * number + all.size();
                all.add(new Written(
                        form, new Names(new UUID(7, own), "T_" + own, "SPARDEFF", "M_" + number, "I_" + own, 0, 1)));
            }
            return all;
        }

        void retries() {
            var retries = new ArrayList<Written>();
            change(Kind.FREEZE);
            while (retries.size() < PAIRS / 4) {
                Form form = Form.any(dice);
                if (!form.hasUetr || form.outweighsTheUetrOf(form)) continue;
                Names names = names(retries.size());
                assertTrue(send(xml(form, names)).contains("RJCT"));
                retries.add(new Written(form, names.withUetr(new UUID(8, retries.size()))));
            }
            change(Kind.UNFREEZE);
            for (Written retry : retries) {
                assertTrue(send(xml(retry.form, retry.names)).contains("ACSC"), retry.toString());
                var _ = send(xml(copyOf(retry.form), retry.names));
            }
            assertEquals(retries.size(), payeesBalance() - before);
        }

        void copiesOfRejections(boolean isDeclined) {
            List<Form> originals =
                    Stream.generate(() -> Form.any(dice)).limit(PAIRS / 2).toList();
            if (isDeclined) change(Kind.FREEZE);
            for (int number = 0; number < originals.size(); number++) {
                String xml = xml(originals.get(number), names(number));
                assertTrue(send(isDeclined ? xml : flawed(xml)).contains("RJCT"), xml);
            }
            if (isDeclined) change(Kind.UNFREEZE);
            for (int number = 0; number < originals.size(); number++) {
                Form original = originals.get(number);
                Form copy = copyOf(original);
                String report = send(xml(copy, names(number)));
                assertTrue(
                        report.matches("(?s).*(RJCT|was rejected at).*"), original + " then " + copy + ": " + report);
            }
            assertEquals(before, payeesBalance());
        }

        void racesWithRejections() {
            long paid = 0;
            for (int number = 0; number < PAIRS; number++) {
                Form first = Form.any(dice);
                var both = new ArrayList<>(List.of(xml(first, names(number))));
                both.add(dice.nextInt(2), flawed(xml(copyOf(first), names(number))));
                String reports = send(both.getFirst(), both.getLast(), true).toString();
                assertTrue(reports.contains("ACSC") != reports.contains("RJCT"), both + ": " + reports);
                if (reports.contains("ACSC")) paid++;
            }
            assertEquals(paid, payeesBalance() - before);
        }

        private void change(Kind kind) {
            carryOut(new Operation.AccountChange(kind, consortium.bank(0).newId(), FROM));
        }

        private static String flawed(String xml) {
            return xml.replaceAll("<CdtrAcct>.*</CdtrAcct>", "");
        }

        /// The originals are stamped on their dates, for the same reason as [below][#undatedCopyOfTheFifthRelease].
        void changedUndatedCopiesOfTheFifthRelease(int datedAgo, int stampedAgo) {
            for (int number = 1; number <= PAIRS / 8; ) {
                Form first = Form.any(dice);
                Form copy = copyOf(first);
                if (!first.isDated || first.isFlagged || copy.isDated) continue;
                var names =
                        new Names(new UUID(7, number), "T_" + number, "SPARDEFF", "M_" + number, "I_1", datedAgo, 1);
                var _ = send(xml(List.of(new Written(first, names)), now().minus(Duration.ofDays(datedAgo))));
                String report = send(xml(List.of(new Written(copy, names)), now().minus(Duration.ofDays(stampedAgo))));
                assertEquals(number++, payeesBalance() - before, first + " then " + copy + ": " + report);
            }
        }

        /// No register has its agent, so a copy may have nothing left but its accounts and amount.
        void copiesOfTheFourthRelease() {
            long paid = 0;
            for (int number = 1; number <= PAIRS / 2; ) {
                Form first = Form.any(dice);
                Form copy = copyOf(first);
                var names = new Names(new UUID(7, number), "T_" + number, "SPARDEFF", "M_" + number, "I_1", 0, number);
                payAsTheFourthReleaseDid(first, names);
                paid += number++;
                String report = send(xml(List.of(new Written(copy, names)), now().plusSeconds(1)));
                assertEquals(paid, payeesBalance() - before, first + " then " + copy + ": " + report);
            }
        }

        void tradedCopiesOfTheFourthRelease(boolean hasGainedAUetr) {
            var entries = Stream.of(
                            AgentKey.bic("SPARDEFF"),
                            AgentKey.bic("SPARDEFF500"),
                            AgentKey.member("7SPARDEFF"),
                            AgentKey.member("8SPARDEFF"))
                    .limit(hasGainedAUetr ? 3 : 4)
                    .map(key -> new AgentEntry(
                            key, AgentEntry.EARLIEST, consortium.bank(0).toString()))
                    .toList();
            register(entries);
            var pairs = new ArrayList<List<Form>>();
            var spellings = List.of(Spelling.BIC, Spelling.BRANCH, Spelling.MEMBER_ID, Spelling.OTHER_ID);
            for (Spelling later : spellings) {
                Form copy = plain(hasGainedAUetr, Field.GIVEN, Field.ABSENT, later);
                pairs.add(List.of(plain(false, Field.ABSENT, Field.GIVEN, later), copy));
                for (Spelling first : spellings) {
                    // With a UETR gained, the register lacks the other id.
                    if (first == later || (hasGainedAUetr && first == Spelling.OTHER_ID)) continue;
                    pairs.add(List.of(plain(false, Field.GIVEN, Field.ABSENT, first), copy));
                    if (!hasGainedAUetr) pairs.add(List.of(plain(true, Field.GIVEN, Field.ABSENT, first), copy));
                }
            }
            int cents = 0;
            for (List<Form> pair : pairs) {
                String name = "T_" + ++cents;
                var names = new Names(new UUID(7, cents), name, "SPARDEFF", "M_" + cents, name, 0, cents);
                payAsTheFourthReleaseDid(pair.getFirst(), names);
                consortium.runFor(ofSeconds(1));
                assertTrue(send(xml(pair.getLast(), names)).contains("possible_duplicate"), pair.toString());
                var other =
                        new Names(new UUID(8, cents), "U_" + cents, "SPARDEFF", "N_" + cents, "NOTACOPY-1", 0, cents);
                assertTrue(send(xml(pair.getLast(), other)).contains("possible_duplicate"), pair.toString());
                Form saying = plain(hasGainedAUetr, Field.GIVEN, Field.GIVEN, pair.getLast().agent);
                assertTrue(send(xml(saying, other)).contains("ACSC"), pair.toString());
            }
        }

        private void register(List<AgentEntry> entries) {
            Plots.enact(
                    consortium,
                    consortium.node("core-1"),
                    new Change.RegisterAgents(entries),
                    consortium.roster().banks());
            consortium.runFor(ofSeconds(2));
        }

        private static Form plain(boolean hasUetr, Field txId, Field instrId, Spelling agent) {
            return new Form(hasUetr, txId, instrId, agent, true, false, false, " ", "08");
        }

        /// The last is its message's, with a mark for its missing date.
        void mostNames() {
            var most = new Form(
                    true, Field.GIVEN, Field.GIVEN, Spelling.BIC_AND_MEMBER_ID, false, false, false, " ", "08");
            assertTrue(send(xml(most, names(1))).contains("ACSC"));
            var dayBefore = new Names(new UUID(7, 1), "T_1", "SPARDEFF", "M_1", "I_1", 1, 1);
            var _ = send(xml(plain(false, Field.ABSENT, Field.GIVEN, Spelling.BIC), dayBefore));
            assertEquals(1, payeesBalance() - before);
        }

        /// That release left the names which this one does for a transaction that is stamped on its date.
        private String undatedCopyOfTheFifthRelease(int datedAgo, int stampedAgo, boolean hadUetr) {
            var names = new Names(new UUID(7, 1), "T_1", "SPARDEFF", "M_1", "I_1", datedAgo, 1);
            var original = new Written(plain(hadUetr, Field.GIVEN, Field.GIVEN, Spelling.BIC), names);
            assertTrue(send(xml(List.of(original), now().minus(Duration.ofDays(datedAgo))))
                    .contains("ACSC"));
            var copy = new Form(false, Field.GIVEN, Field.GIVEN, Spelling.BIC, false, false, false, " ", "08");
            return xml(List.of(new Written(copy, names)), now().minus(Duration.ofDays(stampedAgo)));
        }

        /// Its seal had a name only for a `TxId` beside a UETR.
        private void payAsTheFourthReleaseDid(Form form, Names names) {
            String xml = xml(form, names);
            Reference seal =
                    new SaltKeys(List.of(Hash.ZERO)).seal(read(xml).content()).reference();
            Roster founders = consortium.genesis().roster();
            if (form.hasUetr && form.hasTxId()) {
                UUID alias =
                        read(xml.replaceAll("<UETR>.*</UETR>", "")).identity().id(founders);
                seal = Reference.of(ByteBuffer.wrap(seal.bytes())
                        .putShort((short) 0x0F00)
                        .putLong(Reference.MAX_BYTES - Long.BYTES, Seal.shortName(alias))
                        .array());
            }
            UUID id = read(xml).identity().id(founders);
            carryOut(new Operation.Transfer(id, FROM, TO, names.cents, Operation.NO_DEADLINE, seal, false));
        }

        private void carryOut(Operation operation) {
            var _ = consortium.awaitCertificate(consortium.bank(0).submit(operation));
        }

        private static Message.Transaction read(String xml) {
            return Pacs008.read(xml.getBytes(UTF_8), null, 1)
                    .messages()
                    .getFirst()
                    .transactions()
                    .getFirst();
        }

        private Form copyOf(Form original) {
            return Stream.generate(() -> Form.any(dice))
                    .filter(original::sharesANameWith)
                    .findFirst()
                    .orElseThrow();
        }

        private Names names(int number) {
            return new Names(new UUID(7, number), "T_" + number, "SPARDEFF", "M_" + number, "I_1", 0, 1);
        }

        /// All but the best name that both have stay the same.
        private Names another(Names old, Form one, Form other) {
            if (one.hasUetr && other.hasUetr) return old.withUetr(new UUID(8, dice.nextLong()));
            if (one.hasTxId() && other.hasTxId()) {
                if (Stream.of(one, other).allMatch(each -> each.isDated && !each.isFlagged) && dice.chance(0.5))
                    return new Names(old.uetr, old.txId, old.bic, old.messageId, old.instrId, 1, 1);
                if (one.agent.canDisagreeWith(other.agent))
                    return new Names(old.uetr, old.txId, "OTHRDEFF", old.messageId, old.instrId, 0, 1);
                return new Names(old.uetr, old.txId + "b", old.bic, old.messageId, old.instrId, 0, 1);
            }
            if (one.instrId == Field.GIVEN && other.instrId == Field.GIVEN)
                return new Names(old.uetr, old.txId, old.bic, old.messageId, "I_2", 0, 1);
            return new Names(old.uetr, old.txId, old.bic, old.messageId + "b", old.instrId, 0, 1);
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

        private String send(String only) {
            var reports = new ArrayList<String>();
            TravellingMessages.send(dice.pick(consortium.bank(0).gateways()), only, ofSeconds(5), reports::add);
            consortium.await("the report", () -> reports.size() == 1);
            return reports.getFirst();
        }

        private Instant now() {
            return Instant.ofEpochMilli(
                    consortium.chain().commitAt(consortium.height()).timeMillis());
        }

        private String xml(Form form, Names names) {
            return xml(List.of(new Written(form, names)), now());
        }

        /// The first gives the header.
        private String xml(List<Written> all, Instant stamp) {
            Form form = all.getFirst().form;
            return """
                    <Env>%s<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.%s"><FIToFICstmrCdtTrf>
                    <GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>%d</NbOfTxs>
                    <InstgAgt><FinInstnId>%s</FinInstnId></InstgAgt></GrpHdr>%s</FIToFICstmrCdtTrf></Document></Env>
                    """.formatted(
                            tag("AppHdr", tag("PssblDplct", form.isFlagged ? "true" : "")),
                            all.size() == 1 ? form.version : "08",
                            all.getFirst().names.messageId + (form.isRebulked ? "-again" : ""),
                            stamp,
                            all.size(),
                            bank(),
                            all.stream()
                                    .map(each -> transaction(each.form, each.names))
                                    .collect(joining()))
                    .replace("_", form.spaces);
        }

        private String transaction(Form form, Names names) {
            String ids = tag("InstrId", form.instrId.of(names.instrId))
                    + tag("EndToEndId", "INV_12")
                    + tag("TxId", form.txId.of(names.txId))
                    + tag("UETR", form.hasUetr ? names.uetr.toString() : "");
            LocalDate day = LocalDate.ofInstant(now(), ZoneOffset.UTC).minusDays(names.daysAgo);
            return """
                    <CdtTrfTxInf><PmtId>%s</PmtId><IntrBkSttlmAmt Ccy="%s">%s</IntrBkSttlmAmt>%s
                    <DbtrAcct><Id><Othr><Id>payer</Id></Othr></Id></DbtrAcct>
                    <DbtrAgt><FinInstnId>%s</FinInstnId></DbtrAgt>
                    <CdtrAcct><Id><Othr><Id>payee</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>
                    """.formatted(
                            ids,
                            consortium.genesis().currency(),
                            BigDecimal.valueOf(names.cents, 2),
                            tag("IntrBkSttlmDt", form.isDated ? day.toString() : ""),
                            form.agent.of(names.bic));
        }

        private String bank() {
            return tag("ClrSysMmbId", tag("MmbId", consortium.bank(0).toString()));
        }

        private long payeesBalance() {
            return consortium.bank(0).account(TravellingMessages.PAYEE).certifiedBalance();
        }
    }
}
