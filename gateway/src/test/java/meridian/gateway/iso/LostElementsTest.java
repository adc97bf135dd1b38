package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.gateway.iso.legacy.Legacy;
import meridian.gateway.json.Invalid;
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
import meridian.protocol.operation.SealNames;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A payment is paid once, whichever element of its id or names is empty, blank, absent or moved in a copy.
class LostElementsTest {
    private static final long NOW = Instant.parse("2027-01-20T12:00:00Z").toEpochMilli();
    private static final SaltKeys KEYS = new SaltKeys(List.of(Hash.ZERO));
    private static final LocalDate DAY = LocalDate.of(2027, 1, 10);
    private static final String UETR = "<UETR>5a1e0c3e-7b1d-4c55-9d0a-2f6b8e41c702</UETR>";
    private static final String TX_ID = "<TxId>T</TxId>";
    private static final String DATE = "IntrBkSttlmDt";
    private static final String AGENT = "<FinInstnId><BICFI>OWNNDEFF</BICFI></FinInstnId>";
    private static final List<String> ELEMENTS = List.of(
            "MsgId", "CreDtTm", "InstrId", "EndToEndId", "TxId", "UETR", "InstgAgt", "DbtrAgt", "BICFI", "MmbId");

    private final Genesis genesis =
            Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
    private final Payers payers = new Payers(
            genesis,
            genesis.roster(),
            new AgentView(
                    AgentRegister.founding(genesis.roster())
                            .with(List.of(
                                    entry("OWNNDEFF", AgentEntry.EARLIEST, 0),
                                    entry("MOVEDEFF", AgentEntry.EARLIEST, 0),
                                    entry("MOVEDEFF", DAY, 1))),
                    CutOver.foundedOn(4),
                    NOW));
    private final Decider decider = new Decider(payers, 0, Decider.Rejecting.ALL, Legacy.assumed(payers, 0, null));
    private final Map<UUID, Stored> index = new HashMap<>();

    LostElementsTest() throws IOException {}

    /// Where the settlement date stands. `%s` is the date, and null leaves the element out.
    private enum Dating {
        OWN(null, "%s"),
        HEADERS("%s", null),
        BOTH("%s", "%s"),
        UNDER_AN_EMPTY_HEADER("", "%s"),
        HIDDEN("%s", ""),
        HIDDEN_BY_SPACES("%s", " \n"),
        HIDDEN_BY_A_HARD_SPACE("%s", "\u00a0"),
        EMPTY(null, ""),
        EMPTY_IN_THE_HEADER("", null),
        ABSENT(null, null);

        final String header;
        final String own;

        Dating(@Nullable String header, @Nullable String own) {
            this.header = header == null ? "" : Shorthand.at(DATE, header);
            this.own = own == null ? "" : Shorthand.at(DATE, own);
        }

        boolean hasTheDate() {
            return (header + own).contains("%s");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"pacs.008", "pacs.009"})
    void whereverTheDateStandsAndWhateverElseOneCopyLacks(String type) {
        int pairs = 0;
        for (String names : List.of(UETR + TX_ID, UETR, TX_ID, "")) {
            for (int stampedBefore : List.of(0, 1, 2, 9, -3)) {
                var wholes = new ArrayList<Instruction>();
                var copies = new ArrayList<Instruction>();
                for (Dating dating : Dating.values()) {
                    String whole = text(type, names, dating, DAY, DAY.minusDays(stampedBefore));
                    wholes.add(read(whole));
                    copies.add(read(whole));
                    // With neither, nothing tells which day's use of a name it is.
                    boolean keepsItsStamp = !dating.hasTheDate();
                    if (dating == Dating.OWN || dating == Dating.HIDDEN || dating == Dating.ABSENT)
                        copies.addAll(withALoss(whole, keepsItsStamp));
                }
                for (Instruction whole : wholes) {
                    for (Instruction copy : copies) {
                        if (!shareAName(whole.identity(), copy.identity())) continue;
                        assertPaidOnce(whole, copy);
                        assertPaidOnce(copy, whole);
                        pairs++;
                    }
                }
            }
        }
        assertTrue(pairs > 10_000, "only " + pairs + " pairs");
    }

