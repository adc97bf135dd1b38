package meridian.testkit.chaos;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import meridian.testkit.chaos.check.Verdict;
import meridian.testkit.chaos.history.Promise;

/// Each test doctors a sound record in one way, and expects exactly the promise that this breaks.
abstract class DoctoredRecords {
    Sample run = new Sample("B01");
    final Path dir;

    DoctoredRecords(Path dir) {
        this.dir = dir;
    }

    void assertBreaks(Promise... promises) throws IOException {
        Verdict verdict = run.verdict(dir);
        assertEquals(Set.of(promises), verdict.broken(), String.join("\n", verdict.report()));
    }
}
