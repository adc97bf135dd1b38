package meridian.replica.restart;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.ResultCertificate;
import org.junit.jupiter.api.Test;

/// The node has heights 3 to 19 of the kept branch, and the restart ends at 20. The rival branch begins at 11.
class DisputeTest extends FourBanks {
    private static final Hash OTHER = Sha256.of("other", Hash.ZERO);

    private final EpochChain epochs = EpochChain.of(genesis, SCHEME);

    @Test
    void anAbandonedBranchIsDisputedFromTheLastHeightThatItIsKnownToShare() {
        assertUndisputed(10, abandoned(3, rival(12), rival(11), kept(10), kept(9), kept(1)));
        assertUndisputed(8, abandoned(3, rival(30), kept(8)));
        assertUndisputed(8, abandoned(3, rival(11), kept(10)).and(abandoned(3, rival(12), kept(8))));
    }

    @Test
    void aForkWhoseBeginningNothingShowsPutsEveryHeightInDispute() {
        assertUndisputed(0, fork(3, 15));
        assertUndisputed(0, abandoned(3, rival(15)));
        assertUndisputed(0, fork(3, 15).and(abandoned(3, kept(25), kept(19))));
        assertUndisputed(10, fork(3, 11));
        assertUndisputed(10, fork(3, 15).and(abandoned(3, rival(11), kept(10))));
    }

    @Test
    void aReportThatMixesTheBranchesHidesNoKnownRival() {
        assertUndisputed(10, abandoned(3, rival(19), kept(18), rival(11)));
    }

    @Test
    void nothingIsDisputedWithoutAFork() {
        for (Rivals rivals : List.of(
                Rivals.NONE,
                abandoned(3, kept(12), kept(11), kept(1)),
                abandoned(3, kept(25), kept(19), kept(18)),
                abandoned(2, rival(11), kept(10)),
                fork(2, 11))) {
            assertEquals(OptionalLong.empty(), dispute(rivals).undisputed());
            assertTrue(dispute(rivals).allows(OptionalLong.empty()));
        }
    }

    @Test
    void aPlannerNeitherHidesAForkNorInventsOne() {
        Dispute forked = dispute(abandoned(3, rival(11), kept(10)));
        assertFalse(forked.allows(OptionalLong.empty()));
        assertFalse(forked.allows(OptionalLong.of(11)));
        assertFalse(dispute(Rivals.NONE).allows(OptionalLong.of(10)));
    }

    @Test
    void aBranchThatLiesWhollyAboveTheKeptOneMayHaveBegunAnywhere() {
        assertUndisputed(0, abandoned(3, rival(900), rival(60)));
    }

    /// The plan's blocks above 17 have no certificates.
    @Test
    void uncertifiedBlocksAreDisputedIfCertifiedOnesAreLost() {
        for (Report report : List.of(
                presenting(rival(18)),
                presenting(rival(25)),
                presenting().offering(List.of(), OptionalLong.of(18), NOW))) {
            assertDisputedAbove(17, report);
        }
    }

    @Test
    void uncertifiedBlocksAreDisputedThoughNoReportShowsALoss() {
        assertDisputedAbove(17, presenting());
        assertDisputedAbove(17, presenting().offering(List.of(), OptionalLong.of(0), NOW));
        assertDisputedAbove(18, presenting(kept(18)).offering(List.of(), OptionalLong.of(18), NOW));
        assertEquals(OptionalLong.empty(), dispute(presenting(kept(19)), 17).undisputed());
    }

    private void assertDisputedAbove(long height, Report report) {
        Dispute dispute = dispute(report, 17);
        assertEquals(OptionalLong.of(height), dispute.undisputed());
        assertTrue(dispute.allows(OptionalLong.of(height)));
        assertFalse(dispute.allows(OptionalLong.of(16)));
        assertFalse(dispute.allows(OptionalLong.of(height + 1)));
        assertFalse(dispute.allows(OptionalLong.empty()));
    }

    private void assertUndisputed(long height, Rivals rivals) {
        assertEquals(OptionalLong.of(height), dispute(rivals).undisputed());
        assertTrue(dispute(rivals).allows(OptionalLong.of(height)));
    }

    private Dispute dispute(Rivals rivals) {
        return dispute(presenting().with(rivals), 19);
    }

    private Report presenting(Commit... results) {
        var held = Stream.of(results)
                .map(each -> ResultCertificate.of(signedBy(3, each)))
                .toList();
        return new Report(
                "B0", NOW, null, List.of(), new Backing(List.of(), held, List.of(), List.of(), List.of()), List.of());
    }

    private Dispute dispute(Report report, long certified) {
        return new Dispute(
                List.of(signed(0, report).report()),
                epochs,
                certified,
                20,
                height -> Optional.of(kept(height)).filter(_ -> height >= 3),
                held -> held.certificate().isValid(epochs.domain(), epochs.current()));
    }

    private Rivals abandoned(int signers, Commit... branch) {
        return Rivals.ofAbandoned(Stream.of(branch)
                .map(each -> ResultCertificate.of(signedBy(signers, each)))
                .toList());
    }

    private Rivals fork(int signers, long height) {
        return Rivals.ofForks(List.of(new LedgerFork(signedBy(3, kept(height)), signedBy(signers, rival(height)))));
    }

    private static Commit kept(long height) {
        return new Commit(1, height, NOW, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
    }

    private static Commit rival(long height) {
        return new Commit(1, height, NOW, OTHER, Hash.ZERO, Hash.ZERO, height == 11 ? Hash.ZERO : OTHER, null);
    }
}
