package meridian.replica.follower;

import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.NewForms;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.membership.MembershipState;
import meridian.replica.port.Platform;

/// Marks the data folder when the node first holds a state with the [NewForms] or the [FourthRules], before anything of
/// it is stored. Until then the node can go back to the release before.
final class FormatMark implements FollowerListener {
    private final Platform platform;
    private volatile String written = "";

    FormatMark(Platform platform) {
        this.platform = platform;
    }

    /// Any loop may call it.
    void cover(MembershipState state) {
        String mark = state.hasFourthRules() ? FourthRules.FOLDER_MARK : NewForms.FOLDER_MARK;
        if (mark.equals(written) || !state.hasNewForms()) return;
        if (!platform.disk().list().contains(mark)) platform.disk().open(mark).close();
        platform.disk().sync();
        written = mark;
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
