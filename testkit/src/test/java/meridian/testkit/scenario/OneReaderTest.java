package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.table.TableFolder;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader;
import meridian.client.view.FeedView;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Question;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.FeedEntry;
import meridian.testkit.simulation.Consortium;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OneReaderTest {
    private final Correspondents banks = new Correspondents();
    private final Consortium consortium = banks.consortium;
    private long paid;

    private static final class Recording implements FeedView {
        final List<FeedEntry> entries = new ArrayList<>();
        private final String name;
        private final boolean tellsCallers;

        Recording(String name, boolean tellsCallers) {
            this.name = name;
            this.tellsCallers = tellsCallers;
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public Duration pace() {
            return tellsCallers ? ofMillis(10) : ofSeconds(1);
        }

        @Override
        public boolean tellsCallers() {
            return tellsCallers;
        }

        @Override
        public boolean rewind(Tables tables, long height) {
            throw new AssertionError("there was no ceremony");
        }

        @Override
        public CompletableFuture<Taker> prepare(Stretch page) {
            return completedFuture(_ -> () -> entries.addAll(page.entries()));
        }

        @Override
        public void unseated(RuntimeException cause) {
            throw new AssertionError(cause);
        }
    }

    @Test
    void aViewThatBeginsLateGetsEachEntryOnceAndThenTheVeryPagesOfTheOthers(@TempDir Path dir) {
        try (var store = new TableFolder(dir)) {
            var reader = new FeedReader(banks.payee.core(), banks.payee.loop("views"), store);
            List<Recording> views =
                    List.of(new Recording("slow", false), new Recording("quick", true), new Recording("late", false));
            for (Recording view : views) {
                reader.loop().post(() -> reader.join(view).follow(1));
                payFor(ofSeconds(3));
            }
            consortium.runFor(ofSeconds(2));

            FeedEntry last = views.getFirst().entries.getLast();
            for (Recording view : views) {
                assertEquals(
                        LongStream.rangeClosed(1, paid).boxed().toList(),
                        view.entries.stream()
                                .map(entry -> entry.id().getLeastSignificantBits())
                                .toList());
                assertSame(last, view.entries.getLast());
                assertEquals(
                        FeedReader.Position.of("slow", store.open()),
                        FeedReader.Position.of(view.name(), store.open()));
            }
        }
    }

    @Test
    @Timeout(300)
    void aQuietBanksPlaceIsSavedWithoutAStop(@TempDir Path dir) throws Exception {
        int mostUnsavedHeights = 20;
        try (var store = new TableFolder(dir.resolve("store"))) {
            var reader = new FeedReader(banks.payee.core(), banks.payee.loop("views"), store, mostUnsavedHeights);
            reader.loop().post(() -> reader.join(new Recording("quiet", false)).follow(1));
            payFor(ofSeconds(2));
            consortium.runFor(ofSeconds(10));

            // Of the store's owner, and of the positions.
            while (savedFilesIn(store.path()) < 2) Thread.sleep(10);
        }
    }

    @Test
    void aBankWithNoNewsForAMinuteAsksSeldomUntilItExpectsSome(@TempDir Path dir) {
        var questions = new AtomicInteger();
        consortium.network().watch(sent -> {
            if (sent.isFrom(banks.payee)
                    && sent.message() instanceof ClientMessage.Query query
                    && query.question() instanceof Question.Feed) questions.incrementAndGet();
        });
        try (var store = new TableFolder(dir)) {
            var reader = new FeedReader(banks.payee.core(), banks.payee.loop("views"), store);
            var view = new Recording("quick", true);
            reader.loop().post(() -> reader.join(view).follow(1));
            consortium.runFor(ofSeconds(61));
            questions.set(0);
            consortium.runFor(ofSeconds(2));
            assertEquals(4, questions.get());

            // Just after an answer, so it would rest for longest.
            consortium.await("a question", () -> questions.get() > 4);
            consortium.runFor(ofMillis(150));
            reader.loop().post(reader::expectNews);
            payFor(ofMillis(50));
            consortium.runFor(ofMillis(100));
            assertEquals(1, view.entries.size());
        }
    }

    private static long savedFilesIn(Path store) throws IOException {
        try (Stream<Path> files = Files.list(store)) {
            return files.filter(file -> file.toString().endsWith(".sst")).count();
        }
    }

    private void payFor(Duration span) {
        for (long i = 0; i < span.dividedBy(ofMillis(50)); i++) {
            var _ = consortium
                    .bank(2)
                    .submit(new Operation.Transfer(new UUID(1, ++paid), new AccountId(2, 0), new AccountId(1, 0), 1));
            consortium.runFor(ofMillis(50));
        }
    }
}
