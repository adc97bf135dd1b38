package meridian.client.core.write;

import meridian.client.GatewayState;
import meridian.protocol.crypto.Hash;

/// Where one life of a gateway stands, with what is known only there.
sealed interface Phase {
    GatewayState state();

    /// It would write, and has sent no opening yet.
    ///
    /// @param insists it opens whether or not another gateway writes
    record Preparing(boolean insists) implements Phase {
        @Override
        public GatewayState state() {
            return GatewayState.OPENING;
        }
    }

    /// Its opening is sent, and not yet in its index.
    ///
    /// @param insists it opens again if another's opening is applied first
    record Opening(Hash opening, boolean insists) implements Phase {
        @Override
        public GatewayState state() {
            return GatewayState.OPENING;
        }
    }

    /// Its opening is the last in its index.
    ///
    /// @param isDoubted the ledger has shown another gateway's work, which this one has yet to fetch
    record Writing(Hash opening, boolean isDoubted) implements Phase {
        @Override
        public GatewayState state() {
            return GatewayState.WRITING;
        }
    }

    /// It leaves the writing to another gateway.
    record Following(boolean wasWriter) implements Phase {
        @Override
        public GatewayState state() {
            return wasWriter ? GatewayState.SUPERSEDED : GatewayState.SPARE;
        }
    }

    /// It is halted or stopped.
    record Ended(GatewayState state) implements Phase {}
}
