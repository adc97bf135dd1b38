package meridian.client.day;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntrySorterTest {
    private static final long OPENING = 1_000_000;
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 3000, EntrySorter.RUN_ENTRIES})
    void everyAccountGetsItsEntriesInOrderBetweenItsBalances(int runEntries, @TempDir Path dir) throws IOException {
        var byAccount = new TreeMap<AccountId, List<FeedEntry>>();
        try (var sorter = new EntrySorter(dir, runEntries)) {
            for (int height = 1; height <= 10_000; height++) {
                var account = new AccountId(3, random.nextBoolean() ? 7 : random.nextInt(2000));
                List<FeedEntry> earlier = byAccount.computeIfAbsent(account, _ -> new ArrayList<>());
                earlier.add(entry(
                        height,
                        account,
                        earlier.isEmpty() ? OPENING : earlier.getLast().balance()));
                sorter.add(earlier.getLast());
            }
            var expected = new ArrayList<Object>();
            byAccount.forEach((account, entries) -> {
                expected.add(List.of(account, OPENING, entries.getLast().balance()));
                expected.addAll(entries);
                expected.add(account);
            });
            assertEquals(expected, visit(sorter));
        }
        try (var left = Files.list(dir)) {
            assertEquals(List.of(), left.toList());
        }
    }

    @Test
    void entriesThatDoNotAddUpAreNeverFinishedAsAStatement(@TempDir Path dir) throws IOException {
        try (var sorter = new EntrySorter(dir, 10)) {
            sorter.add(entry(1, new AccountId(3, 1), OPENING));
            sorter.add(entry(2, new AccountId(3, 1), 2 * OPENING));
            assertThrows(IOException.class, () -> visit(sorter));
        }
    }

    private FeedEntry entry(long height, AccountId account, long before) {
        boolean payee = random.nextBoolean();
        long amount = 1L + random.nextInt(100);
        var reference = new byte[random.nextInt(Reference.MAX_BYTES + 1)];
        random.nextBytes(reference);
        return new FeedEntry(
                height,
                random.nextInt(1000),
                FeedEntry.Event.HOLD_POSTED,
                payee,
                new UUID(random.nextLong(), random.nextLong()),
                account,
                new AccountId(5, height),
                amount,
                payee ? before + amount : before - amount,
                Operation.NO_DEADLINE,
                Reference.of(reference),
                random.nextLong(1L << 42));
    }

    private static List<Object> visit(EntrySorter sorter) throws IOException {
        var heard = new ArrayList<Object>();
        sorter.finish();
        sorter.accept(new Statement.Visitor() {
            @Override
            public void begin(AccountId account, long opening, long closing) {
                heard.add(List.of(account, opening, closing));
            }

            @Override
            public void entry(FeedEntry entry) {
                heard.add(entry);
            }

            @Override
            public void end(AccountId account, long closing) {
                heard.add(account);
            }
        });
        return heard;
    }
}
