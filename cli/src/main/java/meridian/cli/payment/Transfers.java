package meridian.cli.payment;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// The transfers of a file, in its order. Each is five numbers in a page, so that the garbage collector has next to
/// nothing to copy however long the file is.
final class Transfers {
    private static final int ID_HIGH = 0;
    private static final int ID_LOW = 1;
    private static final int FROM = 2;
    private static final int TO = 3;
    private static final int AMOUNT = 4;
    private static final int FIELDS = 5;
    private static final int PAGE_ROWS = 4096;

    private record Invalid(Order asWritten, String reason) {}

    private final Spellings spellings;
    private final List<long[]> pages = new ArrayList<>();
    private final Map<Integer, Invalid> invalidByRow = new HashMap<>();
    private int size;

    Transfers(Spellings spellings) {
        this.spellings = spellings;
    }

    void add(UUID id, AccountId from, AccountId to, long minorUnits) {
        int at = nextRow() % PAGE_ROWS * FIELDS;
        long[] page = pages.getLast();
        page[at + ID_HIGH] = id.getMostSignificantBits();
        page[at + ID_LOW] = id.getLeastSignificantBits();
        page[at + FROM] = from.key();
        page[at + TO] = to.key();
        page[at + AMOUNT] = minorUnits;
    }

    /// One that this ledger cannot take. It is shown, and never sent.
    void addInvalid(Order asWritten, String reason) {
        invalidByRow.put(nextRow(), new Invalid(asWritten, reason));
    }

    private int nextRow() {
        if (size % PAGE_ROWS == 0) pages.add(new long[PAGE_ROWS * FIELDS]);
        return size++;
    }

    int size() {
        return size;
    }

    @Nullable
    String whyInvalid(int row) {
        Invalid invalid = invalidAt(row);
        return invalid == null ? null : invalid.reason;
    }

    /// Only for a valid row.
    String payingBank(int row) {
        return spellings.banks().get(AccountId.bankOf(field(row, FROM)));
    }

    Order order(int row) {
        Invalid invalid = invalidAt(row);
        if (invalid != null) return invalid.asWritten;
        return new Order(
                new UUID(field(row, ID_HIGH), field(row, ID_LOW)),
                spellings.format(AccountId.ofKey(field(row, FROM))),
                spellings.format(AccountId.ofKey(field(row, TO))),
                spellings.format(field(row, AMOUNT)));
    }

    private @Nullable Invalid invalidAt(int row) {
        return invalidByRow.isEmpty() ? null : invalidByRow.get(row);
    }

    private long field(int row, int field) {
        return pages.get(row / PAGE_ROWS)[row % PAGE_ROWS * FIELDS + field];
    }
}
