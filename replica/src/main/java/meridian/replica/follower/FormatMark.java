package meridian.replica.follower;

import java.util.List;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.NewForms;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.membership.MembershipState;
import meridian.replica.port.Platform;

/// Marks the data folder when the node first holds a state of a later version of the rules, before anything of
/// it is stored. Until then the node can go back to the release before.
final class FormatMark implements FollowerListener {
    private final Platform platform;
    private volatile List<String> written = List.of();

    FormatMark(Platform platform) {
        this.platform = platform;
    }

    /// Any loop may call it.
    void cover(MembershipState state) {
        String mark = state.hasFourthRules() ? FourthRules.FOLDER_MARK : NewForms.FOLDER_MARK;
        List<String> marks = state.hasFifthRules() ? List.of(mark, FifthRules.FOLDER_MARK) : List.of(mark);
        if (marks.equals(written) || !state.hasNewForms()) return;
        for (String each : marks) {
            if (!platform.disk().list().contains(each))
                platform.disk().open(each).close();
        }
        platform.disk().sync();
        written = marks;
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
