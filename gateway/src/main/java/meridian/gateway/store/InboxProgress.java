package meridian.gateway.store;

import java.util.Locale;

/// Whether a gateway can take offers, and if not how far it has got.
///
/// @param done and `of` count what the stage says
public record InboxProgress(Stage stage, long done, long of) {
    public enum Stage {
        /// The bank has not used messages at this gateway.
        UNUSED,

        /// It opens its store, or waits to do so again after a failure.
        OPENING,

        /// It takes the rows of an earlier release's index.
        MIGRATING,

        /// It fetches the bytes of a backup.
        RESTORING,

        /// It reads the heights of the feed.
        READING,

        READY;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public InboxProgress(Stage stage) {
        this(stage, 0, 0);
    }

    /// Whether the bank uses messages here, and yet its offers are left to its other gateways.
    public boolean isBehind() {
        return stage != Stage.UNUSED && stage != Stage.READY;
    }
}
