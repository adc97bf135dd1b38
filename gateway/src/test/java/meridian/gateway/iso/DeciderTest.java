package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.gateway.iso.Decider.Rejecting;
import meridian.gateway.iso.legacy.EarlierPayments;
import meridian.gateway.iso.legacy.Legacy;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.FeedEntry.Event;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Bank 0 decides. It has won `WONNDEFF` under release 3.0.0, and `MOVEDEFF` leaves it on 10 January.
class DeciderTest {
    private static final long NOON = Instant.parse("2027-01-08T12:00:00Z").toEpochMilli();
    private static final SaltKeys KEYS = new SaltKeys(List.of(Hash.ZERO));
    private static final AccountId FROM = new AccountId(0, 1);
    private static final AccountId TO = new AccountId(1, 1);
    private static final String UETR = "<UETR>5a1e0c3e-7b1d-4c55-9d0a-2f6b8e41c702</UETR>";

    private final Genesis genesis =
            Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
    private final Map<UUID, Stored> ledger = new HashMap<>();
    private @Nullable CutOver cutOver = new CutOver(100, NOON);
    private @Nullable ZoneId zone;
    private boolean isFlagged;
    private long provenMs = NOON;

    DeciderTest() throws IOException {}

    @ParameterizedTest
    @CsvSource(textBlock = """
        UETR, founder,  2020-01-01T00:00:00Z, 2020-01-01, pay
        TxId, founder,  2027-01-08T12:00:00Z, 2027-01-08, before_cut_over
        TxId, founder,  2027-01-08T12:00:01Z, 2027-01-08, pay
        TxId, founder,  2027-01-08T12:00:01Z, 2027-01-07, before_cut_over
        TxId, founder,  2027-01-09T02:00:00,  2027-01-08, before_cut_over
        TxId, founder,  2027-01-09T02:00:01,  2027-01-08, pay
        TxId, founder,  '',                   2027-01-08, before_cut_over
        UETR, WONNDEFF, 2027-01-08T11:59:55Z, 2027-01-08, before_cut_over
        UETR, WONNDEFF, 2027-01-08T11:59:00Z, 2027-01-08, before_cut_over
        UETR, WONNDEFF, 2027-01-08T07:00:00,  '',         before_cut_over
        UETR, WONNDEFF, 2027-01-08T12:00:01Z, '',         pay
        UETR, WONNDEFF, 2027-01-08T12:00:01Z, 2027-01-07, before_cut_over
        UETR, MOVEDEFF, 2027-01-08T11:59:55Z, 2027-01-08, before_cut_over
        UETR, MOVEDEFF, 2027-01-08T12:00:01Z, '',         before_cut_over
        UETR, MOVEDEFF, 2027-01-08T12:00:01Z, 2027-01-09, pay
        UETR, MOVEDEFF, 2027-01-08T12:00:01Z, 2027-01-10, other_payer
        UETR, WONNDEFF, 2027-01-08T12:00:01Z, 2027-01-10, not_yet_due
        UETR, NONEDEFF, 2027-01-08T12:00:01Z, 2027-01-08, agent_not_registered
        """)
    void afterTheSwitchOnlyThePayerPaysAndOnlyWhatNoEarlierReleaseCanHave(
            String name, String agent, String created, String date, String expected) {
        assertEquals(expected, said(read(name.equals("UETR") ? UETR : txId("T"), agent, created, date)));
    }

    @Test
    void aZoneLetsAStampWithNoOffsetThrough() {
        zone = ZoneId.of("Europe/Berlin");
        assertEquals("before_cut_over", said(fresh(txId("T"), "2027-01-08T13:00:00")));
        assertEquals("pay", said(fresh(txId("T"), "2027-01-08T13:00:01")));
    }

    @Test
    void whatWasPaidBeforeTheSwitchIsRepeatedUnderItsFormerIdThoughItIsRestamped() {
        cutOver = null;
        UUID former = payWithNoName(fresh(txId("T"), "2027-01-08T11:00:00Z"));
        cutOver = new CutOver(100, NOON);

        Instruction restamped = fresh(txId("T"), "2027-01-08T13:00:00Z");
        assertNotEquals(former, decider().decide(restamped).id());
        assertEquals("ACSC", said(restamped));
        assertEquals(former, decide(restamped).id());
    }

