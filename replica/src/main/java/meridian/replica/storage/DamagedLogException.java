package meridian.replica.storage;

/// Bytes that were synced are no longer as they were written. A torn tail is never reported this way.
public final class DamagedLogException extends Exception {
    private final long position;
    private final long resumePosition;

    DamagedLogException(long position, long resumePosition) {
        super("synced records are damaged or missing between positions " + position + " and " + resumePosition);
        this.position = position;
        this.resumePosition = resumePosition;
    }

    long position() {
        return position;
    }

    /// The next position at which a record is known to begin, for a reader that can bear the loss.
    public long resumePosition() {
        return resumePosition;
    }
}
