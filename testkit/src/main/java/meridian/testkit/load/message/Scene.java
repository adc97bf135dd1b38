package meridian.testkit.load.message;

import java.time.Instant;
import java.util.function.Supplier;
import meridian.cli.csv.Spellings;
import meridian.testkit.load.check.Findings;

/// What the payers and payees of one host share.
///
/// @param startNanos the `System.nanoTime` at which the run starts, which is the same moment on every host
/// @param startHeight the run's payments lie above it
record Scene(
        Script script,
        Spellings spellings,
        Trace trace,
        Findings findings,
        Causes troubles,
        long startNanos,
        long startHeight) {
    /// Counted from the start of the run.
    long nowNanos() {
        return System.nanoTime() - startNanos;
    }

    Instant start() {
        return Instant.now().minusNanos(nowNanos());
    }

    void wrong(int payment, Supplier<String> what) {
        findings.add(() -> "the payment " + script.tagOf(payment) + " of "
                + spellings.banks().get(script.payerOf(payment)) + " " + what.get());
    }
}
