package meridian.gateway.payee;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.NotTaken;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.letter.Note;
import meridian.protocol.flow.Budget;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The reports on a bulk cost the hub a few steps for each offer, in whatever form they come.
class HearingCostTest {
    private static final int OFFERS = 500;
    private static final String REASON = "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>";
    private static final Gateway GATEWAY = Simulation.withSeed(1)
            .cores(4)
            .standbys(0)
            .watchers(0)
            .banks(2)
            .start()
            .bank(1)
            .gateway()
            .core();

    private final Listings listings = new Listings(Budget.unbounded().newShare());
    private final List<Listing> bulk =
            IntStream.range(0, OFFERS).mapToObj(this::offer).toList();
    private int comparisons;

    @ParameterizedTest
    @CsvSource({
        "<GrpSts>ACCP</GrpSts>, true, 0",
        "<OrgnlNbOfTxs>1</OrgnlNbOfTxs><GrpSts>ACCP</GrpSts>, true, 0",
        "<OrgnlNbOfTxs>1</OrgnlNbOfTxs><GrpSts>RJCT</GrpSts>, true, 0",
        "<GrpSts>ACTC</GrpSts>, false, " + OFFERS
    })
    void aReportOnEachOfferInACallOfItsOwn(String group, boolean hasRow, int leftWaiting) {
        for (Listing offer : bulk) {
            String row = "<TxInfAndSts><AcctSvcrRef>" + offer.terms.ref() + "</AcctSvcrRef></TxInfAndSts>";
            assertTrue(hear(report(group, hasRow ? row : "")).size() <= 2);
        }

        assertEquals(leftWaiting, waiting());
        assertTrue(comparisons <= 3 * OFFERS, comparisons + " comparisons");
    }

    @Test
    void aRejectionOfTheGroupForEachOfferIsAnsweredWithOneRowForEach() {
        List<Pacs002.Entry> rows =
                hear(forEachOffer(i -> report("<GrpSts>RJCT</GrpSts>" + REASON.replace("04", "0" + i % 10), "")));

        assertEquals(OFFERS, rows.size());
        assertEquals(0, waiting());
        assertEquals(OFFERS, comparisons);
    }

    @Test
    void statusesThatAllDifferAndEachMeanTheWholeBulkAreRefusedBeforeAnyWork() {
        List<Pacs002.Entry> rows = hear(forEachOffer(
                i -> report("<OrgnlNbOfTxs>" + (OFFERS + i) + "</OrgnlNbOfTxs><GrpSts>RJCT</GrpSts>", "")));

        assertEquals(OFFERS, rows.size());
        for (Pacs002.Entry row : rows)
            assertEquals(413, NotTaken.in(row).orElseThrow().httpStatus());
        assertEquals(OFFERS, waiting());
        assertEquals(0, comparisons);
    }

    private long waiting() {
        return bulk.stream().filter(Listing::isWaiting).count();
    }

    private static String forEachOffer(IntFunction<String> report) {
        return IntStream.range(0, OFFERS).mapToObj(report).collect(Collectors.joining());
    }

    private static String report(String group, String rows) {
        return "<FIToFIPmtStsRpt><OrgnlGrpInfAndSts><OrgnlMsgId>BULK</OrgnlMsgId>" + group + "</OrgnlGrpInfAndSts>"
                + rows + "</FIToFIPmtStsRpt>";
    }

    private List<Pacs002.Entry> hear(String reports) {
        var hearing = new Hearing(
                Pacs008.readAndKeep(("<All>" + reports + "</All>").getBytes(UTF_8), null, OFFERS).others().stream()
                        .flatMap(other -> SystemVerdict.allIn(other.message()).stream())
                        .map(this::counted)
                        .toList());
        var finder = new OfferFinder(
                GATEWAY,
                () -> {
                    throw new AssertionError("these reports name no agent");
                },
                listings,
                Map.of());
        var _ = hearing.proceed(finder, Listing::hear);
        return hearing.answers();
    }

    /// Each comparison with an offer goes through the verdict's agents once.
    private SystemVerdict counted(SystemVerdict said) {
        List<Agent> none = new ArrayList<>() {
            @Override
            public Stream<Agent> stream() {
                comparisons++;
                return super.stream();
            }
        };
        return new SystemVerdict(
                said.ref(),
                said.messageId(),
                said.references(),
                said.stance(),
                said.code(),
                said.type(),
                said.date(),
                none,
                said.particulars(),
                said.groupSize(),
                said.fault());
    }

    private Listing offer(int number) {
        var id = new UUID(0x4000, Long.MIN_VALUE + number);
        var xml = new Bytes("""
                <FIToFICstmrCdtTrf><GrpHdr><MsgId>BULK</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
                <PmtId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="%s">1</IntrBkSttlmAmt></CdtTrfTxInf></FIToFICstmrCdtTrf>
                """.formatted(id, GATEWAY.genesis().currency()).getBytes(UTF_8));
        var zeros = new Bytes(new byte[16]);
        var letter = new Note.Offer(id, 1, zeros, 1, zeros, xml, true);
        var offer = new Listing(
                OfferTerms.of(number, 0, letter, OfferTerms.messageIn(letter), GATEWAY.genesis()),
                new OfferStage.Shown(new Consent(Consent.Said.NOTHING, "", new AccountId(1, 1), false), xml));
        offer.wasHandedOut = true;
        listings.open(offer);
        return offer;
    }
}
