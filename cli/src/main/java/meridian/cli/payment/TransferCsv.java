package meridian.cli.payment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.gateway.csv.CsvInput;
import meridian.protocol.operation.AccountId;

/// Reads the CSV that `submit` takes. It reads the whole file first, so that a malformed one pays nothing.
final class TransferCsv {
    private static final List<String> COLUMNS = List.of("id", "from", "to", "amount");

    private TransferCsv() {}

    static Transfers read(Path file, Spellings spellings) throws IOException {
        var transfers = new Transfers(spellings);
        CsvInput.read(file, COLUMNS, row -> add(row, spellings, transfers));
        return transfers;
    }

    private static void add(CsvInput.Row row, Spellings spellings, Transfers transfers) {
        UUID id = row.get("id", Spellings::id);
        Optional<AccountId> from = row.get("from", spellings::knownAccount);
        Optional<AccountId> to = row.get("to", spellings::knownAccount);
        long amount = row.get("amount", spellings::amount);
        boolean isOurCurrency = spellings.isOurCurrency(row.text("currency"));
        if (isOurCurrency && from.isPresent() && to.isPresent()) {
            transfers.add(id, from.get(), to.get(), amount);
            return;
        }
        var asWritten = new Order(
                id,
                row.get("from", spellings::accountText),
                row.get("to", spellings::accountText),
                spellings.format(amount));
        String unknownBank = from.isEmpty() ? "unknown_payer_bank" : "unknown_payee_bank";
        transfers.addInvalid(asWritten, isOurCurrency ? unknownBank : "wrong_currency");
    }
}
