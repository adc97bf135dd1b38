package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import org.jspecify.annotations.Nullable;

/// Reads and writes a time such as `2027-01-06T09:30:00.125+01:00`, which nearly every message has several of. The
/// JDK's formatter
/// takes over 2 KB of heap for one, and is left all other spellings and all errors.
public final class UsualTime {
    private static final String FORM = "0000-00-00T00:00:00";
    private static final String OFFSET = "00:00";
    private static final int MOST_DECIMALS = 9;

    private static final long YEAR_10000_MS = 253_402_300_800_000L;

    private UsualTime() {}

    /// What [Instant#toString] gives.
    public static String textOf(long timeMs) {
        if (timeMs < 0 || timeMs >= YEAR_10000_MS)
            return Instant.ofEpochMilli(timeMs).toString();
        long seconds = timeMs / 1000;
        int millis = (int) (timeMs % 1000);
        int ofDay = (int) (seconds % 86_400);
        LocalDate day = LocalDate.ofEpochDay(seconds / 86_400);
        byte[] text = (millis == 0 ? FORM + "Z" : FORM + ".000Z").getBytes(ISO_8859_1);
        putBefore(4, day.getYear(), text);
        putBefore(7, day.getMonthValue(), text);
        putBefore(10, day.getDayOfMonth(), text);
        putBefore(13, ofDay / 3600, text);
        putBefore(16, ofDay / 60 % 60, text);
        putBefore(19, ofDay % 60, text);
        putBefore(23, millis, text);
        return new String(text, ISO_8859_1);
    }

    private static void putBefore(int end, int number, byte[] zeros) {
        for (int at = end, rest = number; rest > 0; rest /= 10) zeros[--at] = (byte) ('0' + rest % 10);
    }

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
        int number = 0;
        for (int i = from; i < until; i++) number = 10 * number + text.charAt(i) - '0';
        return number;
    }
}
