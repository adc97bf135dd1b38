package meridian.testkit.formats;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// The forms that the previous release does not know, each with the reason why it never meets one.
public final class Gated {
    private static final Path FOLDER = Path.of("src/test/fixtures/gated");

    private Gated() {}

    public static void assertListed(Collection<String> forms) throws IOException {
        Set<String> listed = listed();
        List<String> unlisted =
                forms.stream().filter(form -> !listed.contains(form)).toList();
        assertTrue(unlisted.isEmpty(), """
                The previous release does not know these forms, and a ledger must roll from it without a stop:

                %s

                Send or store each only once the ledger's rules have switched, and test that. Then copy its line into \
                a file of testkit/%s, below a comment (#) that says what holds it back.
                """.formatted(String.join("\n", unlisted), FOLDER));
    }

    static Set<String> listed() throws IOException {
        var forms = new HashSet<String>();
        try (var files = Files.list(FOLDER)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".txt")).toList())
                Files.readAllLines(file).forEach(line -> forms.add(line.strip()));
        }
        return forms;
    }
}
