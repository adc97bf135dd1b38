package meridian.replica.restart;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.Function;
import meridian.protocol.act.Act;
import meridian.protocol.agent.CurrentBranch;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.crypto.SigningDomain;
import org.junit.jupiter.api.Test;

/// What the banks conclude from each other's reports, some of which may be false.
class ReportsTest extends FourBanks {
    private final Block first = block(1, 11, base.block(), NOW);
    private final Block second = block(1, 12, first.hash(), NOW);

    @Test
    void everyBlockThatAMemberSignedAResultForIsKept() {
        assertEquals(List.of(first, second), tailOf(List.of(first), List.of(), List.of(first, second)));
    }

    @Test
    void tailsThatDisagreeOrCouldNotHaveBeenOrderedAreRefusedByName() {
        assertRefused(
                "B0 and B1 hold different blocks at height 11",
                () -> tailOf(List.of(first), List.of(block(2, 11, base.block(), NOW)), List.of()));
        assertRefused("no report holds block 11", () -> tailOf(List.of(second), List.of(), List.of()));
        assertRefused("another branch", () -> tailOf(List.of(block(1, 11, Hash.ZERO, NOW)), List.of(), List.of()));
        var forged = Batch.opening(
                new SigningDomain(Hash.ZERO, SCHEME), newKey(), 0, Hash.ZERO, Hash.ZERO, CurrentBranch.FOUNDING.id());
        for (Block unsound : List.of(
                block(Act.Restart.VIEW, 11, base.block(), NOW),
                block(1, 11, base.block(), 2 * NOW),
                new ChainEnd(1, 1, 10, base.block(), Peaks.EMPTY, Hash.ZERO, 0)
                        .childBlock(NOW, List.of(), List.of(), 4, null),
                block(1, 11, base.block(), NOW, forged))) {
            assertRefused(
                    "block 11 from B2 is one that no honest member",
                    () -> tailOf(List.of(), List.of(), List.of(unsound)));
        }
    }

    @Test
    void aVoidBlockBesideOneOfTheNextEpochIsNotCalledAFork() {
        Block ofNextEpoch = Block.of(2, 1, 12, first.hash(), NOW, List.of(), List.of());

        assertRefused("let this node catch up", () -> tailOf(List.of(first, second), List.of(ofNextEpoch), List.of()));
    }

    @Test
    void onlyFreshReportsOfTwoThirdsOfTheBanksCountAndEachOffersOnlyItsOwnNodes() {
        var two = List.of(report(0, NOW, "core-0", List.of()), report(1, NOW, "core-1", List.of()));
        Function<Report.Signed, Reports> with = third -> reports(List.of(two.get(0), two.get(1), third));

        assertRefused("too few reports", () -> reports(two));
        assertRefused("reports twice", () -> with.apply(two.getFirst()));
        assertRefused("older than the ledger's last block", () -> with.apply(report(2, 0, "core-2", List.of())));
        assertRefused(
                "no report offers core-3",
                () -> with.apply(report(2, NOW, "core-3", List.of())).seating(List.of("core-3")));
        assertRefused(
                "not its governance key's",
                () -> with.apply(new Report.Signed(
                        report(2, NOW, "core-2", List.of()).report(),
                        two.getFirst().signature())));
        assertRefused(
                "no report offers core-3",
                () -> with.apply(report(2, NOW, "core-2", List.of())).seating(List.of("core-3")));
    }

    /// The banks' clocks show zero. The third has lost all its disks.
    @Test
    void ledgerTimeThatIsAheadOfTheClocksRefusesNoPresentReportOrBlock() {
        Block later = block(1, 11, base.block(), NOW + 200);
        var holder = signed(0, new Report("B0", 0, signedBy(3, base), List.of(later), Backing.NONE, List.of()));
        var reports = reports(List.of(holder, report(1, 0, "core-1", List.of()), report(2, 0, "core-2", List.of())));

        assertEquals(
                List.of(later),
                reports.after(base, genesis.roster().committee(), 0).kept());
    }

    @Test
    void oneBanksFalseDateLetsNoReportOfAnEarlierCeremonyPass() {
        var liar = signed(0, new Report("B0", 0, signedBy(0, base), List.of(), Backing.NONE, List.of()));
        var all = List.of(
                liar,
                report(1, NOW, "core-1", List.of()),
                report(2, NOW, "core-2", List.of()),
                report(3, 0, "core-3", List.of()));

        assertRefused("older than the ledger's last block", () -> reports(all));
    }

    private List<Block> tailOf(List<Block> one, List<Block> two, List<Block> three) {
        return reports(List.of(
                        report(0, NOW, "core-0", one), report(1, NOW, "core-1", two), report(2, NOW, "core-2", three)))
                .after(base, genesis.roster().committee(), NOW)
                .kept();
    }

    private Report.Signed report(int bank, long timeMillis, String offer, List<Block> tail) {
        return report(bank, timeMillis, offer, tail, Backing.NONE);
    }

    private static Block block(long view, long height, Hash parent, long timeMillis, Batch... batches) {
        return Block.of(1, view, height, parent, timeMillis, List.of(batches), List.of());
    }
}
