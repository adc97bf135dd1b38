package meridian.replica.ledger.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.AccountLeaf;
import org.junit.jupiter.api.Test;

class AccountTableTest {
    private static final int ACCOUNTS = 30_000;

    /// The i-th number opened. None is odd, so each has an absent neighbour.
    private static final List<LongUnaryOperator> ORDERS = List.of(
            i -> 2 * i,
            i -> AccountId.MAX_NUMBER - 1 - 2 * i,
            i -> i < 16 ? 2 * i : AccountId.MAX_NUMBER - 1 - 2 * i,
            i -> i % 2 == 0 ? 2 * i : AccountId.MAX_NUMBER - 1 - 2 * i,
            i -> i == 0 ? 0 : 2 * (ACCOUNTS - i),
            i -> i << 32,
            i -> AccountId.numberOf(2 * i * 0x9E37_79B9_7F4BL));

    @Test
    void noOrderOfAccountNumbersLosesAnAccountOrWastesLeaves() {
        for (LongUnaryOperator order : ORDERS) {
            var tree = new RecordTree(AccountLeaf.BYTES);
            var table = new AccountTable(tree);
            table.coverBanks(3);
            long[] keys = LongStream.range(0, ACCOUNTS)
                    .map(i -> AccountId.key(1, order.applyAsLong(i)))
                    .toArray();
            var staleHints = new long[ACCOUNTS];
            for (int i = 0; i < ACCOUNTS; i++) {
                staleHints[i] = table.insert(keys[i], i);
            }

            assertTrue(tree.size() < ACCOUNTS / 7, tree.size() + " leaves");
            for (AccountTable view : List.of(table, new AccountTable(tree))) {
                assertEquals(ACCOUNTS, view.count(1));
                long[] slots = keys.clone();
                view.locate(slots);
                for (int i = 0; i < ACCOUNTS; i++) {
                    assertEquals(i, view.amount(slots[i]));
                    assertEquals(slots[i], view.find(keys[i], staleHints[i]));
                    assertEquals(AccountTable.NO_SLOT, view.find(keys[i] + 1));
                }
            }
        }
    }

    @Test
    void appendingRunsGivesTheTreeThatInsertingTheirAccountsDoes() {
        var appended = new RecordTree(AccountLeaf.BYTES);
        var inserted = new RecordTree(AccountLeaf.BYTES);
        var byRuns = new AccountTable(appended);
        var oneByOne = new AccountTable(inserted);
        for (int bank = 0; bank < 2; bank++) {
            byRuns.coverBanks(bank + 1);
            oneByOne.coverBanks(bank + 1);
            long key = AccountId.key(bank, 1);
            for (int count = 1; count <= 70; count++) {
                byRuns.append(key, count, count);
                for (int i = 0; i < count; i++) oneByOne.insert(key++, count);
                key += count % 3;
                assertEquals(inserted.root(), appended.root());
                assertEquals(oneByOne.count(bank), byRuns.count(bank));
            }
        }
    }

    @Test
    void aComputedPlaceIsNeverAnotherAccountsOrAnotherBanks() {
        var tree = new RecordTree(AccountLeaf.BYTES);
        var opening = new AccountTable(tree);
        var open = new HashSet<Long>();
        // The second bank carries on the first one's numbers, in the leaves just behind it, but for one gap.
        for (int bank = 0; bank < 2; bank++) {
            opening.coverBanks(bank + 1);
            for (long number = 96L * bank + 1; number <= 96L * bank + 96; number++) {
                long key = AccountId.key(bank, number);
                if (number != 130 && open.add(key)) opening.append(key, 1, key);
            }
        }
        var table = new AccountTable(tree);
        table.coverBanks(3);
        for (long key : List.of(AccountId.key(1, 7), AccountId.key(1, 130), 0L, 98L)) {
            open.add(key);
            table.insert(key, key);
        }

        long[] keys = LongStream.range(0, 4 * 300)
                .map(i -> AccountId.key((int) (i % 4), i / 4))
                .toArray();
        for (AccountTable view : List.of(table, new AccountTable(tree))) {
            long[] slots = keys.clone();
            view.locate(slots);
            for (int i = 0; i < keys.length; i++) {
                assertEquals(view.find(keys[i]), slots[i], "key " + i);
                if (open.contains(keys[i])) assertEquals(keys[i], view.amount(slots[i]));
                else assertEquals(AccountTable.NO_SLOT, slots[i]);
            }
        }
    }
}
