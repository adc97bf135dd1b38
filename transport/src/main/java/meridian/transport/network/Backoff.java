package meridian.transport.network;

import java.time.Duration;

/// The pauses between one lane's attempts to connect. They double, up to a limit that depends on what an attempt costs
/// and on who waits for it, since service must resume promptly after an outage of any length.
final class Backoff {
    private static final long FIRST_MILLIS = 125;

    /// An attempt that nothing answers costs one packet.
    private static final long UNANSWERED_MILLIS = 250;

    /// An attempt that is answered costs a handshake.
    private static final long ANSWERED_MILLIS = 2000;

    /// It never stops, even with nothing to send: a sender that avoids disconnected peers would then never learn that
    /// this one is back.
    private static final long UNHURRIED_MILLIS = 1000;

    /// A connection that ends sooner counts as a failed attempt.
    private static final Duration STEADY = Duration.ofSeconds(2);

    private long pauseMillis;
    private long handshakePauseMillis;

    /// Nothing answered, or the node is not ready for handshakes yet.
    long afterNoAnswer(boolean isAwaited) {
        handshakePauseMillis = 0;
        pauseMillis = Math.clamp(2 * pauseMillis, FIRST_MILLIS, isAwaited ? UNANSWERED_MILLIS : UNHURRIED_MILLIS);
        return pauseMillis;
    }

    /// The handshake was refused, or the connection ended after being open for this long.
    long afterHandshake(long openNanos) {
        pauseMillis = 0;
        if (openNanos >= STEADY.toNanos()) handshakePauseMillis = 0;
        handshakePauseMillis = Math.clamp(2 * handshakePauseMillis, FIRST_MILLIS, ANSWERED_MILLIS);
        return handshakePauseMillis;
    }
}
