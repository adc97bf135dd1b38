package meridian.protocol.witness;

import java.util.List;
import java.util.function.Consumer;

/// Where a gateway keeps the last seconds of what its process has heard. Any thread may call it, and none waits.
public interface MinuteStore {
    /// See [Host#keepMinutes].
    void keep(byte[] page);

    /// Gives the reader, on any thread, the last pages of the gateway's earlier lives.
    void withEarlier(Consumer<List<byte[]>> reader);
}
