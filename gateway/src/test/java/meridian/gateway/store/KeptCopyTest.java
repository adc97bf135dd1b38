package meridian.gateway.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.gateway.store.Spool.Item;
import meridian.protocol.wire.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class KeptCopyTest {
    private static final int LETTERS = 400;
    private static final int LETTER_BYTES = 190_000;

    /// Prints how many messages a copy has.
    static final class Counter {
        private Counter() {}

        public static void main(String[] folder) throws IOException {
            var count = new AtomicInteger();
            var _ = new KeptCopy(Path.of(folder[0])).read((_, _) -> count.incrementAndGet());
            System.out.print(count);
        }
    }

    @Test
    void aFileOfMessagesThatIsLargerThanTheHeapIsRead(@TempDir Path folder) throws Exception {
        try (OutputStream file = Files.newOutputStream(folder.resolve("letters-1"))) {
            for (int i = 0; i < LETTERS; i++) file.write(entryOf(i, LETTER_BYTES));
        }

        Process reading = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "-Xmx32m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Counter.class.getName(),
                        folder.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertEquals("" + LETTERS, new String(reading.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
    }

    @Test
    void aFileThatIsNoListOfMessagesIsNamed(@TempDir Path folder) throws IOException {
        Files.write(folder.resolve("letters-1"), entryOf(1, Samples.LETTER.length));
        Files.write(folder.resolve("other"), new byte[] {1, 2, 3, 4, 5});
        var items = new ArrayList<Item>();

        KeptCopy.Contents contents = new KeptCopy(folder).read((item, _) -> items.add(item));

        assertEquals(List.of(Samples.letter(1)), items);
        assertEquals(List.of("other"), contents.unusable());
    }

    private static byte[] entryOf(int number, int bytes) {
        Writer entry = new Writer().bytes(new byte[bytes]);
        KeptRows.writeItem(entry, Samples.letter(number));
        return entry.toBytes();
    }
}
