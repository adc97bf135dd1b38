package meridian.client.store;

import meridian.protocol.crypto.Hash;

/// What a gateway backs up. Each has a folder of its own in the backup store, so that none waits for another, and
/// release 5.0.0 sees only the one that it knows.
public enum BackupSeries {
    /// The index of ids, with the evidence. It is in clear, since the ledger has all of it.
    IDS("gateways"),

    /// The views of the bank's store, and the parties of offers.
    TABLES("tables"),

    /// The waiting messages and the inbox's mark.
    KEPT("kept");

    private final String root;

    BackupSeries(String root) {
        this.root = root;
    }

    String label() {
        return root;
    }

    String folderOf(Hash ledger, int bank) {
        return root + "/" + ledger + "/" + bank;
    }
}
