package meridian.gateway.payee;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.payee.OfferEvent.Rival;
import meridian.gateway.payee.OfferRouting.Placement;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Fates;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.Simulation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Walks every run of one offer's machine, since its stages and events are few.
class OfferMachineTest {
    private static final UUID ID = new UUID(0x4000, Long.MIN_VALUE);
    private static final AccountId LISTED = new AccountId(1, 7);
    private static final AccountId NAMED = new AccountId(1, 8);
    private static final SignedVerdict.Sight SIGHT = new SignedVerdict.Sight(4, 9);
    private static final Genesis GENESIS = Simulation.withSeed(1)
            .cores(4)
            .standbys(0)
            .watchers(0)
            .banks(2)
            .start()
            .genesis();

    /// What a run has been told and has said, beside its stage.
    ///
    /// @param verdict the first that the bank's system gave
    /// @param isCheckedNow whether the present copy has been found unused, with no rival that is accepted
    private record Run(
            OfferStage stage,
            OfferEvent.@Nullable Judged verdict,
            boolean isCheckedNow,
            boolean wasAsked,
            boolean knowsOfACopy,
            boolean hasRejectedForGood) {}

    private final List<OfferEffect> effects = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"FIToFICstmrCdtTrf", "FICdtTrf"})
    void noRunAcceptsWithoutConsentChecksAndClearanceOrEndsWithoutProof(String root) {
        String xml = """
                <%s><GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
                <PmtId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="%s">1</IntrBkSttlmAmt></CdtTrfTxInf></%s>
                """.formatted(root, ID, GENESIS.currency(), root);
        var zeros = new Bytes(new byte[16]);
        var letter = new Note.Offer(ID, 1, zeros, 1, zeros, new Bytes(xml.getBytes(UTF_8)), true);
        var text = new OfferStage.Text(letter.xml(), OfferTerms.messageIn(letter));
        OfferTerms offer = OfferTerms.of(0, 0, letter, text.message(), GENESIS);
        var machine = new OfferMachine(offer, effects::add);

        var first = new Run(machine.first(Consent.ofNew(offer), text), null, false, false, false, false);
        var reached = new HashSet<>(List.of(first));
        var open = new ArrayDeque<>(reached);
        while (!open.isEmpty()) {
            Run run = open.remove();
            var next = new ArrayList<Run>();
            for (OfferEvent event : eventsOf(offer)) next.add(step(machine, run, event));
            if (!run.stage.isOver()) next.add(laterCopy(machine, run, text));
            next.stream().filter(reached::add).forEach(open::add);
        }

        long kinds =
                reached.stream().map(run -> run.stage.getClass()).distinct().count();
        assertEquals(offer.needsNoVerdict() ? 9 : 10, kinds, "every stage is reached");
    }

    private static List<OfferEvent> eventsOf(OfferTerms offer) {
        Ticket ticket = offer.ticket();
        var events = new ArrayList<OfferEvent>(List.of(
                new OfferEvent.Repeated(),
                new OfferEvent.TooSoon(),
                new OfferEvent.Woken(),
                new OfferEvent.Cleared(SIGHT),
                new OfferEvent.Lapsed(),
                new OfferEvent.Evicted(),
                new OfferEvent.Judged("", null),
                new OfferEvent.Judged("", NAMED),
                new OfferEvent.Judged("AC04", null),
                new OfferEvent.Unpaid(Fate.unpaid(ticket, offer.amount(), Fates.ID_REUSED, 5, 0)),
                new OfferEvent.Proven(List.of()),
                new OfferEvent.Proven(List.of(credit(0, ticket.ref(), offer))),
                new OfferEvent.Proven(List.of(credit(2, new Ticket.Ref(1, 2), offer)))));
        for (Rival rival : Rival.values()) {
            for (Placement placement : List.of(
                    new Placement.Here(LISTED),
                    new Placement.Here(null),
                    new Placement.Unknown(),
                    new Placement.Misrouted("CNOR"))) events.add(new OfferEvent.Unused(rival, placement));
        }
        return events;
    }

    private static Fate credit(int payer, Ticket.Ref ref, OfferTerms offer) {
        return new Fate(payer, ID, ref, offer.amount(), Verdict.PAID, LISTED, 1, true, 5, 0, Reference.NONE);
    }

    private Run laterCopy(OfferMachine machine, Run run, OfferStage.Text text) {
        effects.clear();
        OfferStage stage = machine.first(run.stage.consent().inherited(), text);
        assertTrue(effects.contains(new OfferEffect.Look()), "each copy is looked up anew");
        return new Run(stage, run.verdict, false, false, false, run.hasRejectedForGood);
    }

    private Run step(OfferMachine machine, Run run, OfferEvent event) {
        effects.clear();
        OfferStage stage = machine.next(run.stage, event);
        String where = run + " after " + event;
        if (run.stage.isOver()) {
            assertEquals(run.stage, stage, where);
            assertEquals(List.of(), effects, where);
            return run;
        }
        boolean hasVerdict = run.verdict != null || machine.offer().needsNoVerdict();
        OfferEvent.Judged verdict = !hasVerdict && event instanceof OfferEvent.Judged given ? given : run.verdict;
        boolean isChecked = run.isCheckedNow
                || (event instanceof OfferEvent.Unused(Rival rival, Placement.Here _) && rival != Rival.ACCEPTED);
        boolean knowsOfACopy = run.knowsOfACopy || (event instanceof OfferEvent.Proven(var fates) && !fates.isEmpty());
        boolean hasRejected = run.hasRejectedForGood;
        for (OfferEffect effect : effects) {
            if (!(effect instanceof OfferEffect.Say(SignedVerdict.Word word))) continue;
            hasRejected |= !word.accepts() && verdict != null;
            if (!word.accepts()) continue;
            assertInstanceOf(OfferEvent.Cleared.class, event, where);
            assertEquals(SIGHT, word.sight(), where);
            assertTrue(isChecked && run.wasAsked, where);
            assertFalse(knowsOfACopy || hasRejected, where);
            assertTrue(
                    verdict == null
                            ? machine.offer().needsNoVerdict()
                            : verdict.code().isEmpty(),
                    where);
            assertEquals(
                    (verdict == null || verdict.account() == null ? LISTED : NAMED).number(), word.account(), where);
        }
        if (stage instanceof OfferStage.Ended)
            assertTrue(event instanceof OfferEvent.Proven || event instanceof OfferEvent.Unpaid, where);
        if (stage instanceof OfferStage.Forgotten && stage.consent().wasAdmitted())
            assertInstanceOf(OfferEvent.Evicted.class, event, where);
        if (stage instanceof OfferStage.Checking && !(run.stage instanceof OfferStage.Checking))
            assertTrue(effects.contains(new OfferEffect.Look()), where);
        boolean wasAsked =
                effects.contains(new OfferEffect.Clear()) || (run.wasAsked && stage instanceof OfferStage.Clearing);
        return new Run(stage, verdict, isChecked, wasAsked, knowsOfACopy, hasRejected);
    }
}
