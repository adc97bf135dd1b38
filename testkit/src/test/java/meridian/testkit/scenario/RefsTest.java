package meridian.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.ExpectedFailure.promise;
import static meridian.testkit.scenario.Correspondents.offerOf;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.gateway.exchange.EarlierPayer;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.sdk.PaymentProof;
import meridian.gateway.store.Fate;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.KnownBug;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// What a ref binds, on a ledger that switches to version 4 of the rules.
class RefsTest {
    private Correspondents banks = new Correspondents(3);
    private Consortium consortium = banks.consortium;

    private void switchRules() {
        Plots.switchRules(consortium, 4);
    }

    private boolean hasLongSeal() {
        return consortium.checker().banks().placementsOf(0, offerOf(5).id()).stream()
                .allMatch(paid -> paid.operation() instanceof Operation.Transfer transfer
                        && transfer.reference().isLongSeal());
    }

    /// Pays by hand, with the 144 bits that a short seal with a name keeps, and gives the proof of that.
    private JsonNode proofByShortSeal(long amount) {
        String xml = banks.systems.pacs008(offerOf(amount), PAYEE, amount);
        var read = Pacs008.read(xml.getBytes(UTF_8), null, 1).messages().getFirst();
        Seal seal = Seal.of(
                1, new byte[Seal.SALT_BYTES], read.transactions().getFirst().content());
        var reference = new Reference("0f00" + seal.reference().hex().substring(4, 48) + "5a".repeat(8));
        UUID id = offerOf(amount).id();
        var _ = consortium.awaitCertificate(consortium
                .bank(0)
                .submit(new Operation.Transfer(
                        id,
                        new AccountId(0, 1),
                        new AccountId(PAYEE, 1),
                        amount,
                        Operation.NO_DEADLINE,
                        reference,
                        false)));
        var found = banks.payer.receipt(id);
        consortium.await("the receipt", found::isDone);
        Receipt receipt = requireNonNull(found.join().receipt());
        return Json.object()
                .put("format", PaymentProof.FORMAT)
                .put("message", xml)
                .put("salt", seal.salt())
                .set("receipt", receipt.toJson(consortium.genesis(), consortium.roster()));
    }

    private String verify(JsonNode proof) {
        try {
            var verifier =
                    new Verifier(consortium.genesis(), consortium.domain().scheme());
            return PaymentProof.verify(Json.parse(Json.toBytes(proof)), verifier, Path.of("none.csv"))
                    .value()
                    .status()
                    .status();
        } catch (MalformedException refusal) {
            return refusal.toString().contains("only a part of the seal's hash") ? "refused" : refusal.toString();
        }
    }

