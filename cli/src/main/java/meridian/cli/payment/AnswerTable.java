package meridian.cli.payment;

import java.util.Arrays;
import meridian.cli.Terminal;
import meridian.cli.csv.CsvOutput;
import meridian.client.Answer;
import org.jspecify.annotations.Nullable;

/// Prints CSV with a row for each operation: some cells that say what it is, and then its answer.
public final class AnswerTable {
    static final String VALID = "valid";

    private final CsvOutput out;

    public AnswerTable(String... subject) {
        out = new CsvOutput(Terminal.out(), followedBy(subject, "status", "reason", "height", "index"));
    }

    public void row(Answer answer, Object... subject) {
        boolean hasPlace = answer.status().isCertified();
        Long height = hasPlace ? answer.height() : null;
        Integer index = hasPlace ? answer.index() : null;
        out.row(followedBy(subject, answer.status().label(), answer.reason(), height, index));
    }

    /// For one that would be sent.
    void rehearsed(Object... subject) {
        out.row(followedBy(subject, VALID, "", "", ""));
    }

    @SafeVarargs
    @SuppressWarnings("varargs") // The array is only copied from.
    private static <T extends @Nullable Object> T[] followedBy(T[] first, T... rest) {
        T[] all = Arrays.copyOf(first, first.length + rest.length);
        System.arraycopy(rest, 0, all, first.length, rest.length);
        return all;
    }
}
