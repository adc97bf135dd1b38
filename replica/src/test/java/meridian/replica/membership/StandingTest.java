package meridian.replica.membership;

import static meridian.protocol.act.Change.KeyKind.GATEWAY;
import static meridian.protocol.act.Change.KeyKind.PAYMENT;
import static meridian.protocol.act.Change.KeyKind.TREASURY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Role;
import org.junit.jupiter.api.Test;

/// A suspension or a revocation holds, and a lowered parameter takes effect. Version 3 replays as it ran.
class StandingTest {
    private static final String RETIRED = "has been revoked or replaced";

    private final Consortium ledger = new Consortium(1);

    @Test
    void aSecondActForARevokedKeyDoesNotBringItBack() {
        for (Change.KeyKind kind : List.of(PAYMENT, GATEWAY, TREASURY))
            ledger.assertRefused(RETIRED, lateActAfterRevoking(kind));
    }

    @Test
    void underVersion3TheKeyComesBackAsItDidThen() {
        ledger.underVersion(3);

        ledger.enact(lateActAfterRevoking(PAYMENT));
    }

    @Test
    void aRevocationFromBeforeTheSwitchHoldsAfterIt() {
        ledger.underVersion(3);
        Act late = lateActAfterRevoking(PAYMENT);

        ledger.enact(ledger.approved(new Change.SwitchRules(4, ledger.now.height() + 2), 10));
        ledger.execute(1, late);

        assertEquals(1, ledger.roster().requireBank("B09").paymentKeys().size());
        ledger.assertRefused(RETIRED, late);
    }

    @Test
    void keysThatWereReplacedBeforeTheSwitchStayOutAfterIt() {
        ledger.underVersion(3);
        var late = new ArrayList<Act>();
        for (Change change : List.of(addition(TREASURY), nodeKey(), addition(TREASURY), nodeKey())) {
            late.add(ledger.alone("B09", change));
            ledger.enact(ledger.alone("B09", change));
        }
        Change first = readmission();
        late.addFirst(ledger.approved(first, 11));
        ledger.enact(ledger.approved(first, 11));
        ledger.enact(ledger.approved(readmission(), 11));

        ledger.enact(ledger.approved(new Change.SwitchRules(4, ledger.now.height() + 2), 10));
        ledger.execute(1);

        late.subList(0, 3).forEach(act -> ledger.assertRefused(RETIRED, act));
    }

    @Test
    void aReplacedTreasuryOrNodeKeyDoesNotPushItsSuccessorOut() {
        for (List<Change> changes :
                List.of(List.<Change>of(addition(TREASURY), addition(TREASURY)), List.of(nodeKey(), nodeKey()))) {
            Act late = ledger.alone("B09", changes.getFirst());
            changes.forEach(change -> ledger.enact(ledger.alone("B09", change)));

            ledger.assertRefused(RETIRED, late);
        }
    }

    @Test
    void aSecondReadmissionWithTheSameKeysDoesNotBringThemBack() {
        Change first = readmission();
        Act late = ledger.approved(first, 11);
        ledger.enact(ledger.approved(first, 11));
        ledger.enact(ledger.approved(readmission(), 11));

        ledger.assertRefused(RETIRED, late);
    }

    @Test
    void aBankThatRetiresManyKeysPushesOutOnlyItsOwn() {
        Act late = lateActAfterRevoking(PAYMENT);
        MembershipRecords records = ledger.records();
        var crowded = new TreeMap<>(records.allowances().byName());
        for (int i = 1; i < RetiredKeys.MOST; i++) crowded.put("retired 3 " + i, Long.MAX_VALUE);
        ledger.remembering(new MembershipRecords(
                records.answerable(),
                new Deadlines(crowded),
                records.executed(),
                records.rules(),
                records.enactments()));

        Act later = lateActAfterRevoking(PAYMENT);

        ledger.assertRefused(RETIRED, late);
        ledger.assertRefused(RETIRED, later);
        assertEquals(crowded.size(), ledger.records().allowances().byName().size());
    }

    @Test
    void onlyAReinstatementEndsASuspension() {
        assertTrue(isSuspendedAfterReadmission());

        ledger.enact(ledger.approved(new Change.SuspendBank("B01", false), 10));
        assertFalse(ledger.roster().requireBank("B01").suspended());
    }

    @Test
    void underVersion3AReadmissionReinstatesAsItDidThen() {
        ledger.underVersion(3);

        assertFalse(isSuspendedAfterReadmission());
    }

    @Test
    void aSwapUnderALongSilenceCountsAsOneSwapOnceTheSilenceIsShortAgain() {
        ledger.enact(ledger.approved(new Change.SetParameter(Parameter.SILENCE_MILLIS, 1_200_000), 10));
        ledger.enact(ledger.swap("node-1", "node-8"));
        ledger.enact(ledger.approved(new Change.SetParameter(Parameter.SILENCE_MILLIS, 6000), 10));

        ledger.enact(ledger.swap("node-2", "node-9"));
        ledger.enact(ledger.swap("node-3", "node-10"));
        ledger.assertRefused("too many swaps", ledger.swap("node-4", "node-11"));
        ledger.pass(Duration.ofSeconds(3));
        ledger.enact(ledger.swap("node-4", "node-11"));
    }

    private boolean isSuspendedAfterReadmission() {
        Change readmission = readmission();
        ledger.enact(ledger.approved(new Change.SuspendBank("B01", true), 10));
        ledger.enact(ledger.approved(readmission, 10));
        return ledger.roster().requireBank("B01").suspended();
    }

    private Change readmission() {
        if (ledger.roster().isSeated("node-1")) ledger.enact(ledger.swap("node-1", "node-8"));
        return new Change.ReadmitBank(
                ledger.newBank("B01", Role.STANDBY).description().bank());
    }

    private Act lateActAfterRevoking(Change.KeyKind kind) {
        Change.AddKey added = addition(kind);
        Act late = ledger.alone("B09", added);
        ledger.enact(ledger.alone("B09", added));
        ledger.enact(ledger.alone("B09", new Change.RevokeKey("B09", added.key().key())));
        return late;
    }

    private Change.AddKey addition(Change.KeyKind kind) {
        return new Change.AddKey("B09", kind, ProvenKey.of(ledger.newKey(), "B09", ledger.domain));
    }

    private Change nodeKey() {
        return new Change.ReplaceNodeKey("node-9", ProvenKey.of(ledger.newKey(), "node-9", ledger.domain));
    }
}
