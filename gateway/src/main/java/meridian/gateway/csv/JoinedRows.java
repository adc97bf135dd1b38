package meridian.gateway.csv;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import meridian.gateway.json.Vocabulary;
import org.apache.commons.csv.CSVRecord;

/// Finds rows that two stray quotation marks, such as ditto marks, have made into one. The cell between the marks then
/// holds the end of its own row and the beginning of the next, so the first row's payee could get the last one's
/// amount.
final class JoinedRows {
    private final Header header;
    private final List<String> needed;
    private final Pattern separator;

    JoinedRows(Header header, Columns columns) {
        this.header = header;
        needed = columns.required();
        separator = Pattern.compile(header.format().getDelimiterString(), Pattern.LITERAL);
    }

    boolean areIn(CSVRecord cells) {
        for (int column = 0; column < cells.size(); column++) {
            String cell = cells.get(column);
            if ((cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0) && holdsARow(cell, column)) return true;
        }
        return false;
    }

    private boolean holdsARow(String cell, int column) {
        List<String[]> lines =
                cell.lines().map(line -> separator.split(line, -1)).toList();
        // No stray mark closes a row's first cell, so a last line with no separator is the end of a text.
        boolean endsInText = lines.getLast().length == 1 && !cell.endsWith("\n") && !cell.endsWith("\r");
        // A line break at the cell's very end leaves no further line, and then nothing stands before the cell.
        return IntStream.range(column == 0 ? 0 : 1, lines.size() - (endsInText ? 1 : 0))
                .anyMatch(next -> needed.stream().allMatch(name -> {
                    int place = header.names().indexOf(name);
                    return place < column
                            ? fits(name, lines.get(next), place)
                            : fits(name, lines.getFirst(), place - column);
                }));
    }

    private static boolean fits(String column, String[] pieces, int place) {
        String text = place < pieces.length ? Cells.trim(pieces[place]) : "";
        return switch (column) {
            case "id" -> Vocabulary.isId(text);
            case "from", "to", "account" -> Title.ACCOUNT.matcher(text).matches();
            case "amount", "balance" -> text.chars().anyMatch(Character::isDigit);
            case "type" -> text.matches("(?i)bic|member|iban|account");
            default -> !text.isEmpty();
        };
    }
}