    /// A copy with no stamp has no day in common with one that has no date. A message's name needs its `EndToEndId`.
    private static boolean shareAName(Identity whole, Identity copy) {
        if (whole.hasUetr() && copy.hasUetr()) return true;
        if (copy.created().isBlank() && !whole.isDated()) return false;
        return !copy.transactionId().isEmpty() || !copy.endToEndId().isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"pacs.008", "pacs.009"})
    void alsoIfTheFifthReleaseHasPaidTheFirst(String type) {
        for (int stampedBefore : List.of(0, 1, 2, 9, -3)) {
            for (Dating first : Dating.values()) {
                for (Dating second : Dating.values()) {
                    // That release left nothing on the day of a dated payment's stamp.
                    if (first.hasTheDate() && !second.hasTheDate()) continue;
                    if (first == Dating.HIDDEN_BY_A_HARD_SPACE) continue;
                    for (List<String> names : List.of(
                            List.of(TX_ID, TX_ID), List.of(TX_ID, TX_ID + UETR), List.of(TX_ID + UETR, TX_ID))) {
                        LocalDate stamp = DAY.minusDays(stampedBefore);
                        index.clear();
                        assertTrue(pays(asTheFifthReleaseReadIt(read(text(type, names.get(0), first, DAY, stamp)))));
                        assertFalse(pays(read(text(type, names.get(1), second, DAY, stamp))), first + " " + second);
                    }
                }
            }
        }
    }

    @Test
    void aCopyThatIsStampedAnewFindsAHiddenDate() {
        for (Dating first : List.of(Dating.HIDDEN, Dating.OWN)) {
            for (Dating second : List.of(Dating.HIDDEN, Dating.OWN))
                assertPaidOnce(
                        read(text("pacs.008", TX_ID, first, DAY, DAY.minusDays(4))),
                        read(text("pacs.008", TX_ID, second, DAY, DAY.plusDays(4))));
        }
    }

    @Test
    void aTxIdWithNoDayIsNeverPaidAnewAndWhatWasPaidSoIsFound() {
        String whole = text("pacs.008", TX_ID, Dating.ABSENT, DAY, DAY);
        Instruction bare = read(whole.replaceFirst("<CreDtTm>.*</CreDtTm>", ""));
        assertFalse(pays(bare));

        store(new Decision.Pay(bare.identity().id(genesis.roster()), bare.content(), bare));
        assertTrue(decide(bare) instanceof Decision.Repeat(Settlement found)
                && found.answer().isApplied());
        assertFalse(pays(read(whole)));
    }

    @Test
    void aHiddenDateChangesNoId() {
        LocalDate stamp = DAY.minusDays(3);
        assertEquals(
                Ids.ofTransaction("bic:OWNNDEFFXXX", "T", stamp.toString()),
                read(text("pacs.008", TX_ID, Dating.HIDDEN, DAY, stamp))
                        .identity()
                        .id(genesis.roster()));
    }

    @Test
    void noBankPaysAHiddenDateOnWhichItsAgentIsAnothers() {
        String hidden = text("pacs.008", UETR, Dating.HIDDEN, DAY, DAY).replace("OWNNDEFF", "MOVEDEFF");
        assertFalse(pays(read(hidden)));
        assertTrue(pays(read(hidden.replace(DAY + "<", DAY.minusDays(1) + "<"))));
    }

    @Test
    void aTxIdThatIsUsedAgainEachDayIsPaidEachDay() {
        for (Dating dating : List.of(Dating.OWN, Dating.HEADERS, Dating.BOTH, Dating.HIDDEN)) {
            for (int stampedBefore : dating == Dating.HIDDEN ? List.of(0, 1, 2, 9) : List.of(0, 1, 2, 9, -1, -3)) {
                index.clear();
                for (LocalDate day = DAY; day.isBefore(DAY.plusDays(10)); day = day.plusDays(1))
                    assertTrue(
                            pays(read(text("pacs.008", TX_ID, dating, day, day.minusDays(stampedBefore)))),
                            dating + " on " + day + ", stamped " + stampedBefore + " days before");
            }
        }
    }

    @Test
    void allNamesFitInTheSeal() {
        String agent = "<BICFI>OWNNDEFF</BICFI><ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId><Othr><Id>8</Id></Othr>";
        for (Dating dating : Dating.values()) {
            String sent = text("pacs.008", UETR + TX_ID, dating, DAY, DAY.minusDays(3))
                    .replaceFirst("<DbtrAgt>.*</DbtrAgt>", Shorthand.at("DbtrAgt/FinInstnId", agent));
            Instruction flagged = read("<Env><AppHdr><PssblDplct>true</PssblDplct></AppHdr>" + sent + "</Env>");
            assertTrue(new Kinship(flagged, payers).namesLeft().ids().size() <= SealNames.MOST, dating.name());
        }
    }

    private static List<Instruction> withALoss(String whole, boolean keepsItsStamp) {
        var all = new ArrayList<Instruction>();
        for (String element : ELEMENTS) {
            if (keepsItsStamp && element.equals("CreDtTm")) continue;
            for (String lost : List.of("", "<" + element + "/>", Shorthand.at(element, " "))) {
                try {
                    all.add(read(whole.replaceAll("<%s>.*?</%1$s>".formatted(element), lost)));
                } catch (Invalid e) {
                    assertEquals("MsgId", element, e.getMessage());
                }
            }
        }
        String instructing = Shorthand.at("InstgAgt", AGENT);
        all.add(read(whole.replace(instructing, "").replace("</PmtId>", "</PmtId>" + instructing)));
        all.add(read(whole.replace("</PmtId>", "</PmtId><InstgAgt/>")));
        return all;
    }

    private void assertPaidOnce(Instruction first, Instruction second) {
        index.clear();
        assertFalse(pays(first) && pays(second), () -> first.identity() + " and then " + second.identity());
    }

    private boolean pays(Instruction sent) {
        if (!(decide(sent) instanceof Decision.Pay pay)) return false;
        store(pay);
        return true;
    }

    /// It sees only what it has asked for.
    private Decision decide(Instruction sent) {
        var found = new HashMap<>(index);
        found.keySet().retainAll(decider.idsOf(sent));
        return decider.decide(sent, found, KEYS);
    }

    private void store(Decision.Pay pay) {
        Operation transfer = pay.operation(KEYS.seal(pay.content()), payers);
        var stored = new Stored(transfer, Answer.certified(Outcome.APPLIED, 7, 0, true, Basis.COMMIT), NOW, false);
        index.put(pay.id(), stored);
        new Kinship(pay.instruction(), payers).namesLeft().ids().forEach(id -> index.putIfAbsent(id, stored));
    }

    /// It saw no hidden date, and made no name of a dated transaction's stamp.
    private static Instruction asTheFifthReleaseReadIt(Instruction sent) {
        Identity its = sent.identity();
        String stamp = its.date().isEmpty() ? its.created() : "";
        return instruction(
                new Identity(
                        its.uetr(),
                        its.identifiers(),
                        1,
                        its.debtorAgent(),
                        its.payerAgent(),
                        its.date(),
                        stamp,
                        false),
                sent.content(),
                Variants.NONE);
    }

    private static String text(String type, String names, Dating dating, LocalDate date, LocalDate stamp) {
        String debtors = "<FinInstnId><BICFI>OWNNDEFF</BICFI><ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId></FinInstnId>";
        String payment = Shorthand.message(
                "<CreDtTm>" + stamp + "T12:00:00Z</CreDtTm>" + dating.header.replace("%s", date.toString())
                        + Shorthand.at("InstgAgt", AGENT),
                "<PmtId><InstrId>I</InstrId><EndToEndId>E</EndToEndId>" + names + "</PmtId>"
                        + dating.own.replace("%s", date.toString()) + Shorthand.at("DbtrAgt", debtors));
        return type.equals("pacs.008")
                ? payment
                : payment.replace("pacs.008", type).replace("FIToFICstmrCdtTrf", "FICdtTrf");
    }

    private static Instruction read(String xml) {
        Posted posted = Pacs008.readAndKeep(xml.getBytes(UTF_8), null, 1);
        Message.Transaction read = posted.others().isEmpty()
                ? Shorthand.first(posted.document())
                : Recast.read(posted.others().getFirst()).transactions().getFirst();
        return instruction(read.identity(), read.content(), read.variants());
    }

    private static Instruction instruction(Identity identity, Hash content, Variants variants) {
        return new Instruction(
                identity,
                Instruction.Twins.NONE,
                content,
                content,
                variants,
                new AccountId(0, 1),
                new AccountId(1, 1),
                100,
                Operation.NO_DEADLINE,
                null);
    }

    private AgentEntry entry(String bic, LocalDate from, int bank) {
        return new AgentEntry(AgentKey.bic(bic), from, genesis.roster().nameOfBank(bank));
    }
}
