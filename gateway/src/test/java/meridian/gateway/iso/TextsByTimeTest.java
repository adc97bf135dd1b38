package meridian.gateway.iso;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextsByTimeTest {
    private static final int ENTRIES = 100;

    @ParameterizedTest
    @ValueSource(ints = {1, 7, ENTRIES, TextsByTime.ENTRIES_AT_ONCE})
    void textsAreFetchedInTheLedgersOrderAndKeptInTheStatements(int atOnce, @TempDir Path dir) throws IOException {
        List<Long> heights =
                IntStream.range(0, ENTRIES).mapToObj(i -> 1L + i * 37 % ENTRIES).toList();
        var asked = new ArrayList<Long>();
        Function<FeedEntry, EntryText> source = entry -> {
            asked.add(entry.height());
            return textAt(entry.height());
        };
        try (var scratch = FileChannel.open(dir.resolve("scratch"), CREATE_NEW, READ, WRITE);
                var spool = new ReportSpool(FileChannel.open(dir.resolve("spool"), CREATE_NEW, READ, WRITE))) {
            var texts = new TextsByTime(source, scratch, spool, atOnce);
            for (long height : heights) texts.entry(entryAt(height));
            texts.flush();
            spool.rewind();
            for (long height : heights) assertEquals(textAt(height), spool.next(EntryText::read));
        }
        assertEquals(ENTRIES, asked.size());
        for (int from = 0; from < ENTRIES; from += atOnce) {
            int until = Math.min(ENTRIES, from + atOnce);
            assertEquals(heights.subList(from, until).stream().sorted().toList(), asked.subList(from, until));
        }
    }

    private static EntryText textAt(long height) {
        EntryText none = EntryText.NONE;
        if (height % 3 == 0) return none;
        String name = "M".repeat((int) height);
        return new EntryText(
                "pacs.008",
                name,
                none.references(),
                none.debtor(),
                none.creditor(),
                none.remittance(),
                none.givenBack());
    }

    private static FeedEntry entryAt(long height) {
        var account = new AccountId(0, 1);
        return new FeedEntry(
                height,
                0,
                FeedEntry.Event.TRANSFER,
                true,
                new UUID(0, height),
                account,
                account,
                1,
                1,
                Operation.NO_DEADLINE,
                Reference.of(new byte[0]),
                0);
    }
}
