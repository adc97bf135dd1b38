package meridian.testkit.simulation.search;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.search.Counts.Measure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Seeds share nothing, so they run side by side.
@Execution(ExecutionMode.CONCURRENT)
class SeedsTest {
    private static final int SHARE = 8;

    @Test
    void theSameSeedGivesTheSameRunByteForByte() {
        Counts first = RandomRun.run(1000);

        assertEquals(first, RandomRun.run(1000));
        assertNotEquals(first.get(Measure.FINGERPRINT), RandomRun.run(1001).get(Measure.FINGERPRINT));
    }

    @Test
    void theSameSeedComposesTheSameLies() {
        assertEquals(Plot.LIARS.run(1000), Plot.LIARS.run(1000));
    }

    @Test
    void theFirstSeedsKeepEveryPromise() throws InterruptedException {
        int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
        var result = new Sweep(List.of(Plot.values()), 0, SHARE, 1).run(threads, _ -> {});

        if (!result.failures().isEmpty()) throw result.failures().firstEntry().getValue();
        assertEquals(SHARE, result.passed().get(Measure.SEEDS));
        assertLongEnough(result.passed());
        assertTrue(result.passed().get(Measure.OFFERS_PAID) > 0, "banks would also agree if no offer were paid");
        assertTrue(result.passed().get(Measure.COPIES_DECLINED) > 0);
        assertTrue(result.passed().get(Measure.RIVALS_DECLINED) > 0);
    }

    @ParameterizedTest
    @EnumSource
    void theFirstSeedWithManyBanksKeepsEveryPromise(Plot plot) {
        assertDoesNotThrow(() -> plot.run(WideSeeds.FIRST));
    }

    @Test
    void theFirstSeedInWhichBanksMeddleKeepsEveryPromise() {
        assertLongEnough(RandomRun.run(20));
    }

    /// A change to the code changes what a seed does, so each bug also has a scenario of its own. The journal says
    /// what each of these found.
    @ParameterizedTest
    @CsvFileSource(resources = "failed-seeds.txt")
    void seedsThatOnceFailedPass(long seed) {
        assertLongEnough(RandomRun.run(seed));
    }

    @ParameterizedTest
    @CsvFileSource(resources = "failed-liars.txt")
    void liarsThatOnceBrokeAPromiseNoLongerDo(long seed) {
        assertTrue(Plot.LIARS.run(seed).get(Measure.LIARS_LONGEST_WAIT_MS) > 0);
    }

    /// A bank's batch named the head that the switch had closed, and a liar sent an act to a process that is no node.
    @ParameterizedTest
    @ValueSource(longs = {50000087, 50000895})
    void upgradesThatOnceCrashedPass(long seed) {
        assertTrue(Plot.UPGRADE.run(seed).get(Measure.ROLLBACKS) > 0);
    }

    /// No node had stored a block for a ceremony to build on, and a new node only asked for snapshots that had gone.
    @ParameterizedTest
    @CsvSource({"PARTICIPANTS, 61002584", "UPGRADE, 61006137", "UPGRADE, 61010925"})
    void plotsThatOnceStalledPass(Plot plot, long seed) {
        assertDoesNotThrow(() -> plot.run(seed));
    }

    /// Their liars' disks were copied while a block was under way, or before a liar had signed its result.
    @ParameterizedTest
    @ValueSource(longs = {365, 493, 5425, 5491, 7000490})
    void forksThatOnceDidNotComeAboutAreMadeAndProved(long seed) {
        assertDoesNotThrow(() -> Plot.FORKS.run(seed));
    }

    private static void assertLongEnough(Counts counts) {
        assertTrue(counts.get(Measure.FEWEST_VIEWS) >= RandomRun.MIN_VIEWS);
        assertTrue(counts.get(Measure.FEWEST_BLOCKS) >= RandomRun.MIN_BLOCKS);
    }
}
