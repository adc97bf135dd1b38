package meridian.gateway.csv;

import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import org.apache.commons.csv.CSVRecord;

/// Tells how the cells of a row begin in the file, which the parser that reads through it does not.
final class Openings extends FilterReader {
    enum Opening {
        BARE,
        QUOTE,
        /// One space, and none at the cell's end, as after a comma in a sentence.
        SPACE,
        PADDING
    }

    private static final int MAX_PASSED_CHARS = 1 << 16;

    private final char separator;
    private final StringBuilder kept = new StringBuilder();
    private long dropped;

    Openings(Reader text, Header header) {
        super(text);
        separator = header.format().getDelimiterString().charAt(0);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        if (count > 0) kept.append(buffer, offset, count);
        return count;
    }

    void forgetBefore(CSVRecord row) {
        if (startOf(row) <= MAX_PASSED_CHARS) return;
        kept.delete(0, startOf(row));
        dropped = row.getCharacterPosition();
    }

    Opening of(CSVRecord row, int column) {
        int start = startOf(row);
        for (int i = 0; i < column; i++) start = endOfCell(start) + 1;
        int first = afterSpaces(start);
        if (at(first) == '"') return Opening.QUOTE;
        if (first == start) return Opening.BARE;
        return first == start + 1 && at(endOfCell(start) - 1) != ' ' ? Opening.SPACE : Opening.PADDING;
    }

    private int startOf(CSVRecord row) {
        return (int) (row.getCharacterPosition() - dropped);
    }

    private int afterSpaces(int start) {
        int next = start;
        while (!endsCell(next) && Character.isWhitespace(at(next))) next++;
        return next;
    }

    private int endOfCell(int start) {
        int next = afterSpaces(start);
        boolean isQuoted = at(next) == '"';
        for (boolean isInside = false; next < kept.length() && (isInside || !endsCell(next)); next++) {
            isInside ^= isQuoted && at(next) == '"';
        }
        return next;
    }

    private boolean endsCell(int index) {
        return at(index) == separator || at(index) == '\n' || at(index) == '\r';
    }

    private char at(int index) {
        return index < kept.length() ? kept.charAt(index) : '\n';
    }
}
