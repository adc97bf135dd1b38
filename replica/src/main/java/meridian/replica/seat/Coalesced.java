package meridian.replica.seat;

/// A task whose cost grows with the backlog, so it must not run once for each waiting message. However often it is
/// requested, it runs once, behind whatever is already in the mailbox.
final class Coalesced {
    private final Seat seat;
    private final Runnable task;
    private boolean requested;

    Coalesced(Seat seat, Runnable task) {
        this.seat = seat;
        this.task = task;
    }

    void request() {
        if (requested) return;
        requested = true;
        seat.post(() -> {
            requested = false;
            task.run();
        });
    }
}
