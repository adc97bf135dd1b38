package meridian.testkit.chaos;

import static meridian.testkit.chaos.Sample.FOUNDERS;
import static meridian.testkit.chaos.Sample.SECOND;
import static meridian.testkit.chaos.Sample.SUCCESSORS;
import static meridian.testkit.chaos.Sample.applied;
import static meridian.testkit.chaos.Sample.tip;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.client.Basis;
import meridian.testkit.chaos.Sample.Row;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Event.Call;
import meridian.testkit.chaos.history.Event.Wording;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.RecordFolder;
import meridian.testkit.chaos.history.Span;
import meridian.testkit.chaos.history.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Wrong answers and lost data.
class VerdictTest extends DoctoredRecords {
    VerdictTest(@TempDir Path dir) {
        super(dir);
    }

    @Test
    void aSoundRecordPasses() throws IOException {
        run.readBalance(2, 10, 0);
        run.readBalance(23, 25, 0);
        run.lookUp(24, 25, 29, Span.open(5, 1, Status.UNUSED));
        run.write(25, Call.REPEAT, new Span(0, 3, Status.APPLIED, "", 10, 0, true, Basis.COMMIT));
        run.write(25, Call.ALTER, Span.open(1, 1, Status.CONFLICT));
        run.statement(11, 30, run.rows.subList(3, 5));
        run.feedPage(11, 30, 30, run.rows.subList(3, 5));
        run.feedPage(31, 30, 30, List.of());
        assertBreaks();
    }

    @ParameterizedTest
    @CsvSource({
        "ACSC, ACSC, ACCP, 0, true",
        "ACSC, ACSC, RJCT, 0, false",
        "ACSC, '', ACCP, 0, false",
        "RJCTMS03, RJCTMS03, RJCT, 0, true",
        "RJCTMS03, RJCTMS03, ACCP, 0, false",
        "RJCTMS03, RJCTAM05, RJCT, 0, false",
        "RJCTAM05, RJCTAM05, ACCP, 0, false",
        "RJCTAM04, RJCTAM04, ACCP, 0, false",
        "RJCTAB05, '', ACCP, 7, true",
        "RJCTTM01, RJCTTM01, ACCP, 4, false"
    })
    void eachStatusOfAnOfferNeedsItsCauseEvenInAnOutage(
            String payer, String payee, String verdict, int seconds, boolean isSound) throws IOException {
        offer(5, seconds, verdict, payer, payee);
        if (isSound) assertBreaks();
        else assertBreaks(Promise.BANKS_AGREE);
    }

    @Test
    void anAcceptedOfferThatRunsOutNeedsAFault() throws IOException {
        run.events.removeIf(event -> event instanceof Event.End);
        offer(40, 7, "ACCP", "RJCTAB05", "RJCTAB05");
        harm(20, 29, List.of(), false);
        assertBreaks(Promise.ACCEPTED_IS_PAID);
        harm(45, 50, List.of(), false);
        assertBreaks();
    }

    @ParameterizedTest
    @CsvSource({"20, 27, 0, true", "20, 27, 1, false", "20, 26, 0, false", "3, 22, 0, false"})
    void aCancelledReturnNeedsALostGatewayAndSevenSecondsWithAQuorum(
            int sent, int cancelled, int harmedBank, boolean isSound) throws IOException {
        harm(21, 22, List.of(harmedBank), false);
        run.events.add(new Event.CancelledReturn(cancelled * Sample.SECOND, sent * Sample.SECOND, 0, new UUID(1, 1)));
        if (isSound) assertBreaks();
        else assertBreaks(Promise.WITHIN_ORIGINAL);
    }

    @Test
    void aMessageThatNeverCameNeedsTwoLostDisks() throws IOException {
        run.events.add(new Event.Letter(30 * Sample.SECOND, Sample.SECOND, "pacs.004", false));
        harm(5, 5, List.of(0), true);
        harm(6, 6, List.of(), true);
        assertBreaks(Promise.MESSAGE_ARRIVES);
        harm(7, 7, List.of(0), true);
        assertBreaks();
    }

    private void offer(int second, int took, String verdict, String payer, String payee) {
        long ended = (second + took) * Sample.SECOND;
        run.events.add(new Event.Offer(
                ended,
                second * Sample.SECOND,
                ended,
                0,
                0,
                new UUID(1, 1),
                List.of(verdict),
                false,
                false,
                payer,
                payee));
    }

