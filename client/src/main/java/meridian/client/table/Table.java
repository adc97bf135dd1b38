package meridian.client.table;

import java.util.OptionalLong;

/// One sorted table of a bank's store. Most are *views*, which the feed can give again. The others are *logged*, and a
/// row of theirs never changes its value, so any copy of it that passes its checksum is right.
public record Table(String name) {
    /// Logged: the waiting messages and the inbox's mark.
    public static final Table KEPT = new Table("default");

    /// Logged: the parties of paid offers.
    public static final Table PARTIES = new Table("parties");

    /// How far each view has read.
    public static final Table POSITIONS = new Table("positions");

    public static final Table CREDITS = new Table("credits");
    public static final Table NAMES = new Table("names");

    /// What receipts have shown of offers that were not paid.
    public static final Table UNPAID = new Table("unpaid");

    public static final Table HOLDS = new Table("holds");
    public static final Table TOTALS = new Table("totals");

    private static final String DAY = "day-";

    /// Each day has its own, so that it is never rewritten once it is closed, and goes at no cost.
    public static Table ofDay(long day) {
        return new Table(DAY + day);
    }

    public OptionalLong day() {
        return name.startsWith(DAY)
                ? OptionalLong.of(Long.parseLong(name.substring(DAY.length())))
                : OptionalLong.empty();
    }

    public boolean isLogged() {
        return equals(KEPT) || equals(PARTIES);
    }
}