    private void found(int rules) {
        banks = new Correspondents(rules);
        consortium = banks.consortium;
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aShortSealProvesAPaymentOnlyIfItWasPaidByTheSwitch(int foundedOn) {
        found(foundedOn);
        if (foundedOn < 3) Plots.switchRules(consortium, 3);
        consortium.runFor(ofSeconds(61));
        JsonNode old = proofByShortSeal(1);
        switchRules();
        JsonNode underWay = proofByShortSeal(2);
        consortium.runFor(ofSeconds(61));
        JsonNode late = proofByShortSeal(3);

        assertEquals(
                List.of("ACSC", "ACSC", "refused"),
                Stream.of(old, underWay, late).map(this::verify).toList());
    }

    /// Release 4.0.0 wrote such proofs for a resend of a part of a bulk.
    @Test
    void anOldProofPassesWithTheTotalOfItsBulk() {
        var proof = (ObjectNode) proofByShortSeal(1);
        String message = Json.text(proof, "message").replace("</GrpHdr>", "<CtrlSum>9</CtrlSum></GrpHdr>");
        assertEquals("ACSC", verify(proof.put("message", message)));
    }

    /// Its one handover could as well be the switch to version 3.
    @Test
    @KnownBug("but was: <ACSC>")
    void norOnALedgerThatHasSkippedAVersion() {
        found(2);
        switchRules();
        consortium.runFor(ofSeconds(61));
        String late = verify(proofByShortSeal(3));
        promise(() -> assertEquals("refused", late));
    }

    @Test
    void butAReceiptOfVersionFiveShowsItsRules() {
        found(2);
        Plots.switchRules(consortium, 5);
        consortium.runFor(ofSeconds(61));
        assertEquals("refused", verify(proofByShortSeal(3)));
    }

    /// A system's verdict need give nothing else, and a collision takes the square root of the refs that there are.
    @Test
    void theTextOfARefHas200Bits() {
        found(4);
        var refs = new ArrayList<String>();
        for (int amount = 1; amount <= 600; amount++)
            refs.add(banks.offered(amount).ref().toString());
        double bits = IntStream.range(0, 35)
                .mapToLong(at ->
                        refs.stream().map(ref -> ref.charAt(at)).distinct().count())
                .mapToDouble(kinds -> Math.log((double) kinds) / Math.log(2))
                .sum();
        assertTrue(refs.stream().allMatch(ref -> ref.matches("[0-9A-Za-z]{35}")));
        assertTrue(bits >= 200, bits + " bits");
    }

    /// Whether the ledger has a use of the offer's id.
    private boolean isUsed(long amount) {
        return !consortium
                .checker()
                .banks()
                .placementsOf(0, offerOf(amount).id())
                .isEmpty();
    }

    @Test
    void anOfferBeforeTheSwitchUsesNoIdAndIsPaidAfterIt() {
        String xml = banks.lastingOffer(5);
        assertEquals("PDNG", banks.send(banks.payer, offerOf(5), xml).status());
        assertEquals(List.of(), banks.take(banks.payee));
        assertFalse(isUsed(5));

        switchRules();
        banks.systems.judge(banks.payee, banks.offered(5, xml), "");
        assertEquals(Verdict.PAID, banks.send(banks.payer, offerOf(5), xml));
    }

    @ParameterizedTest
    @CsvSource({"1, true", "15, true", "55, true", "60, false"})
    void anyGatewayTellsOfAShortSealThatWasPaidWithinAMinuteOfTheSwitch(int seconds, boolean isTold) {
        var earlier = new EarlierPayer(consortium, banks.lastingOffer(5));
        switchRules();
        consortium.runFor(ofSeconds(seconds));
        earlier.pay(PAYEE);
        banks.restart(banks.payee);

        assertEquals(
                isTold ? List.of(earlier.ticket().ref()) : List.of(),
                banks.peek(banks.payee).messages().stream()
                        .map(each -> ((Delivery.Ended) each).fate().ref())
                        .toList());
    }

    @Test
    void aCreditAndItsTicketAreServedBeforeTheSwitch() {
        var earlier = new EarlierPayer(consortium, banks.lastingOffer(5));
        earlier.pay(PAYEE);
        banks.systems.agreement().accepted(offerOf(5));

        assertEquals(List.of("ACSC 5"), banks.take(banks.payee));
        Fate found = banks.await(then -> banks.systems.ask(banks.payee, earlier.ticket(), then));
        assertEquals(Verdict.PAID, found.verdict());
    }

    /// The payee's system would otherwise see one payment under two refs.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOfferWithAShortRefIsRejectedAndNeverShownSoItsResendIsTheOnlyOne(boolean comesAfterTheSwitch) {
        String xml = banks.lastingOffer(5);
        if (comesAfterTheSwitch) switchRules();
        var _ = banks.peek(banks.payee);
        assertEquals("AB05", new EarlierPayer(consortium, xml).offerTo(PAYEE));
        assertEquals(List.of(), banks.take(banks.payee));

        banks.payer.restart();
        if (!comesAfterTheSwitch) switchRules();
        consortium.awaitService();
        Ticket resent = banks.offered(5, xml);
        banks.systems.judge(banks.payee, resent, "");

        assertTrue(resent.ref().isLong());
        assertEquals(Verdict.PAID, banks.send(banks.payer, offerOf(5), xml));
        assertEquals(List.of("ACSC 5"), banks.take(banks.payee));
    }

