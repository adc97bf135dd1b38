package meridian.testkit.http;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Random;

/// Writes one value in any of the ways that XML Schema allows, and so that libraries use.
record Respeller(Random dice) {
    private static final int PICOSECONDS = 12;

    /// Some libraries write midnight as the end of the day before.
    String dateTime(Instant instant) {
        OffsetDateTime local = instant.atOffset(offset());
        boolean isEnd = local.toLocalTime().equals(LocalTime.MIDNIGHT) && dice.nextBoolean();
        return spaced(local.toLocalDate().minusDays(isEnd ? 1 : 0) + "T" + clock(local, isEnd));
    }

    String time(Instant instant) {
        OffsetDateTime local = instant.atOffset(offset());
        return spaced(clock(local, local.toLocalTime().equals(LocalTime.MIDNIGHT) && dice.nextBoolean()));
    }

    String date(LocalDate day) {
        return spaced(day + (dice.nextBoolean() ? "" : zone(offset())));
    }

    String decimal(String plain) {
        String digits = new BigDecimal(plain).stripTrailingZeros().toPlainString();
        if (dice.nextBoolean()) digits += (digits.contains(".") ? "" : ".") + "0".repeat(dice.nextInt(4));
        if (digits.matches("0\\..+") && dice.nextBoolean()) return spaced(digits.substring(1));
        return spaced(any("", "+") + "0".repeat(dice.nextInt(3)) + digits);
    }

    String truth(boolean value) {
        return spaced(value ? any("true", "1") : any("false", "0"));
    }

    /// Of a document with one default namespace.
    String prefixed(String xml) {
        String prefix = any("", "Doc", "ns2");
        if (prefix.isEmpty()) return xml;
        return xml.replaceAll("<(/?)", "<$1" + prefix + ":").replace("xmlns=", "xmlns:" + prefix + "=");
    }

    private String clock(OffsetDateTime local, boolean isEnd) {
        String fraction = "%09d".formatted(local.getNano()).replaceFirst("0*$", "");
        if (dice.nextBoolean()) fraction += "0".repeat(dice.nextInt(PICOSECONDS - fraction.length() + 1));
        return (isEnd ? "24:00:00" : local.format(DateTimeFormatter.ofPattern("HH:mm:ss", Locale.ROOT)))
                + (fraction.isEmpty() ? "" : "." + fraction)
                + zone(local.getOffset());
    }

    private ZoneOffset offset() {
        return dice.nextBoolean() ? ZoneOffset.UTC : ZoneOffset.ofTotalSeconds(900 * dice.nextInt(-44, 45));
    }

    private String zone(ZoneOffset offset) {
        return offset.equals(ZoneOffset.UTC) ? any("Z", "+00:00", "-00:00") : offset.getId();
    }

    private String spaced(String text) {
        return any("", "", " ", "\n\t") + text + any("", "", "\r\n  ");
    }

    private String any(String... all) {
        return all[dice.nextInt(all.length)];
    }
}
