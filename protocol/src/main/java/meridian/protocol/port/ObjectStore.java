package meridian.protocol.port;

import java.io.InputStream;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Named blobs outside the process's own disk. A name is made of letters, digits, `.`, `_` and `-`, with `/` between
/// its parts.
///
/// Any thread may call it. Every call blocks, perhaps for a minute or more, so none belongs on a loop that a payment
/// waits for. The store is not trusted: callers check what comes back against a hash or a signature of their own.
public interface ObjectStore extends AutoCloseable {
    /// The most names in a listing, which bounds the memory that a store can make a caller use.
    int MAX_LISTED = 1 << 17;

    /// Stores `size` bytes durably, in place of any object of that name. A reader sees the old object or the new.
    ///
    /// @param content opens the bytes from their beginning, once for each attempt
    void put(String name, long size, Supplier<InputStream> content) throws ObjectStoreException;

    /// Up to `maxLength` bytes from `offset` on: fewer if the object ends first, and null if there is no such
    /// object.
    byte @Nullable [] get(String name, long offset, int maxLength) throws ObjectStoreException;

    /// The full names of the objects directly in a folder such as `a/b`, in ascending order. A listing that cannot be
    /// had whole is a failure.
    List<String> list(String folder) throws ObjectStoreException;

    /// Removes an object if it exists.
    void delete(String name) throws ObjectStoreException;

    /// Says that the caller has stored objects here before, so that a store which looks unused may be the wrong one.
    default void expectObjects() {}

    @Override
    default void close() {}
}
