package meridian.protocol.port;

/// An [ObjectStore] could not be reached, or refused. It says nothing about what the store holds: a write that
/// failed may have happened.
public final class ObjectStoreException extends Exception {
    public ObjectStoreException(String message) {
        super(message);
    }

    public ObjectStoreException(String message, Throwable cause) {
        super(message, cause);
    }
}
