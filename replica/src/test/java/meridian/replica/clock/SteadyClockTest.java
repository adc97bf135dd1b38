package meridian.replica.clock;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.Loop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The clocks of four members over hours, with a heartbeat every 200 ms.
class SteadyClockTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final Committee committee = Genesis.fromJson(
                    Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
            .roster()
            .committee();
    private final List<Machine> machines = new ArrayList<>();
    private long passedMillis;

    private final class Machine implements Loop {
        long stepMillis;
        final SteadyClock clock = new SteadyClock(this, () -> committee);

        long errorMillis() {
            return clock.nanos() / 1_000_000 - START_MILLIS - passedMillis;
        }

        @Override
        public void post(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long nanoTime() {
            return passedMillis * 1_000_000;
        }

        @Override
        public long wallMillis() {
            return START_MILLIS + passedMillis + stepMillis;
        }
    }

    SteadyClockTest() throws IOException {
        for (int i = 0; i < committee.size(); i++) machines.add(new Machine());
    }

    private void runFor(Duration time) {
        for (long left = time.toMillis(); left > 0; left -= 200) {
            passedMillis += 200;
            for (int from = 0; from < machines.size(); from++) {
                long said = machines.get(from).clock.nanos() / 1_000_000;
                for (int to = 0; to < machines.size(); to++) {
                    if (to != from)
                        machines.get(to).clock.heard(committee.member(from).name(), said);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-300_000, 300_000})
    void aLastingStepOfAllIsMadeUpAfterAnHour(int stepMillis) {
        machines.forEach(each -> each.stepMillis = stepMillis);
        runFor(ofMinutes(59));
        machines.forEach(each -> assertEquals(0, each.errorMillis()));
        runFor(ofMinutes(2));
        machines.forEach(each -> assertEquals(stepMillis > 0 ? 6_000 : -30_000, (double) each.errorMillis(), 500));
        runFor(ofMinutes(50));
        machines.forEach(each -> assertEquals(stepMillis, each.errorMillis()));
    }

    @ParameterizedTest
    @ValueSource(ints = {-300_000, 300_000})
    void oneThatFewerThanAQuorumHaveNeverIs(int stepMillis) {
        machines.subList(0, committee.quorum() - 1).forEach(each -> each.stepMillis = stepMillis);
        runFor(ofHours(2));

        machines.forEach(each -> assertEquals(0, (double) each.errorMillis(), 400));
    }

    @Test
    void manySmallStepsCountAsOne() {
        for (int i = 0; i < 50; i++) {
            machines.forEach(each -> each.stepMillis += 900);
            runFor(ofMillis(200));
        }

        machines.forEach(each -> assertEquals(0, (double) each.errorMillis(), 2_000));
    }

    @Test
    void aSlewIsFollowed() {
        for (int i = 0; i < 1000; i++) {
            machines.getFirst().stepMillis += 16;
            runFor(ofMillis(200));
        }

        assertEquals(16_000, machines.getFirst().errorMillis());
    }

    @Test
    void aStepTowardsLedgerTimeThatIsAheadCanBeUndone() {
        Machine machine = machines.getFirst();
        machine.clock.executed(START_MILLIS + ofHours(1).toMillis());
        machine.stepMillis = ofHours(1).toMillis();
        assertEquals(machine.stepMillis, machine.errorMillis());
        machine.stepMillis = 0;

        assertEquals(0, machine.errorMillis());
    }
}
