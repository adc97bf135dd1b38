package meridian.client.store;

import java.io.IOException;
import java.nio.file.Path;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;

/// Writes a gateway's file of certificates without the rest of its store.
public final class EarlyFiles {
    private EarlyFiles() {}

    public static void write(Path folder, Certificate<Commit> newest) throws IOException {
        try (var file = new EarlyFile(folder)) {
            file.keepIfNewest(newest);
        }
    }
}