    private void harm(int from, int until, List<Integer> banks, boolean losesDisk) {
        run.events.add(new Event.Harm(until * Sample.SECOND, from * Sample.SECOND, banks, losesDisk));
    }

    @Test
    void aLostTransferIsFound() throws IOException {
        run.rows.remove(1);
        assertBreaks(Promise.NOT_LOST);
    }

    @Test
    void anOutcomeThatChangedIsFound() throws IOException {
        run.write(2, Call.RETRY, new Span(0, 1, Status.DECLINED, "insufficient_funds", 10, 0, true, Basis.COMMIT));
        assertBreaks(Promise.NOT_LOST);
    }

    @Test
    void anEarlyAnswerThatWasUndoneIsFound() throws IOException {
        run.write(2, Call.RETRY, new Span(0, 1, Status.APPLIED, "", 9, 0, true, Basis.VOTED));
        assertBreaks(Promise.NOT_REORDERED);
    }

    @Test
    void anEarlyAnswerToACallerWhoAwaitsCommitsIsFound() throws IOException {
        run.write(2, Call.HEDGE, new Span(0, 1, Status.APPLIED, "", 10, 0, true, Basis.LOCKED));
        assertBreaks(Promise.CERTIFICATE_NAMED);
    }

    @Test
    void aTransferThatMovedIsFound() throws IOException {
        run.rows.set(3, new Row(21, 0, 4, Status.APPLIED));
        assertBreaks(Promise.NOT_REORDERED);
    }

    @Test
    void anArrayThatAppliedOutOfOrderIsFoundEvenIfItWasNeverAnswered() throws IOException {
        run.write(26, Call.SEND, Span.open(6, 2, Status.PENDING));
        run.rows.add(new Row(31, 0, 7, Status.APPLIED));
        run.rows.add(new Row(31, 1, 6, Status.APPLIED));
        assertBreaks(Promise.NOT_REORDERED);
    }

    @Test
    void aTransferSlippedInBelowACertifiedHeightIsFound() throws IOException {
        run.write(23, Call.SEND, Span.open(6, 1, Status.PENDING));
        run.rows.add(4, new Row(20, 1, 6, Status.APPLIED));
        assertBreaks(Promise.NOT_REORDERED);
    }

    @Test
    void aTransferAppliedTwiceIsFound() throws IOException {
        run.rows.add(new Row(31, 0, 1, Status.APPLIED));
        assertBreaks(Promise.NOT_REPEATED);
    }

    @Test
    void aTransferThatNobodySentIsFound() throws IOException {
        run.rows.add(new Row(31, 0, 99, Status.APPLIED));
        assertBreaks(Promise.NOT_REPEATED);
    }

    @Test
    void anOldOutcomeToldAsNewIsFound() throws IOException {
        run.write(2, Call.REPEAT, applied(0, 3, 10));
        assertBreaks(Promise.NOT_REPEATED, Promise.NEW_ONCE);
    }

    @Test
    void aNodeWithAnotherOrderIsFound() throws IOException {
        run.events.add(new Event.Export(29 * SECOND, "core-4", RecordFolder.TRANSFERS, "other"));
        assertBreaks(Promise.ONE_ORDER);
    }

    @Test
    void twoStatesAtOneHeightAreFound() throws IOException {
        run.events.add(new Event.Sighting(26 * SECOND, SUCCESSORS, List.of(), Map.of("core-3", tip(25, "bb"))));
        assertBreaks(Promise.ONE_ORDER);
    }

    @Test
    void anOverdraftIsFound() throws IOException {
        run.openingMinorUnits = 0;
        assertBreaks(Promise.NO_OVERDRAFT);
    }

    @Test
    void moneyFromNowhereIsFound() throws IOException {
        run.mintedMinorUnits = 1;
        assertBreaks(Promise.NO_OVERDRAFT);
    }

    @Test
    void aDeclineWithoutCauseIsFound() throws IOException {
        run.write(26, Call.SEND, Span.open(6, 1, Status.PENDING));
        run.rows.add(new Row(31, 0, 6, Status.DECLINED));
        assertBreaks(Promise.NO_OVERDRAFT);
    }

