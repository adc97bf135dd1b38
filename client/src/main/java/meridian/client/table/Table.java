package meridian.client.table;

import java.util.OptionalLong;

/// One sorted table of a bank's store. Most are *views*, which the feed can give again. The others are *logged*, and a
/// row of theirs never changes its value, so any copy of it that passes its checksum is right.
public record Table(String name) {
    /// Logged: the waiting messages and the inbox's mark.
    public static final Table KEPT = new Table("default");

    /// Logged: the parties of paid offers.
    public static final Table PARTIES = new Table("parties");

    /// Logged: the rows that a bank's gateways share.
    public static final Table MIRROR = new Table("mirror");

    /// How far the views of those rows have read.
    public static final Table MIRRORED = new Table("mirrored");

    /// How far each view of the feed has read.
    public static final Table POSITIONS = new Table("positions");

    /// The queued payments that have not ended.
    public static final Table QUEUE = new Table("queue");

    public static final Table CREDITS = new Table("credits");
    public static final Table NAMES = new Table("names");

    /// What receipts have shown of offers that were not paid.
    public static final Table UNPAID = new Table("unpaid");

    public static final Table HOLDS = new Table("holds");
    public static final Table TOTALS = new Table("totals");

    /// What the record of payments has beside its days.
    public static final Table PAYMENT_LOG = new Table("payment-log");

    private static final String DAY = "day-";
    private static final String PAYMENTS = "payments-";
    private static final String PAYMENT_NAMES = "payment-names-";

    /// Each day has its own, so that it is never rewritten once it is closed, and goes at no cost.
    public static Table ofDay(long day) {
        return new Table(DAY + day);
    }

    /// Likewise the record's rows of one day in UTC.
    public static Table ofPayments(long day) {
        return new Table(PAYMENTS + day);
    }

    /// Their names, from that day on.
    public static Table ofPaymentNames(long firstDay) {
        return new Table(PAYMENT_NAMES + firstDay);
    }

    public OptionalLong day() {
        return numberAfter(DAY);
    }

    public OptionalLong paymentsDay() {
        return numberAfter(PAYMENTS);
    }

    public OptionalLong paymentNamesDay() {
        return numberAfter(PAYMENT_NAMES);
    }

    private OptionalLong numberAfter(String prefix) {
        return name.startsWith(prefix)
                ? OptionalLong.of(Long.parseLong(name.substring(prefix.length())))
                : OptionalLong.empty();
    }

    public boolean isLogged() {
        return equals(KEPT) || equals(PARTIES) || equals(MIRROR);
    }
}
