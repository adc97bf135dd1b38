package meridian.testkit.chaos.check;

import meridian.testkit.chaos.history.Status;

/// A certified outcome and its position in one `long`, which compares as positions do. Zero is none.
final class Place {
    static final long NONE = 0;

    private static final int STATUS_BITS = 2;
    private static final int INDEX_BITS = 26;
    private static final Status[] STATUSES = Status.values();

    private Place() {}

    static long of(long height, int index, Status status) {
        return ((height << INDEX_BITS | index) << STATUS_BITS) | status.ordinal();
    }

    static long position(long place) {
        return place >>> STATUS_BITS;
    }

    static long height(long place) {
        return position(place) >>> INDEX_BITS;
    }

    static int index(long place) {
        return (int) (position(place) & ((1 << INDEX_BITS) - 1));
    }

    static Status status(long place) {
        return STATUSES[(int) (place & ((1 << STATUS_BITS) - 1))];
    }

    /// Whether the id went to a transfer, and not to a cancel.
    static boolean isTransfer(long place) {
        return place != NONE && status(place) != Status.CANCELLED;
    }

    static String describe(long place) {
        if (place == NONE) return "absent";
        return status(place) + " at " + height(place) + "/" + index(place);
    }
}
