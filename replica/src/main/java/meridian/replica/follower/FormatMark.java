package meridian.replica.follower;

import meridian.protocol.genesis.NewForms;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.membership.MembershipState;
import meridian.replica.port.Platform;

/// Marks the data folder when the node first holds a state with the [NewForms], before anything of it is stored. Until
/// then the node can go back to the release before.
final class FormatMark implements FollowerListener {
    private final Platform platform;
    private volatile boolean isWritten;

    FormatMark(Platform platform) {
        this.platform = platform;
    }

    /// Any loop may call it.
    void cover(MembershipState state) {
        if (isWritten || !state.hasNewForms()) return;
        if (!platform.disk().list().contains(NewForms.FOLDER_MARK)) {
            platform.disk().open(NewForms.FOLDER_MARK).close();
        }
        platform.disk().sync();
        isWritten = true;
    }

    @Override
    public void restored(Restored state) {
        cover(state.membership());
    }

    @Override
    public void executed(ExecutedBlock block) {
        cover(block.membership());
    }
}
