package meridian.cli.payment;

import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.cli.csv.Spellings;
import meridian.gateway.csv.Cells;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.gateway.json.Orders;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;

/// Reads the CSV that `submit` takes, with every field of a transfer over HTTP. It reads the whole file first, so that
/// a malformed one pays nothing.
final class TransferCsv {
    private static final Columns COLUMNS =
            Columns.needing("id", "from", "to", "amount").allowing("deadline_ms", "reference", "linked", "currency");

    private static final Pattern FOREIGN_AMOUNT =
            Pattern.compile("[\\p{L}\\p{Sc}\\h]{0,5}([0-9][0-9.,'’\\h]{0,31})[\\p{L}\\p{Sc}]{0,4}");

    private final Spellings spellings;
    private final Transfers transfers;

    /// The first row that is linked to those after it, or else the next row.
    private int groupStart;

    private TransferCsv(Spellings spellings) {
        this.spellings = spellings;
        transfers = new Transfers(spellings);
    }

    /// @param hasControlTotal whether the caller will check the sum of the amounts
    static Transfers read(String name, InputStream in, Spellings spellings, boolean hasControlTotal)
            throws IOException {
        var reader = new TransferCsv(spellings);
        CsvInput.read(name, in, COLUMNS.summing("amount", spellings::balance, hasControlTotal), reader::add);
        reader.transfers.invalidate(reader.groupStart, reader.transfers.size(), "linked_unfinished");
        return reader.transfers;
    }

    private void add(CsvInput.Row row) {
        UUID id = row.get("id", Spellings::id);
        Optional<AccountId> from = row.get("from", spellings::knownAccount);
        Optional<AccountId> to = row.get("to", spellings::knownAccount);
        long deadlineMs = row.getOr("deadline_ms", Spellings::milliseconds, Operation.NO_DEADLINE);
        Reference reference = row.getOr("reference", Reference::plain, Reference.NONE);
        boolean isLinked = row.getOr("linked", TransferCsv::flag, false);
        boolean isOurCurrency = spellings.isOurCurrency(row.text("currency"));
        boolean isReserved = id.equals(Vocabulary.reserved(id));
        if (!isReserved && isOurCurrency && from.isPresent() && to.isPresent()) {
            long amount = row.get("amount", spellings::amount);
            transfers.add(new Operation.Transfer(id, from.get(), to.get(), amount, deadlineMs, reference, isLinked));
        } else {
            var asWritten = new Order(
                    id,
                    row.get("from", spellings::accountText),
                    row.get("to", spellings::accountText),
                    row.get("amount", isOurCurrency ? this::ownAmount : this::foreignAmount));
            String unknownBank = from.isEmpty() ? "unknown_payer_bank" : "unknown_payee_bank";
            String flaw = isOurCurrency ? unknownBank : "wrong_currency";
            transfers.addInvalid(asWritten, isReserved ? "invalid_id" : flaw);
        }
        if (!isLinked) closeGroup();
    }

    private String ownAmount(String text) {
        return spellings.format(spellings.amount(text));
    }

    /// Another currency has a symbol of its own, and may have more decimals than the ledger's. What could then mean two
    /// amounts stays as it is.
    private String foreignAmount(String text) {
        Matcher parts = FOREIGN_AMOUNT.matcher(text);
        if (!parts.matches()) return ownAmount(text);
        String number = Cells.trim(parts.group(1));
        try {
            return ownAmount(number);
        } catch (IllegalArgumentException _) {
            return number.matches("[0-9]+,([0-9]{1,2}|[0-9]{4,})") ? number.replace(',', '.') : number;
        }
    }

    /// Sending the rest of a group without one of its members would link the wrong transfers. Only one bank's can be
    /// linked.
    private void closeGroup() {
        int end = transfers.size();
        if (end - groupStart > Orders.MAX_LINKED) transfers.invalidate(groupStart, end, "linked_too_long");
        for (int row = groupStart + 1; row < end; row++) {
            String bank = transfers.bankToAsk(row);
            if (bank != null && Objects.equals(bank, transfers.bankToAsk(groupStart))) continue;
            transfers.invalidate(groupStart, end, "linked_invalid");
            break;
        }
        groupStart = end;
    }

    private static boolean flag(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "1" -> true;
            case "false", "no", "0" -> false;
            default -> throw new IllegalArgumentException("write true or false");
        };
    }
}
