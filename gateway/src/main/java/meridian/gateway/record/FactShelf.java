package meridian.gateway.record;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// Where the facts are kept, and copied between twins. Any thread may call it.
public interface FactShelf {
    /// A fact in its bytes, and where it is kept.
    record Shelved(Bytes place, byte[] fact) {}

    /// It does not wait.
    void put(long keepUntilMs, byte[] fact);

    /// Completes once all that was put would survive a loss of power. It fails while the store does.
    CompletableFuture<?> flush();

    /// Like [#put] and [#flush], and then it waits a moment for a second disk to have these facts, and says if one has.
    CompletableFuture<Boolean> putTwice(long keepUntilMs, List<byte[]> facts);

    /// It may wait for the disk. Null if the fact has run out or is lost.
    byte @Nullable [] read(Bytes place);

    /// Whether it has all that its twins and the backups had when it started.
    boolean isWhole();
}
