package meridian.transport.loop;

import static java.time.Duration.ofHours;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The machine had been suspended for a day before the process began.
class UptimeTest {
    private final Path file;
    private Duration monotonic = ofHours(2);
    private Duration sinceBoot = ofHours(26);
    private Duration wall = Duration.ofDays(20_000);

    UptimeTest(@TempDir Path folder) {
        file = folder.resolve("uptime");
    }

    @Test
    void aSuspensionCounts() throws IOException {
        writeFile();
        Uptime uptime = start();
        pass(ofHours(1), ofHours(8));
        assertIsAt(ofHours(11), uptime);
        pass(Duration.ZERO, ofHours(3));
        assertIsAt(ofHours(14), uptime);
    }

    @ParameterizedTest
    @ValueSource(ints = {-8, 8})
    void aStepOfTheWallClockDoesNot(int hours) throws IOException {
        writeFile();
        Uptime uptime = start();
        pass(ofHours(1), Duration.ZERO);
        wall = wall.plusHours(hours);

        assertIsAt(ofHours(3), uptime);
    }

    @Test
    void aFailedReadIsTriedAgain() throws IOException {
        writeFile();
        Uptime uptime = start();
        pass(Duration.ZERO, ofHours(8));
        Files.delete(file);
        assertIsAt(ofHours(2), uptime);
        writeFile();

        assertIsAt(ofHours(10), uptime);
    }

    @Test
    void withNoFileAtTheStartItIsTheMonotonicClock() throws IOException {
        Uptime uptime = start();
        pass(ofHours(1), ofHours(8));

        assertIsAt(ofHours(3), uptime);
    }

    private Uptime start() {
        return new Uptime(file, () -> monotonic.toNanos(), () -> wall.toMillis());
    }

    private void pass(Duration awake, Duration suspended) throws IOException {
        monotonic = monotonic.plus(awake);
        sinceBoot = sinceBoot.plus(awake).plus(suspended);
        wall = wall.plus(awake).plus(suspended);
        writeFile();
    }

    private void writeFile() throws IOException {
        Files.writeString(file, sinceBoot.toSeconds() + ".00 63644.83\n");
    }

    private static void assertIsAt(Duration expected, Uptime uptime) {
        assertEquals((double) expected.toMillis(), uptime.nanos() / 1e6, 20);
    }
}
