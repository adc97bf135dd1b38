package meridian.protocol.crypto;

/// The device that holds a key did not sign. Nothing signed has left it, and a later attempt may succeed.
public final class KeyUnavailableException extends RuntimeException {
    public KeyUnavailableException(String detail) {
        super("key_unavailable: " + detail);
    }
}
