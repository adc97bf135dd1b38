package meridian.client.core.port;

/// The highest height that a gateway may have given to a caller.
///
/// @param restarts how many restart ceremonies it knew of, since each may use heights again
public record Answered(int restarts, long height) {
    public static final Answered NOTHING = new Answered(0, 0);

    public boolean covers(Answered other) {
        return restarts == other.restarts ? height >= other.height : restarts > other.restarts;
    }

    public Answered max(Answered other) {
        return covers(other) ? this : other;
    }
}
