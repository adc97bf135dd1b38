package meridian.client.store;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.transport.process.DurableFiles;

/// How many other gateways of its bank this one has heard from at once, in any life.
public record KeptTwins(Path file) {
    private static final System.Logger LOG = System.getLogger(KeptTwins.class.getName());

    public static KeptTwins in(Path folder) {
        return new KeptTwins(folder.resolve("twins"));
    }

    /// A file that cannot be read still shows that there was one.
    public int read() {
        if (!Files.exists(file)) return 0;
        try {
            return Math.max(1, Integer.parseInt(Files.readString(file).strip()));
        } catch (IOException | NumberFormatException _) {
            return 1;
        }
    }

    void write(int count) {
        try {
            DurableFiles.replace(file, (count + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot note the bank's other gateways in " + file + ": " + e);
        }
    }
}
