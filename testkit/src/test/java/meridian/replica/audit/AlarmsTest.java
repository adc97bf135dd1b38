package meridian.replica.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.nio.file.Path;
import java.util.List;
import meridian.node.platform.FileDisk;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.testkit.ledger.Workbench;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlarmsTest {
    private final Workbench bench =
            new Workbench(1, 7, OpeningBalances.generated(7, 70, 10_000), Parameters.defaults(), Parallel.ONE_THREAD);
    private final EpochChain before = EpochChain.of(bench.genesis(), Workbench.SCHEME);
    private final EpochChain after = before.extend(bench.restart().handovers());

    @Test
    void aCeremonyEndsAForksAlarmForGoodAndLaterOnesShow(@TempDir Path data) {
        Alarm fork = new Alarm(1, "another result", List.of("core-1")).ofRivalIn(before.epoch());
        Alarms alarms = open(data);
        alarms.raise(fork, before);
        alarms.follow(before);
        assertEquals(fork, open(data).current());

        alarms.follow(after);
        alarms.raise(fork, after);
        assertNull(alarms.current());
        assertNull(open(data).current());

        Alarm later = new Alarm(9, "another result", List.of()).ofRivalIn(after.epoch());
        alarms.raise(later, after);
        assertEquals(later, alarms.current());
    }

    @Test
    void anAlarmAboutTheBlocksThatANodeKeptOutlastsACeremony(@TempDir Path data) {
        var unsigned = new Alarm(1, "a batch is not signed", List.of());
        Alarms alarms = open(data);
        alarms.raise(unsigned, before);
        alarms.follow(after);
        assertEquals(unsigned, alarms.current());
    }

    private static Alarms open(Path data) {
        return new Alarms(new CaseFiles(FileDisk.at(data)));
    }
}
