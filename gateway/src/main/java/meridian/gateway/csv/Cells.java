package meridian.gateway.csv;

/// The text of a cell.
public final class Cells {
    private static final char BYTE_ORDER_MARK = '\uFEFF';
    private static final int MAX_QUOTED_CHARS = 60;

    private Cells() {}

    /// Drops what cannot be seen at either end: spaces of any kind, and the mark that starts a file from Excel.
    public static String trim(String cell) {
        int start = 0;
        int end = cell.length();
        while (start < end && isBlank(cell.charAt(start))) start++;
        while (end > start && isBlank(cell.charAt(end - 1))) end--;
        return cell.substring(start, end);
    }

    /// A mark in front of a quoted first cell would hide the quotation mark from the parser.
    static String withoutMark(String line) {
        return !line.isEmpty() && line.charAt(0) == BYTE_ORDER_MARK ? line.substring(1) : line;
    }

    static boolean isBlank(char c) {
        return Character.isWhitespace(c) || Character.isSpaceChar(c) || c == BYTE_ORDER_MARK;
    }

    /// For an error message, which stays one line and cannot steer a terminal.
    static String quote(String cell) {
        String shown = cell.length() > MAX_QUOTED_CHARS ? cell.substring(0, MAX_QUOTED_CHARS) + "..." : cell;
        return "'" + shown.replaceAll("\\p{Cc}", "?") + "'";
    }
}
