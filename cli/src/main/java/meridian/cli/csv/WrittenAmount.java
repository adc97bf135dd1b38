package meridian.cli.csv;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.gateway.csv.Cells;
import org.jspecify.annotations.Nullable;

/// Turns an amount as a spreadsheet shows it, such as `1.250,00` or `EUR 1,250.00`, into a plain decimal string.
/// Text with two possible meanings is refused, whatever the other rows look like.
final class WrittenAmount {
    private static final Map<String, String> SYMBOLS =
            Map.of("EUR", "€", "GBP", "£", "USD", "$", "INR", "₹", "JPY", "¥", "CNY", "¥", "KRW", "₩");
    private static final Pattern ONE_MARK_THEN_THREE_DIGITS = Pattern.compile("[1-9][0-9]{0,2}[.,][0-9]{3}");
    private static final Pattern NEW_MARK_THEN_THREE_DIGITS =
            Pattern.compile("[1-9]([0-9,'’\\h]*\\.|[0-9.'’\\h]*,)[0-9]{3}");
    private static final Pattern UNGROUPED = Pattern.compile("(?<whole>[0-9]*)(?:[.,](?<fraction>[0-9]+))?");
    private static final Pattern GROUPED = Pattern.compile("""
            (?<whole> [1-9][0-9]{0,2} (?<mark>[.,'’\\h]) (?:[0-9]{2,3}\\k<mark>)* [0-9]{3} )
            (?: (?!\\k<mark>)[.,] (?<fraction>[0-9]+) )?""", Pattern.COMMENTS);
    private static final Pattern NOT_A_DIGIT = Pattern.compile("[^0-9]");
    private static final int MAX_CHARS = 64;

    private WrittenAmount() {}

    /// @param currency the ledger's; its code or symbol may stand before or after the number
    /// @throws IllegalArgumentException with the reason
    static String plain(String written, String currency, int decimals) {
        if (written.length() > MAX_CHARS) throw new IllegalArgumentException("too long for an amount");
        if (isPlain(written, decimals)) return written;
        String number = without(without(written, currency), SYMBOLS.getOrDefault(currency, currency));
        if (isAmbiguous(number, decimals)) {
            throw new IllegalArgumentException("ambiguous, since the mark could separate thousands or decimals; write "
                    + digits(number) + " if it is thousands, or else at most " + decimals + " decimals after a point");
        }
        Matcher parts = UNGROUPED.matcher(number);
        if (parts.matches() && !number.isEmpty()) return join(parts.group("whole"), parts.group("fraction"), decimals);
        parts = GROUPED.matcher(number);
        if (parts.matches()) return join(digits(parts.group("whole")), parts.group("fraction"), decimals);
        throw new IllegalArgumentException(whyNot(number, currency, decimals));
    }

    private static boolean isAmbiguous(String number, int decimals) {
        boolean isOurOwnSpelling = decimals == 3 && number.indexOf('.') > 0;
        if (ONE_MARK_THEN_THREE_DIGITS.matcher(number).matches()) return !isOurOwnSpelling;
        if (decimals >= 3 || !NEW_MARK_THEN_THREE_DIGITS.matcher(number).matches()) return false;
        // In Latin America an apostrophe marks the millions, as in 1'500.000.
        return decimals == 0 || number.contains("'") || number.contains("’");
    }

    /// The ledger's own spelling, which most rows of most files have, needs none of the patterns.
    private static boolean isPlain(String text, int decimals) {
        int point = text.length() - decimals - 1;
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (i == point ? c != '.' : c < '0' || c > '9') return false;
        }
        return point > 0 && decimals > 0;
    }

    private static String without(String text, String affix) {
        int length = affix.length();
        if (text.regionMatches(true, 0, affix, 0, length)) return Cells.trim(text.substring(length));
        int start = text.length() - length;
        return text.regionMatches(true, start, affix, 0, length) ? Cells.trim(text.substring(0, start)) : text;
    }

    private static String digits(String text) {
        return NOT_A_DIGIT.matcher(text).replaceAll("");
    }

    private static String join(String whole, @Nullable String fraction, int decimals) {
        int length = fraction == null ? 0 : fraction.length();
        while (fraction != null && length > decimals && fraction.charAt(length - 1) == '0') length--;
        if (length > decimals) throw new IllegalArgumentException("more than " + decimals + " decimals");
        String units = whole.isEmpty() ? "0" : whole;
        return fraction == null || length == 0 ? units : units + "." + fraction.substring(0, length);
    }

    private static String whyNot(String number, String currency, int decimals) {
        if (number.matches("[-−(].*|.*-")) return "an amount cannot be negative";
        if (number.matches("[0-9.,]+[eE][-+]?[0-9]+")) {
            return "scientific notation may have lost digits; format the column as a number and save the file again";
        }
        return "not an amount in " + currency + "; write it like " + (decimals == 0 ? "1250" : "1250.00");
    }
}
