package meridian.gateway.iso;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// A value of a type that XML Schema lets a writer spell in many ways. Seals hold hashes of these, so they never
/// change.
///
/// @param firm what no library changes of it
/// @param rest what one may lose or guess, such as a time's zone, in one spelling
record Spelling(String firm, String rest) {
    private static final Pattern DATE =
            Pattern.compile("([0-9]{4}(?:-[0-9]{2}-[0-9]{2})?)(?:Z|[+-][0-9]{2}:[0-9]{2})?");
    private static final Pattern TIME = Pattern.compile("([0-9]{4}-[0-9]{2}-[0-9]{2}T)?[0-9]{2}:[0-9]{2}\\S{0,60}");
    private static final Pattern DECIMAL =
            Pattern.compile("(?=[+-]?\\.?[0-9])(?:\\+|(-))?0*+([0-9]*+)(?:\\.([0-9]*+))?");
    private static final Set<String> DECIMALS = Set.of("CntPerPrd", "SeqNb");
    private static final String ANY_DAY = "2000-01-01T";

    /// The names in ISO 20022 tell an element's.
    enum Type {
        TEXT,
        TIME,
        BOOLEAN,
        NUMBER,
        SIGNATURE;

        static Type of(String name) {
            if (name.endsWith("Dt") || name.endsWith("Tm") || name.startsWith("DtOf") || name.equals("Yr")) return TIME;
            if (name.endsWith("Ind")) return BOOLEAN;
            if (name.endsWith("Rate") || DECIMALS.contains(name)) return NUMBER;
            return name.equals("ElctrncSgntr") ? SIGNATURE : TEXT;
        }
    }

    /// Null if it is only text.
    static @Nullable Spelling of(Type type, String text) {
        return switch (type) {
            case TEXT -> null;
            case TIME -> ofTime(text);
            case BOOLEAN -> ofBoolean(text);
            case NUMBER -> ofDecimal(text);
            case SIGNATURE -> new Spelling(text.replace(" ", ""), "");
        };
    }

    /// For an element of another schema, where `007` may be a number or a name.
    static @Nullable Spelling ofUnknownType(String text) {
        Spelling time = ofTime(text);
        boolean isTime = time != null && text.length() > "2027".length();
        if (isTime) return time;
        return ofBoolean(text) != null || ofDecimal(text) != null ? new Spelling("", text) : null;
    }

    /// A date loses its zone. A time is kept to the millisecond, since many libraries keep no more.
    static @Nullable Spelling ofTime(String text) {
        Temporal usual = UsualTime.in(text);
        if (usual != null) return of(usual, true);
        Matcher date = DATE.matcher(text);
        if (date.matches()) return new Spelling(date.group(1), "");
        Matcher time = TIME.matcher(text);
        if (!time.matches()) return null;
        boolean hasDay = time.group(1) != null;
        try {
            return of(Period.parse(hasDay ? text : ANY_DAY + text), hasDay);
        } catch (DateTimeException _) {
            return new Spelling("", text);
        }
    }

    private static Spelling of(Temporal time, boolean hasDay) {
        LocalDateTime even = (time instanceof OffsetDateTime zoned
                        ? zoned.withOffsetSameInstant(ZoneOffset.UTC).toLocalDateTime()
                        : LocalDateTime.from(time))
                .truncatedTo(ChronoUnit.MILLIS);
        return new Spelling("", (hasDay ? even : even.toLocalTime()) + (time instanceof OffsetDateTime ? "Z" : ""));
    }

    private static @Nullable Spelling ofBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "1" -> new Spelling("true", "");
            case "false", "0" -> new Spelling("false", "");
            default -> null;
        };
    }

    private static @Nullable Spelling ofDecimal(String text) {
        Matcher number = DECIMAL.matcher(text);
        if (!number.matches()) return null;
        String fraction = number.group(3) == null ? "" : number.group(3);
        int end = fraction.length();
        while (end > 0 && fraction.charAt(end - 1) == '0') end--;
        String digits = number.group(2) + "." + fraction.substring(0, end);
        return new Spelling(number.group(1) == null || digits.equals(".") ? digits : "-" + digits, "");
    }
}