    /// The first copy has a `TxId` and no UETR. A time stands for a `CreDtTm` and no settlement date.
    @ParameterizedTest
    @CsvSource(textBlock = """
        2027-01-08,                UETR,      2027-01-08,                PDNG possible_duplicate
        2027-01-08T10:00:00Z,      UETR,      2027-01-08T11:00:00Z,      PDNG possible_duplicate
        2027-01-07,                UETR,      2027-01-08,                pay
        2027-01-07,                UETR flag, 2027-01-08,                PDNG possible_duplicate
        2027-01-03,                flag,      2027-01-08,                PDNG possible_duplicate
        2027-01-02,                flag,      2027-01-08,                pay
        2027-01-07,                '',        2027-01-08,                pay
        2027-01-08T00:10:00+01:00, '',        2027-01-07T23:11:00Z,      PDNG possible_duplicate
        2027-01-07T23:11:00Z,      '',        2027-01-08T00:12:00+01:00, PDNG possible_duplicate
        """)
    void aCopyThatShowsWhatItWasIsNotPaidAgain(String first, String gains, String later, String expected) {
        cutOver = CutOver.NONE;
        UUID paid = carryOut(dated(txId("T"), first));
        isFlagged = gains.contains("flag");
        Instruction copy = dated(txId("T") + (gains.contains("UETR") ? UETR : ""), later);

        assertEquals(expected, said(copy));
        if (decide(copy) instanceof Decision.Repeat(Settlement found)) {
            assertNotEquals(paid, found.id());
            assertEquals(List.of("", "7/0"), List.of(found.appliedAt(), found.similarAt()));
        }
    }

    @Test
    void whatTheFourthReleasePaidEarlyWithNoDateIsNotPaidAgainOnItsDate() {
        cutOver = CutOver.NONE;
        payWithNoName(read(txId("T"), "founder", "2027-01-08T11:00:00Z", ""));
        provenMs = Instant.parse("2027-01-15T12:00:00Z").toEpochMilli();
        assertEquals("PDNG possible_duplicate", said(read(txId("T"), "founder", "2027-01-08T11:00:00Z", "2027-01-15")));
    }

    @Test
    void whatWasPaidBeforeTheSwitchIsNotPaidAgainWithAUetr() {
        cutOver = null;
        payWithNoName(fresh(txId("T"), "2027-01-08T11:00:00Z"));
        Instruction copy = fresh(txId("T") + UETR, "2027-01-08T11:00:00Z");
        cutOver = new CutOver(100, NOON);
        assertEquals("PDNG possible_duplicate", said(copy));
    }

    @Test
    void aFlaggedDuplicateIsHeldAsLongAsItsOriginalMayBeFromBeforeTheSwitch() {
        isFlagged = true;
        provenMs = Instant.parse("2027-01-15T12:00:00Z").toEpochMilli();
        assertEquals("before_cut_over", said(read(txId("T"), "founder", "2027-01-14T10:00:00Z", "2027-01-14")));
        assertEquals("pay", said(read(txId("T"), "founder", "2027-01-15T10:00:00Z", "2027-01-15")));
    }

    /// Its id has its `EndToEndId` and `MsgId`, so no copy that differs in those can look it up.
    @Test
    void whatTheThirdReleasePaidHoldsItsLikeOfThatDayAndTheNext() {
        cutOver = null;
        payWithNoName(fresh("<EndToEndId>E</EndToEndId>" + txId("T"), "2027-01-08T11:00:00Z"));

        cutOver = new CutOver(100, NOON);
        Instruction copy = fresh(txId("T"), "2027-01-08T13:00:00Z");
        assertEquals("PDNG possible_duplicate", said(copy));
        assertEquals("PDNG possible_duplicate", said(copy.with(FROM, null, null)));
        assertEquals("PDNG possible_duplicate", said(fresh(txId("T") + UETR, "2027-01-08T13:00:00Z")));
        assertEquals("pay", said(copy.with(FROM, new AccountId(1, 2), null)));
        assertEquals("pay", said(copy.with(FROM, new AccountId(2, 1), null).with(FROM, null, null)));
        assertEquals("PDNG possible_duplicate", said(read(txId("T"), "founder", "2027-01-09T08:00:00Z", "2027-01-09")));
        provenMs = Instant.parse("2027-01-10T12:00:00Z").toEpochMilli();
        assertEquals("pay", said(read(txId("T"), "founder", "2027-01-10T08:00:00Z", "2027-01-10")));
    }

