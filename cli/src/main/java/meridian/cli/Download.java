package meridian.cli;

import java.io.IOException;
import java.io.InputStream;

/// Passes a long answer on to standard output as it arrives.
public final class Download {
    private Download() {}

    /// Closes `body`. It fails if either side does, so that half a file never looks like success.
    ///
    /// @param what such as "the export"
    public static void print(InputStream body, String what) {
        var progress = new Progress();
        var buffer = new byte[1 << 16];
        long total = 0;
        try (body) {
            for (int length; (length = body.read(buffer)) >= 0; ) {
                System.out.write(buffer, 0, length);
                if (System.out.checkError()) throw new OutputFailure("beyond its first " + total + " bytes");
                total += length;
                long megabytes = total / 1_000_000;
                progress.report(() -> megabytes + " MB are written");
            }
        } catch (IOException e) {
            throw new CommandFailure(what + " is incomplete: it broke off: " + Causes.describe(e), e);
        }
    }
}
