package meridian.testkit.chaos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import meridian.protocol.crypto.SignatureScheme;

/// The keys and tokens that a cluster's folder holds, to look for in its logs.
final class Secrets {
    private static final List<String> NAMES = List.of(
            "identity.key",
            "payment.key",
            "gateway.key",
            "governance.key",
            "treasury.key",
            "token",
            "read.token",
            "treasury.token",
            "operate.token");

    private final Map<String, Path> files = new HashMap<>();

    /// The processes may be running, so their data folders are not walked: files come and go there.
    Secrets(List<Path> folders) throws IOException {
        for (Path folder : folders) {
            for (String name : NAMES) {
                Path file = folder.resolve(name);
                if (Files.exists(file)) files.put(lastWordIn(file), file);
            }
            Path votingKey = folder.resolve("data/signing/voting.key");
            if (!Files.exists(votingKey)) continue;
            files.put(
                    HexFormat.of().formatHex(Files.readAllBytes(votingKey), 1, 1 + SignatureScheme.SEED_BYTES),
                    votingKey);
        }
    }

    /// The names of the files that it found, so that a search for nothing cannot pass.
    SortedSet<String> kinds() {
        return files.values().stream().map(file -> "" + file.getFileName()).collect(toCollection(TreeSet::new));
    }

    /// The files whose secret the log shows.
    List<Path> shownIn(Path log) throws IOException {
        String text = Files.readString(log, ISO_8859_1);
        var shown = new ArrayList<Path>();
        files.forEach((secret, file) -> {
            if (text.contains(secret)) shown.add(file);
        });
        return shown;
    }

    private static String lastWordIn(Path file) throws IOException {
        String line = Files.readString(file).strip();
        return line.substring(line.lastIndexOf(' ') + 1);
    }
}