    @Test
    void whatTheSecondReleasePaidWithSurplusSpacesKeepsItsStatusOnceTidied() {
        cutOver = null;
        payWithNoName(fresh(txId("T  1"), "2027-01-08T11:00:00Z"));
        cutOver = new CutOver(100, NOON);
        assertEquals("ACSC", said(fresh(txId("T 1"), "2027-01-08T13:00:00Z")));
    }

    @Test
    void aUetrThatTheFourthReleasePaidWithNoTxIdHoldsItsLikeThatHasNoUetr() {
        cutOver = CutOver.NONE;
        payWithNoName(dated(UETR, "2027-01-08"));
        assertEquals("PDNG possible_duplicate", said(dated(txId("NOTPROVIDED"), "2027-01-08")));
        assertEquals("pay", said(dated(UETR.replace("5a", "6b"), "2027-01-08")));
        assertEquals("PDNG possible_duplicate", said(dated(txId("NOTPROVIDED"), "2027-01-09")));
        provenMs = Instant.parse("2027-01-10T12:00:00Z").toEpochMilli();
        assertEquals("pay", said(dated(txId("NOTPROVIDED"), "2027-01-10")));
    }

    @Test
    void aTxIdThatTheFourthReleasePaidHoldsItsLikeUnlessThatSaysItIsNoCopy() {
        cutOver = CutOver.NONE;
        payWithNoName(read(txId("T"), "WONNDEFF", "", "2027-01-08"));
        var copy = (Decision.Repeat) decide(read(txId("T"), "member=NOTPROVIDED", "", "2027-01-08"));
        assertEquals("7/0", copy.settlement().similarAt());
        assertEquals("PDNG possible_duplicate", said(read(txId("U"), "WONNDEFF", "", "2027-01-08")));
        assertEquals("pay", said(read("<InstrId>NOTACOPY</InstrId>" + txId("U"), "WONNDEFF", "", "2027-01-08")));
    }

    @Test
    void soDoesOneThatItsVerdictSentToAnotherAccount() {
        cutOver = CutOver.NONE;
        Instruction sent = dated(UETR, "2027-01-08");
        Reference seal = new Reference(
                "0c00" + KEYS.seal(sent.content()).reference().hex().substring(4));
        var other = new AccountId(1, 9);
        store(new Operation.Transfer(decide(sent).id(), FROM, other, 100, NOON, seal, false), false);
        assertEquals("PDNG possible_duplicate", said(dated(txId("NOTPROVIDED"), "2027-01-08")));
    }

    @Test
    void theFeedIsNotNeededForWhatIsDatedWellAfterTheSwitchToVersion4() {
        cutOver = CutOver.NONE.withFourth(new CutOver(100, NOON));
        assertNotEquals(List.of(), decider().earlierKeysOf(dated(txId("T"), "2027-01-10")));
        assertEquals(List.of(), decider().earlierKeysOf(dated(txId("T"), "2027-01-11")));
        assertEquals(List.of(), decider().earlierKeysOf(dated(txId("T") + UETR, "2027-01-11")));
    }

    @Test
    void aTransactionFromTheQueueKeepsADateThatOnlyItsHeaderShows() {
        Instruction sent = read(txId("T") + "</PmtId><IntrBkSttlmDt/><PmtId>", "founder", "", "2027-01-08");
        assertEquals("2027-01-08", sent.identity().hiddenDate());
        assertEquals(sent, sent.asPartOf(false, Instruction.Twins.NONE));
    }

