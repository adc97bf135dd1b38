package meridian.client.core.write;

import meridian.client.ClientSettings;
import meridian.protocol.crypto.Hash;

/// Whether the bank's writer knows of this gateway, and so asks it before [FirstAnswers] calls an outcome new. Settings
/// that state the number of gateways are the bank's word for that. Without it, a gateway that knows itself to be one
/// of several shows no outcome until the last opening's writer has answered its letter, or that opening is its own.
final class Introduction {
    private final ClientSettings settings;
    private final Untold untold;
    private Hash acquainted = Hash.ZERO;
    private long firstSeenLength = Long.MAX_VALUE;
    private boolean sawAnotherWrite;

    Introduction(ClientSettings settings, Untold untold) {
        this.settings = settings;
        this.untold = untold;
    }

    /// The life with this opening is this gateway's own, or has answered it.
    void madeTo(Hash opening) {
        acquainted = opening;
    }

    /// The ledger has shown how long the chain is, before this gateway has signed anything.
    void sawLength(long length) {
        firstSeenLength = Math.min(firstSeenLength, length);
        sawAnotherWrite |= length > firstSeenLength;
    }

    /// The ledger has shown another's opening, since this gateway sent its own.
    void sawRival() {
        sawAnotherWrite = true;
    }

    boolean isNeeded() {
        return settings.gateways() == 0 && (settings.spare() || untold.hasTwin() || sawAnotherWrite);
    }

    boolean isMadeTo(Hash opening) {
        return opening.equals(acquainted) || opening.equals(Hash.ZERO);
    }
}
