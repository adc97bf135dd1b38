package meridian.cli.payment;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.client.Turn;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// The transfers of a CSV file. Each is a few numbers in a page, so that the garbage collector has next to nothing to
/// copy however long the file is.
final class Transfers implements PaymentFile {
    private static final int ID_HIGH = 0;
    private static final int ID_LOW = 1;
    private static final int FROM = 2;
    private static final int TO = 3;
    private static final int AMOUNT = 4;
    private static final int DEADLINE = 5;
    private static final int FIELDS = 6;
    private static final int PAGE_ROWS = 4096;

    private record Invalid(Order asWritten, String reason) {}

    private final Spellings spellings;
    private final List<long[]> pages = new ArrayList<>();
    private final List<@Nullable String> references = new ArrayList<>();
    private final BitSet linked = new BitSet();
    private final Map<Integer, Invalid> invalidByRow = new HashMap<>();
    private BigDecimal total = BigDecimal.ZERO;
    private int size;

    Transfers(Spellings spellings) {
        this.spellings = spellings;
    }

    void add(Operation.Transfer transfer) {
        int row = nextRow(BigDecimal.valueOf(transfer.amount(), spellings.decimals()));
        int at = row % PAGE_ROWS * FIELDS;
        long[] page = pages.getLast();
        page[at + ID_HIGH] = transfer.id().getMostSignificantBits();
        page[at + ID_LOW] = transfer.id().getLeastSignificantBits();
        page[at + FROM] = transfer.from().key();
        page[at + TO] = transfer.to().key();
        page[at + AMOUNT] = transfer.amount();
        page[at + DEADLINE] = transfer.deadlineMs();
        if (!transfer.reference().isEmpty())
            references.set(row, transfer.reference().hex());
        if (transfer.linked()) linked.set(row);
    }

    /// One that this ledger cannot take. It is shown, and never sent. An amount that is no plain decimal adds nothing
    /// to the total.
    void addInvalid(Order asWritten, String reason) {
        boolean isPlain = asWritten.amount().matches("[0-9]+(\\.[0-9]+)?");
        int row = nextRow(isPlain ? new BigDecimal(asWritten.amount()) : BigDecimal.ZERO);
        invalidByRow.put(row, new Invalid(asWritten, reason));
    }

    /// Keeps these rows from being sent. One that is invalid already keeps its own reason.
    void invalidate(int first, int end, String reason) {
        for (int row = first; row < end; row++) invalidByRow.putIfAbsent(row, new Invalid(order(row), reason));
    }

    private int nextRow(BigDecimal amount) {
        if (size % PAGE_ROWS == 0) pages.add(new long[PAGE_ROWS * FIELDS]);
        references.add(null);
        total = total.add(amount);
        return size++;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public BigDecimal total() {
        return total;
    }

    @Override
    public @Nullable String whyInvalid(int row) {
        Invalid invalid = invalidAt(row);
        return invalid == null ? null : invalid.reason;
    }

    @Override
    public @Nullable String bankToAsk(int row) {
        return invalidAt(row) != null ? null : spellings.banks().get(AccountId.bankOf(field(row, FROM)));
    }

    @Override
    public boolean isLinked(int row) {
        return linked.get(row);
    }

    @Override
    public Order order(int row) {
        Invalid invalid = invalidAt(row);
        if (invalid != null) return invalid.asWritten;
        long deadlineMs = field(row, DEADLINE);
        return new Order(
                new UUID(field(row, ID_HIGH), field(row, ID_LOW)),
                spellings.format(AccountId.ofKey(field(row, FROM))),
                spellings.format(AccountId.ofKey(field(row, TO))),
                spellings.format(field(row, AMOUNT)),
                deadlineMs == Operation.NO_DEADLINE ? null : deadlineMs,
                references.get(row),
                isLinked(row));
    }

    @Override
    public List<Answer> send(BankGateway gateway, int[] rows, Turn turn, Duration wait) throws InterruptedException {
        return gateway.send(BankGateway.Body.ofTransfers(rows.length, i -> order(rows[i])), turn, wait);
    }

    private @Nullable Invalid invalidAt(int row) {
        return invalidByRow.isEmpty() ? null : invalidByRow.get(row);
    }

    private long field(int row, int field) {
        return pages.get(row / PAGE_ROWS)[row % PAGE_ROWS * FIELDS + field];
    }
}
