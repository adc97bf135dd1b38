package meridian.gateway.mirror;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// One object of a [ChunkVault], which has every chunk of a log from one through another.
record VaultRun(LogName log, int first, int last) {
    private static final Pattern NAME =
            Pattern.compile("(\\d)-(\\d{1,5})-([0-7]\\p{XDigit}{15})-(\\d{1,9})-(\\d{1,9})");

    static @Nullable VaultRun named(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches() || Integer.parseInt(parts.group(1)) >= Shelf.values().length) return null;
        var log = new LogName(
                Shelf.values()[Integer.parseInt(parts.group(1))],
                Integer.parseInt(parts.group(2)),
                Long.parseLong(parts.group(3), 16));
        return new VaultRun(log, Integer.parseInt(parts.group(4)), Integer.parseInt(parts.group(5)));
    }

    String name() {
        return log.shelf().ordinal() + "-" + log.lastDay() + "-" + "%016x".formatted(log.life()) + "-" + first + "-"
                + last;
    }
}
