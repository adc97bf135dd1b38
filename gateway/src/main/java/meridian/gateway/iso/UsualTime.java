package meridian.gateway.iso;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import org.jspecify.annotations.Nullable;

/// Reads a time such as `2027-01-06T09:30:00.125+01:00`, which nearly every message has several of. The JDK's formatter
/// takes over 2 KB of heap for one, and is left all other spellings and all errors.
final class UsualTime {
    private static final String FORM = "0000-00-00T00:00:00";
    private static final String OFFSET = "00:00";
    private static final int MOST_DECIMALS = 9;

    private UsualTime() {}

    /// What [Period#parse] gives, or null.
    static @Nullable Temporal in(String text) {
        if (!fits(text, 0, FORM)) return null;
        int end = FORM.length();
        int nanos = 0;
        if (text.startsWith(".", end)) {
            int first = ++end;
            while (end < text.length() && isDigit(text.charAt(end))) end++;
            if (end == first || end - first > MOST_DECIMALS) return null;
            nanos = number(text, first, end);
            for (int i = end - first; i < MOST_DECIMALS; i++) nanos *= 10;
        }
        try {
            var local = LocalDateTime.of(
                    number(text, 0, 4),
                    number(text, 5, 7),
                    number(text, 8, 10),
                    number(text, 11, 13),
                    number(text, 14, 16),
                    number(text, 17, 19),
                    nanos);
            if (end == text.length()) return local;
            ZoneOffset offset = offsetAt(text, end);
            return offset == null ? null : local.atOffset(offset);
        } catch (DateTimeException _) {
            return null;
        }
    }

    private static @Nullable ZoneOffset offsetAt(String text, int at) {
        char sign = text.charAt(at);
        int rest = text.length() - at - 1;
        if (sign == 'Z' && rest == 0) return ZoneOffset.UTC;
        if ((sign != '+' && sign != '-') || rest != OFFSET.length() || !fits(text, at + 1, OFFSET)) return null;
        int way = sign == '+' ? 1 : -1;
        return ZoneOffset.ofHoursMinutes(way * number(text, at + 1, at + 3), way * number(text, at + 4, at + 6));
    }

    /// @param form has a zero for each digit
    static boolean fits(String text, int at, String form) {
        if (at < 0 || text.length() - at < form.length()) return false;
        for (int i = 0; i < form.length(); i++) {
            char found = text.charAt(at + i);
            if (form.charAt(i) == '0' ? !isDigit(found) : found != form.charAt(i)) return false;
        }
        return true;
    }

    static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static int number(String text, int from, int until) {
        return Integer.parseInt(text, from, until, 10);
    }
}
