package meridian.gateway.csv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/// One line read as a header. The line that names the wanted columns also settles which separator the file uses.
///
/// @param names one for each cell, in lower case; empty for a column without a name
record Header(CSVFormat format, List<String> names) {
    private static final List<CSVFormat> FORMATS = Stream.of(',', ';', '\t', '|')
            .map(separator -> CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(separator)
                    .setIgnoreSurroundingSpaces(true)
                    .get())
            .toList();

    /// The line as each of the separators would split it.
    static Stream<Header> readings(String line) {
        return FORMATS.stream()
                .map(format -> new Header(
                        format,
                        cellsOf(line, format).stream().map(Header::nameOf).toList()));
    }

    /// The same, with the cells as they are written.
    static Stream<List<String>> splits(String line) {
        return FORMATS.stream().map(format -> cellsOf(line, format));
    }

    /// With this header's separator. Like a spreadsheet, it takes any quotation marks.
    List<List<String>> rowsOf(String text) {
        return split(
                text, format.builder().setLenientEof(true).setTrailingData(true).get());
    }

    private static List<String> cellsOf(String line, CSVFormat format) {
        return split(line, format).stream().flatMap(List::stream).toList();
    }

    private static List<List<String>> split(String text, CSVFormat format) {
        try (CSVParser parser = CSVParser.parse(text, format)) {
            return parser.stream()
                    .map(row -> row.stream().map(Cells::trim).toList())
                    .toList();
        } catch (IOException | UncheckedIOException notThisSeparator) {
            return List.of();
        }
    }

    private static String nameOf(String cell) {
        return Cells.trim(cell).toLowerCase(Locale.ROOT).replace(' ', '_');
    }

    boolean isCommaSeparated() {
        return format.getDelimiterString().equals(",");
    }

    List<String> missing(List<String> wanted) {
        return wanted.stream().filter(column -> !names.contains(column)).toList();
    }

    /// How many cells there are up to the last one that has a name.
    int namedWidth() {
        int width = names.size();
        while (width > 0 && names.get(width - 1).isEmpty()) width--;
        return width;
    }

    /// Files that were joined end to end repeat their header.
    boolean isRepeatedBy(CSVRecord row) {
        if (row.size() < namedWidth()) return false;
        for (int i = 0; i < namedWidth(); i++) {
            if (!nameOf(row.get(i)).equals(names.get(i))) return false;
        }
        return true;
    }
}