    @Test
    void aReadBelowAnEarlierAnswerIsFound() throws IOException {
        run.readBalance(23, 19, 0);
        assertBreaks(Promise.READS_ADVANCE);
    }

    @Test
    void aReadBelowAnotherBanksAnswerIsFound() throws IOException {
        run = new Sample("B01", "B02");
        run.readAsAnotherBank(21, 19);
        assertBreaks();
        run.readAsAnotherBank(23, 19);
        assertBreaks(Promise.READS_CURRENT);
    }

    @Test
    void aReadBelowItsMinimumIsFound() throws IOException {
        run.lookUp(23, 25, 24, Span.open(3, 1, Status.UNUSED));
        assertBreaks(Promise.READS_ADVANCE);
    }

    @Test
    void aReadWithAMinimumThatTrailsTheOtherGatewayIsFound() throws IOException {
        run.events.add(new Event.SecondGateway(21 * SECOND, 0));
        run.lookUp(23, 15, 19, Span.open(3, 1, Status.UNUSED));
        assertBreaks(Promise.READS_ADVANCE);
    }

    @Test
    void twoAnswersThatAreNoReplayAreFound() throws IOException {
        run.write(1, Call.HEDGE, applied(0, 1, 10));
        assertBreaks(Promise.NEW_ONCE);
    }

    @Test
    void aRefusalSpeaksForAnAttemptElsewhereOnlyIfThatWasRefusedToo() throws IOException {
        run.events.add(new Event.SecondGateway(0, 0));
        run.write(11, Call.HEDGE, Span.open(3, 1, Status.REFUSED));
        run.rows.add(new Row(31, 0, 3, Status.APPLIED));
        assertBreaks(Promise.REFUSED_STAYS_OUT);
        run.write(9, Call.HEDGE, Span.open(3, 1, Status.PENDING));
        assertBreaks();
    }

    @ParameterizedTest
    @CsvSource({
        "PLAIN, ACSC, '', 40/0, true",
        "OTHER_DATE, HELD, '', '', true",
        "PLAIN, HELD, '', '', false",
        "OTHER_CURRENCY, RJCT, AM05, '', true",
        "OTHER_DATE, RJCT, AM05, '', false",
        "OTHER_DATE, RJCT, DS02, '', false",
        "OTHER_DATE, ACSC, '', 40/0, false",
        "OTHER_DATE, ACSC, '', 41/0, false",
        "PLAIN, RJCT, AM05, '', false"
    })
    void aSecondStatusMustAgreeWithTheFirstAndTheLedger(
            Wording wording, String status, String code, String place, boolean isRight) throws IOException {
        run.payOrder(40);
        run.report(Wording.PLAIN, "ACSC", "", "40/0", Wording.PLAIN);
        run.report(wording, status, code, place, wording);
        if (isRight) assertBreaks();
        else assertBreaks(Promise.STATUS_TRUE);
    }

    @ParameterizedTest
    @CsvSource({
        "NO_CREDITOR, AC03, 40/0, true",
        "NO_CREDITOR, AC03, 41/0, false",
        "NO_CREDITOR, AM05, '', false",
        "PLAIN, AM05, '', true",
        "PLAIN, DS02, 40/0, false",
        "OTHER_CURRENCY, AM03, 40/0, false"
    })
    void aRejectedIdRepeatsItsStatusAndNamesAllElseAsADuplicate(
            Wording wording, String code, String place, boolean isRight) throws IOException {
        run.report(Wording.NO_CREDITOR, "RJCT", "AC03", "40/0", Wording.NO_CREDITOR);
        run.report(wording, "RJCT", code, place, wording);
        if (isRight) assertBreaks();
        else assertBreaks(Promise.STATUS_TRUE);
    }

    @Test
    void aHoldBehindNothingIsFound() throws IOException {
        run.report(Wording.PLAIN, "HELD", "", "", Wording.PLAIN);
        assertBreaks(Promise.STATUS_TRUE);
    }

    @Test
    void aDuplicateOfNothingIsFound() throws IOException {
        run.report(Wording.PLAIN, "RJCT", "AM05", "", Wording.PLAIN);
        assertBreaks(Promise.STATUS_TRUE);
    }

