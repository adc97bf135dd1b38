package meridian.replica.storage;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.proof.History;
import org.jspecify.annotations.Nullable;

/// Follows blocks in order, each of which proves the result of the one before. So a certificate for the last proves
/// all.
public final class OneHistory {
    private @Nullable History below;

    /// Refuses a block that does not build on those so far.
    public void add(StoredBlock block) {
        History own = block.results().history();
        require(
                own.size() == block.height()
                        && (below == null || below.equals(own))
                        && own.root().equals(block.commit().historyRoot()),
                "the blocks are not one history");
        below = own.with(block.commit());
    }
}
