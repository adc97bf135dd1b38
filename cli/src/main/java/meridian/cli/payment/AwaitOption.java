package meridian.cli.payment;

import meridian.client.Await;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Which certificate a command waits for, as a picocli `@Mixin`. Unasked, it is the COMMIT certificate: a command takes
/// far longer to start than that does, and its output then needs no word on what each answer rests on.
public final class AwaitOption {
    @Option(
            names = "--await",
            paramLabel = "first|commit",
            description = "The certificate to wait for (default: commit). Given this, each answer names its own.")
    @Nullable
    Await given;

    public Await await() {
        return given == null ? Await.COMMIT : given;
    }

    public boolean namesCertificates() {
        return given != null;
    }
}
