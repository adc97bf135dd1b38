package meridian.client.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.transport.loop.ThreadLoop;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MinuteFilesTest {
    private final ThreadLoop loop = new ThreadLoop("minutes");

    @TempDir
    Path data = Path.of("");

    @AfterEach
    void stop() {
        loop.close();
    }

    @Test
    void pagesOutliveSeveralShortLives() {
        live("one", "two");
        live("three");

        assertEquals(List.of("one", "two", "three"), earlier());
    }

    @Test
    void aDamagedPageAndATornOneAreLeftOut() throws IOException {
        live("one", "two", "three");
        Path file = Folders.list(data.resolve("minutes")).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[8] ^= 1;
        Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));

        assertEquals(List.of("two"), earlier());
    }

    private void live(String... pages) {
        try (var minutes = new MinuteFiles(data, loop, loop)) {
            for (String page : pages) minutes.keep(page.getBytes(UTF_8));
            drain();
        }
    }

    private List<String> earlier() {
        var texts = new ArrayList<String>();
        try (var minutes = new MinuteFiles(data, loop, loop)) {
            minutes.withEarlier(pages -> pages.forEach(page -> texts.add(new String(page, UTF_8))));
            drain();
        }
        return texts;
    }

    /// A later timer of the same loop runs after those that were set before it.
    private void drain() {
        CompletableFuture.runAsync(() -> {}, task -> loop.after(Duration.ofMillis(10), task))
                .join();
    }
}