    @Test
    void aUetrPaysWhatWasCancelledUnderItsTxIdAndKeepsItsOwnStatus() {
        cutOver = CutOver.NONE;
        store(new Operation.Cancel(decide(dated(txId("T"), "2027-01-08")).id()), false);
        assertEquals("pay", said(dated(txId("T") + UETR, "2027-01-08")));

        carryOut(dated(txId("U") + UETR, "2027-01-08"));
        payWithNoName(dated(txId("U"), "2027-01-08"));
        assertEquals("ACSC", said(dated(txId("U") + UETR, "2027-01-08")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"DUPL", "CODU", "COPY"})
    void everyKindOfCopyIsFlagged(String flag) {
        String xml = "<Env><AppHdr><CpyDplct>" + flag + "</CpyDplct></AppHdr>" + Shorthand.message("", "") + "</Env>";
        assertTrue(Shorthand.first(Pacs008.read(xml.getBytes(UTF_8), null, 1))
                .identity()
                .isFlagged());
    }

    @Test
    void everySpacingFollowsThePointerOfTheThirdRelease() {
        Instruction spaced = fresh(txId("T  1"), "2027-01-08T11:00:00Z");
        UUID paid = spaced.identity().formerId();
        store(new Operation.Cancel(spaced.identity().tidyId(), new Reference("0b" + Ids.compact(paid))), false);
        Reference seal = KEYS.seal(spaced.formerContent()).reference();
        store(new Operation.Transfer(paid, FROM, TO, 100, Operation.NO_DEADLINE, seal, false), false);

        for (String spacing : List.of("T 1", "T  1", "T   1")) {
            Instruction copy = fresh(txId(spacing), "2027-01-08T13:00:00Z");
            assertEquals("ACSC", said(copy));
            assertEquals(paid, decide(copy).id());
        }
    }

    @Test
    void whatIsHeldIsNotRejectedByACancel() {
        Instruction held = fresh(txId("T"), "2027-01-08T11:00:00Z");
        store(new Operation.Cancel(decide(held).id()), false);
        assertEquals("PDNG before_cut_over", said(held));
    }

    @Test
    void whatTheFirstReleasePaidSettlesNoOrderThatWasMadeLater() {
        Instruction sent = fresh(UETR, "2027-01-08T11:00:00Z");
        store(new Operation.Transfer(decide(sent).id(), FROM, TO, 100), true);

        assertEquals("ACSC content_not_compared", said(sent));
        assertEquals(
                "PDNG content_not_compared, but this id has already applied",
                said(fresh(UETR, "2027-02-08T11:00:00Z")));
    }

    @Test
    void whatTheFirstReleaseRejectedKeepsItsCodeWhileItHasItsCause() {
        Instruction sent = fresh(UETR, "2027-01-08T11:00:00Z");
        Instruction flawed = sent.with(FROM, null, Obstacle.UNKNOWN_PAYEE_ACCOUNT);
        store(new Operation.Cancel(decide(sent).id()), true);
        assertEquals("RJCT unknown_payee_account", said(flawed));
        assertEquals("RJCT cancelled", said(sent));

        store(new Operation.Cancel(decide(sent).id()), false);
        assertEquals("RJCT cancelled", said(flawed));
    }

    /// A hash cannot show which empty elements the text had that was paid.
    @ParameterizedTest
    @ValueSource(strings = {"", "2027-01-08"})
    void aSealWithNoCheckOfItsMeaningRejectsNoResendWithItsAmountAndAccounts(String date) {
        cutOver = CutOver.NONE;
        for (String empty : List.of("", "<InstrId/>")) {
            payWithNoName(read(empty + UETR, "founder", "", date));
            Instruction resend = read((empty.isEmpty() ? "<InstrId/>" : "") + UETR, "founder", "", date);
            assertEquals("PDNG content_not_compared, but this id has already applied", said(resend));
            assertEquals("PDNG possible_duplicate", said(resend.with(FROM, new AccountId(1, 2), null)));
        }
    }

    /// Were these to change, a resend would be paid again. They were worked out from `docs/formats/gateway.md`.
    @Test
    void theIdsAreFixed() {
        Identity identity = read(txId("T 1"), "WONNDEFF", "", "2027-01-08").identity();
        assertEquals(
                "f5cace8b-ae3a-8bc2-b041-d69d9abc7779",
                identity.id(genesis.roster()).toString());
        assertEquals("e482079b-af0b-862a-bd17-e9391777c110", identity.formerId().toString());
    }

    /// As 5.0.0 did before version 4 of the rules, with a short seal that ends in its first name.
    private UUID carryOut(Instruction sent) {
        var pay = (Decision.Pay) decide(sent);
        long name = new Kinship(sent, payers()).namesLeft().paid().all().getFirst();
        byte[] seal = ByteBuffer.wrap(KEYS.seal(pay.content()).reference().bytes())
                .putShort((short) 0x0F80)
                .putLong(Reference.MAX_BYTES - Long.BYTES, name)
                .array();
        store(
                new Operation.Transfer(
                        pay.id(), FROM, TO, sent.amount(), Operation.NO_DEADLINE, Reference.of(seal), false),
                false);
        return pay.id();
    }

    /// As earlier releases did: those up to 3.0.0 if there is no cut-over yet.
    private UUID payWithNoName(Instruction sent) {
        UUID id = cutOver == null ? sent.identity().formerId() : sent.identity().id(genesis.roster());
        Reference seal = KEYS.seal(cutOver == null ? sent.formerContent() : sent.content())
                .reference();
        store(new Operation.Transfer(id, FROM, TO, sent.amount(), Operation.NO_DEADLINE, seal, false), false);
        return id;
    }

    private void store(Operation operation, boolean isOfFirstRelease) {
        Outcome outcome = operation instanceof Operation.Cancel ? Outcome.CANCELLED : Outcome.APPLIED;
        var answer = Answer.certified(outcome, 7, 0, true, Basis.COMMIT);
        var stored = new Stored(operation, answer, NOON - 1, isOfFirstRelease);
        ledger.put(operation.id(), stored);
        if (!(operation instanceof Operation.Transfer paid)) return;
        long timeMs = cutOver == null ? FeedEntry.NO_TIME : stored.timeMs();
        var debit = new FeedEntry(
                7, 0, Event.TRANSFER, false, paid.id(), FROM, TO, paid.amount(), 0, 0, paid.reference(), timeMs);
        EarlierPayments.keysOf(debit, genesis).forEach(key -> ledger.put(key, stored));
    }

    private String said(Instruction sent) {
        return switch (decide(sent)) {
            case Decision.Pay _, Decision.Accepted _ -> "pay";
            case Decision.Rejection rejection -> "reject " + rejection.reason();
            case Decision.Wait waiting -> waiting.why().label();
            case Decision.Repeat(Settlement found) -> said(found);
            case Decision.Close close -> said(close.then());
        };
    }

    private static String said(Settlement found) {
        Verdict verdict = Verdict.of(found.answer());
        return (verdict.status() + " " + verdict.detail()).strip();
    }

    private Decision decide(Instruction sent) {
        return decider().decide(sent, ledger, KEYS);
    }

    private Decider decider() {
        return new Decider(
                payers(),
                0,
                Rejecting.ALL,
                new Legacy(payers(), 0, agent -> agent.bic().startsWith("WONN"), zone));
    }

    private Payers payers() {
        String own = genesis.roster().nameOfBank(0);
        AgentRegister register = AgentRegister.founding(genesis.roster())
                .with(List.of(
                        new AgentEntry(AgentKey.bic("WONNDEFF"), AgentEntry.EARLIEST, own),
                        new AgentEntry(AgentKey.bic("MOVEDEFF"), AgentEntry.EARLIEST, own),
                        new AgentEntry(
                                AgentKey.bic("MOVEDEFF"),
                                LocalDate.of(2027, 1, 10),
                                genesis.roster().nameOfBank(1))));
        return new Payers(genesis, genesis.roster(), new AgentView(register, cutOver, provenMs));
    }

    private static String txId(String text) {
        return "<TxId>" + text + "</TxId>";
    }

    private Instruction dated(String ids, String when) {
        return when.contains("T") ? read(ids, "founder", when, "") : read(ids, "founder", "", when);
    }

    private Instruction fresh(String ids, String created) {
        return read(ids, "founder", created, "2027-01-08");
    }

    private Instruction read(String ids, String agent, String created, String date) {
        String spelled = agent.equals("founder") ? "member=$0" : agent.contains("=") ? agent : "bic=" + agent;
        String words = spelled.replace("$0", genesis.roster().nameOfBank(0));
        String header = "<CreDtTm>%s</CreDtTm><IntrBkSttlmDt>%s</IntrBkSttlmDt>".formatted(created, date);
        String xml = Shorthand.message(header, "<PmtId>" + ids + "</PmtId>" + Shorthand.agent("DbtrAgt", words));
        if (isFlagged) xml = "<Env><AppHdr><PssblDplct>true</PssblDplct></AppHdr>" + xml + "</Env>";
        Message.Transaction read = Shorthand.first(Pacs008.read(new ByteArrayInputStream(xml.getBytes(UTF_8)), 1));
        return new Instruction(
                read.identity(),
                Instruction.Twins.NONE,
                read.content(),
                read.formerContent(),
                read.variants(),
                FROM,
                TO,
                100,
                Operation.NO_DEADLINE,
                null);
    }
}
