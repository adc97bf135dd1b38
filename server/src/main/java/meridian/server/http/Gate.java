package meridian.server.http;

/// Holds one large write back from its handler, for a reason that its [Routes.Guard] knows. Any thread may call it.
public interface Gate {
    /// Zero if the write may start now, and otherwise how soon to ask again.
    ///
    /// @throws HttpError if it is refused
    long nanosToWait(int bodyBytes, long now);

    /// The request is over, whether or not it has started.
    void leave();
}