    @Test
    void aTwinThatIsPaidUnderARejectedIdIsFound() throws IOException {
        run.payOrder(40);
        run.report(Wording.NO_CREDITOR, "RJCT", "AC03", "39/0", Wording.NO_CREDITOR);
        run.report(Wording.PLAIN, "ACSC", "", "40/0", Wording.OTHER_TEXT, Wording.PLAIN);
        assertBreaks(Promise.STATUS_TRUE);
    }

    @Test
    void aReadBelowAStatusReportIsFound() throws IOException {
        run.report(Wording.NO_CREDITOR, "RJCT", "AC03", "40/0", Wording.NO_CREDITOR);
        run.readBalance(27, 30, 0);
        assertBreaks(Promise.READS_ADVANCE);
    }

    @Test
    void aLookupThatNamesNoCertificateIsFound() throws IOException {
        run.lookUp(2, 0, 10, new Span(0, 1, Status.APPLIED, "", 10, 0, true, Basis.NONE));
        assertBreaks(Promise.CERTIFICATE_NAMED);
    }

    @Test
    void aTwinOnlyRepeatsWhatItGotAlone() throws IOException {
        run.payOrder(40);
        run.report(Wording.PLAIN, "ACSC", "", "40/0", Wording.OTHER_TEXT, Wording.PLAIN);
        run.report(Wording.OTHER_TEXT, "PDNG", "", "", Wording.OTHER_TEXT, Wording.PLAIN);
        assertBreaks(Promise.STATUS_TRUE);
        run.report(Wording.PLAIN, "ACSC", "", "40/0", Wording.PLAIN);
        assertBreaks();
    }

    @Test
    void anIdThatTwinsUsedUpNamesAllAsDuplicates() throws IOException {
        run.report(Wording.PLAIN, "RJCT", "AM05", "39/0", Wording.NO_CREDITOR, Wording.PLAIN);
        run.report(Wording.OTHER_TEXT, "RJCT", "AM05", "", Wording.OTHER_TEXT);
        assertBreaks();
        run.report(Wording.PLAIN, "RJCT", "DS02", "", Wording.PLAIN);
        assertBreaks(Promise.STATUS_TRUE);
    }

    @Test
    void aTransactionThatIsPaidAgainInAnotherMessageIsFound() throws IOException {
        run.payOrder(40);
        run.report(Wording.PLAIN, "ACSC", "", "40/0", Wording.PLAIN);
        run.payOrder(41);
        assertBreaks(Promise.STATUS_TRUE);
        run.report(Wording.PLAIN, "ACSC", "", "41/0", Wording.OTHER_TEXT, Wording.PLAIN);
        assertBreaks(Promise.STATUS_TRUE);
    }

    @Test
    void aWrongBalanceIsFound() throws IOException {
        run.readBalance(23, 20, 1);
        assertBreaks(Promise.READS_TRUE);
    }

    @Test
    void aUsedIdCalledUnusedIsFound() throws IOException {
        run.lookUp(23, 0, 20, Span.open(4, 1, Status.UNUSED));
        assertBreaks(Promise.READS_TRUE);
    }

    @Test
    void anIdCalledPendingAtAHeightThatHasItsOutcomeIsFound() throws IOException {
        run.lookUp(23, 0, 20, Span.open(4, 1, Status.PENDING));
        assertBreaks(Promise.READS_TRUE);
    }

    @Test
    void aRefusedTransferThatAppliedIsFound() throws IOException {
        run.rows.add(new Row(31, 0, 3, Status.APPLIED));
        assertBreaks(Promise.REFUSED_STAYS_OUT);
    }

    @Test
    void refusingATransferThatHasAppliedIsFound() throws IOException {
        run.write(11, Call.REPEAT, Span.open(0, 3, Status.REFUSED));
        assertBreaks(Promise.REFUSED_STAYS_OUT);
    }

    @Test
    void soIsOneWithNoClaimThatItIsUnusedUnlessTheBankHasASecondGateway() throws IOException {
        run.write(11, Call.REPEAT, Span.open(0, 3, Status.NOT_SENT));
        assertBreaks(Promise.REFUSED_STAYS_OUT);
        run.events.add(new Event.SecondGateway(0, 0));
        assertBreaks();
    }

    @Test
    void aCertificateWithoutAQuorumIsFound() throws IOException {
        run.write(4, Call.SEND, applied(6, 1, 15));
        run.rows.add(3, new Row(15, 0, 6, Status.APPLIED));
        assertBreaks(Promise.REFUSES_WITHOUT_QUORUM);
    }