    /// An earlier gateway has accepted it from one bank with no reservation, just before the switch.
    @Test
    void anotherBanksCopyIsNotAcceptedWhileAnEarlierAcceptanceCanStillBePaid() {
        var earlier = new EarlierPayer(consortium, banks.lastingOffer(5));
        var copy = new Offer(2, offerOf(5).id());
        var _ = banks.peek(banks.payee);
        switchRules();
        var statuses = new ArrayList<Verdict>();
        banks.systems.send(
                consortium.bank(2).gateway(),
                copy,
                banks.systems.pacs009(copy, PAYEE, 5),
                Correspondents.LONG,
                status -> statuses.add(status.verdict()));
        consortium.runFor(ofSeconds(5));
        assertEquals(List.of(), statuses);

        earlier.pay(PAYEE);
        consortium.await("the copy's status", () -> !statuses.isEmpty());
        assertEquals("AM05", statuses.getFirst().code());
    }

    @Test
    void aTxIdIsComparedWithAShortSealThatWasPaidAfterTheSwitch() {
        long nowMs = consortium.chain().commitAt(consortium.height()).timeMillis();
        String date = "<IntrBkSttlmDt>" + AgentRegister.dayOf(nowMs) + "</IntrBkSttlmDt>";
        String xml = banks.lastingOffer(5).replace("</PmtId>", "<TxId>T</TxId></PmtId>" + date);
        switchRules();
        new EarlierPayer(consortium, xml).pay(PAYEE);
        banks.systems.agreement().accepted(offerOf(5));
        assertEquals(Verdict.PAID, banks.send(banks.payer, offerOf(5), xml));

        String quote = "<OrgnlTxId>T</OrgnlTxId><OrgnlUETR>%s</OrgnlUETR><OrgnlTxRef>%s%s</OrgnlTxRef>"
                .formatted(offerOf(5).id(), date, xml.replaceAll("(?s).*(<DbtrAgt>.*</DbtrAgt>).*", "$1"));
        assertEquals(
                List.of(Verdict.PAID, Verdict.pending("conflicting_identifiers")),
                Stream.of(quote, quote.replace(">T<", ">U<"))
                        .map(each -> banks.<Verdict>await(
                                then -> banks.systems.askStatus(banks.payer, each, ofSeconds(5), then)))
                        .toList());
    }

    @Test
    void aPayerThatWasPausedAcrossTheSwitchPaysWithALongSeal() {
        banks.systems.resume(banks.payer);
        var _ = banks.take(banks.payee);
        banks.payer.pause();
        switchRules();
        consortium.runFor(ofSeconds(68));
        banks.payer.resume();
        String xml = banks.systems.pacs009(offerOf(5), PAYEE, 5);

        assertEquals(Verdict.PAID, banks.send(banks.payer, offerOf(5), xml));
        assertTrue(hasLongSeal());
        assertEquals(List.of("ACSC 5", "pacs.009 5"), banks.take(banks.payee));
    }

    @Test
    void aReturnThatWasSignedBeforeTheSwitchIsHandedOutHoweverLateItIsPaid() {
        String pacs004 = """
                <PmtRtr><GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>R</RtrId>
                <OrgnlUETR>%s</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="%s">0.02</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>
                """.formatted(offerOf(5).id(), consortium.genesis().currency());
        var _ = consortium.awaitCertificate(consortium
                .bank(PAYEE)
                .submit(new Operation.Transfer(offerOf(5).id(), new AccountId(PAYEE, 1), new AccountId(0, 1), 5)));
        var earlier = new EarlierPayer(consortium, pacs004);
        switchRules();
        consortium.runFor(ofSeconds(68));
        earlier.pay(PAYEE);
        earlier.tellOfReturn(PAYEE, offerOf(5).id());
        banks.systems.agreement().accepted(new Offer(0, earlier.ticket().id()));
        banks.restart(banks.payee);

        assertEquals(List.of("ACSC 2", "pacs.004 2"), banks.take(banks.payee));
    }
}
