package meridian.client.store;

import meridian.protocol.wire.Writable;

/// What a [Manifest] says of the files that it lists.
sealed interface BackupSummary extends Writable permits IndexSummary, SealedSummary {
    int bank();
}
