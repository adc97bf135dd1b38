package meridian.gateway.mirror;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/// A bank's folder in the backup store, which stands in for a twin. Calls take effect in their order. A future
/// completes on any thread, and fails if the store does.
public interface ChunkVault {
    /// Of a gateway that has no backup store.
    ChunkVault NONE = new ChunkVault() {
        @Override
        public CompletableFuture<Boolean> put(String name, byte[] content) {
            return CompletableFuture.completedFuture(false);
        }

        @Override
        public CompletableFuture<List<String>> list() {
            return CompletableFuture.completedFuture(List.of());
        }

        @Override
        public CompletableFuture<byte[]> get(String name) {
            return CompletableFuture.completedFuture(new byte[0]);
        }

        @Override
        public void delete(String name) {}
    };

    /// Completes with false, and stores nothing, if the backup store is no second disk.
    ///
    /// @param content is always the same for a name
    CompletableFuture<Boolean> put(String name, byte[] content);

    CompletableFuture<List<String>> list();

    /// Gives no bytes if it is gone or cannot be opened.
    CompletableFuture<byte[]> get(String name);

    void delete(String name);
}
