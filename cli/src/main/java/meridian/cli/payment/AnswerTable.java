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

    private final boolean namesCertificates;

    public AnswerTable(AwaitOption certificate, String... subject) {
        namesCertificates = certificate.namesCertificates();
        String[] header = followedBy(subject, "status", "reason", "height", "index");
        out = new CsvOutput(Terminal.out(), namesCertificates ? followedBy(header, "certificate") : header);
    }

    public void row(Answer answer, Object... subject) {
        boolean hasPlace = answer.status().isCertified();
        Long height = hasPlace ? answer.height() : null;
        Integer index = hasPlace ? answer.index() : null;
        print(
                followedBy(subject, answer.status().label(), answer.reason(), height, index),
                hasPlace ? answer.basis().label() : "");
    }

    /// For one that would be sent.
    void rehearsed(Object... subject) {
        print(followedBy(subject, VALID, "", "", ""), "");
    }

    private void print(@Nullable Object[] cells, String certificate) {
        out.row(namesCertificates ? followedBy(cells, certificate) : cells);
    }

    @SafeVarargs
    @SuppressWarnings("varargs") // The array is only copied from.
    private static <T extends @Nullable Object> T[] followedBy(T[] first, T... rest) {
        T[] all = Arrays.copyOf(first, first.length + rest.length);
        System.arraycopy(rest, 0, all, first.length, rest.length);
        return all;
    }
}
