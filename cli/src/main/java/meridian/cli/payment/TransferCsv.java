package meridian.cli.payment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.cli.csv.Spellings;
import meridian.gateway.csv.CsvInput;
import org.jspecify.annotations.Nullable;

/// Reads the CSV that `submit` takes. It reads the whole file first, so that a malformed one pays nothing.
final class TransferCsv {
    private static final List<String> COLUMNS = List.of("id", "from", "to", "amount");

    private TransferCsv() {}

    static List<Line> read(Path file, Spellings spellings) throws IOException {
        var lines = new ArrayList<Line>();
        CsvInput.read(file, COLUMNS, row -> {
            var order = new Order(
                    row.get("id", Spellings::id),
                    row.get("from", spellings::accountText),
                    row.get("to", spellings::accountText),
                    spellings.format(row.get("amount", spellings::amount)));
            lines.add(new Line(order, whyInvalid(order, row.text("currency"), spellings)));
        });
        return lines;
    }

    private static @Nullable String whyInvalid(Order order, String currency, Spellings spellings) {
        if (!spellings.isOurCurrency(currency)) return "wrong_currency";
        if (spellings.bankIndex(Spellings.bankOf(order.from())) < 0) return "unknown_payer_bank";
        return spellings.bankIndex(Spellings.bankOf(order.to())) < 0 ? "unknown_payee_bank" : null;
    }
}
