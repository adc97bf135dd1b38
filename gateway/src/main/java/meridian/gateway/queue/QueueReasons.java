package meridian.gateway.queue;

/// The queue's own reasons for `PDNG`. They are stable API.
public final class QueueReasons {
    /// It is on two disks, and need not be sent again.
    public static final String QUEUED = "queued";

    /// It will go, but is lost with this gateway's disk, so it must be sent again.
    public static final String ON_ONE_DISK = "queued_on_one_disk";

    /// It was not kept.
    public static final String FULL = "queue_full";

    /// It was queued before a restart ceremony, and the queue has not been released since.
    public static final String HELD = "held";

    /// Nothing stops it but those ahead of it.
    public static final String ITS_TURN = "its_turn";

    /// The directory now gives its debtor another account than the one for which it was checked and queued.
    static final String ACCOUNT_MOVED = "account_moved";

    static final String UNAVAILABLE = "unavailable";

    private QueueReasons() {}
}