    @Test
    void anOutcomeThatIsToldAsNewAtBothGatewaysIsFound() throws IOException {
        run.events.add(new Event.SecondGateway(0, 0));
        run.write(2, Call.REPEAT, applied(0, 3, 10));
        assertBreaks(Promise.NEW_ONCE, Promise.NOT_REPEATED);
    }

    @Test
    void anExportThatGoesBackIsFound() throws IOException {
        Collections.swap(run.rows, 0, 1);
        assertBreaks(Promise.NOT_REORDERED);
    }

    @Test
    void aTransferOnOtherTermsThanWereSentIsFound() throws IOException {
        run.onExport = line -> line.replaceFirst("[^,]+,applied", "0.01,applied");
        assertBreaks(Promise.NOT_LOST, Promise.NO_OVERDRAFT);
    }

    @Test
    void aProofAfterMoreThanThirtySecondsIsFound() throws IOException {
        run.forget(24);
        run.events.add(new Event.Proof(54 * SECOND, "watcher-1", true, "core-1", "two_blocks"));
        assertBreaks(Promise.CHEAT_CAUGHT);
    }

    @Test
    void aCheatThatKeepsItsSeatIsFound() throws IOException {
        run.forget(25);
        run.events.add(new Event.Sighting(25 * SECOND, FOUNDERS, List.of("core-1"), Map.of()));
        assertBreaks(Promise.CHEAT_CAUGHT);
    }

    @Test
    void aProofAgainstAnHonestNodeIsFound() throws IOException {
        run.events.add(new Event.Proof(26 * SECOND, "core-2", false, "core-3", "two_results"));
        assertBreaks(Promise.HONEST_NOT_ACCUSED);
    }

    @Test
    void theConvictionOfAnHonestNodeIsFound() throws IOException {
        run.events.add(new Event.Sighting(2 * SECOND, FOUNDERS, List.of("core-4"), Map.of()));
        assertBreaks(Promise.HONEST_NOT_ACCUSED);
    }

    @Test
    void aStatementThatLacksEntriesIsFound() throws IOException {
        run.statement(1, 30, run.rows.subList(3, 5));
        assertBreaks(Promise.STATEMENTS_WHOLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lacks", "repeats", "moves"})
    void aFeedThatLacksRepeatsOrMovesAnEntryIsFound(String flaw) throws IOException {
        Row payment = run.rows.subList(3, 5).stream()
                .filter(run::movesMoney)
                .findFirst()
                .orElseThrow();
        var listed = new ArrayList<>(run.rows.subList(3, 5));
        if (!flaw.equals("repeats")) listed.remove(payment);
        if (flaw.equals("repeats")) listed.add(payment);
        if (flaw.equals("moves")) listed.add(new Row(payment.height(), 1, payment.serial(), payment.status()));
        run.feedPage(11, 30, 30, listed);
        assertBreaks(Promise.FEED_WHOLE);
    }

    @Test
    void aFeedThatGoesBackIsFound() throws IOException {
        run.feedPage(11, 29, 29, run.rows.subList(3, 4));
        assertBreaks(Promise.READS_ADVANCE);
    }

    @Test
    void anAnswerOtherThanTheKnownOneIsFound() throws IOException {
        run.events.add(new Event.Expectation(SECOND, Promise.RULES_KEPT, "post_hold", "unknown_hold", "applied"));
        run.events.add(new Event.Expectation(SECOND, Promise.RECOVERS, "core-2", "running", "ended"));
        run.events.add(new Event.Expectation(SECOND, Promise.GOVERNED, "enact", "1", "0"));
        run.events.add(new Event.Expectation(SECOND, Promise.SECRETS_KEPT, "core-2", "[]", "[token]"));
        run.events.add(new Event.Expectation(SECOND, Promise.BANKS_AGREE, "an offer", "ACSC", "RJCT"));
        run.events.add(new Event.Expectation(SECOND, Promise.WITHIN_ORIGINAL, "a return", "AM09", "ACSC"));
        assertBreaks(
                Promise.BANKS_AGREE,
                Promise.WITHIN_ORIGINAL,
                Promise.RULES_KEPT,
                Promise.GOVERNED,
                Promise.SECRETS_KEPT,
                Promise.RECOVERS);
    }
}
