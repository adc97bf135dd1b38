package meridian.testkit.simulation;

import meridian.protocol.agent.AgentRecords;
import meridian.protocol.agent.CutOver;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.NewForms;
import meridian.replica.membership.MembershipState;
import org.jspecify.annotations.Nullable;

/// A switch of the rules that shuts the release before it out.
public enum Switch {
    THIRD(NewForms.RULES, NewForms.FOLDER_MARK),
    FOURTH(FourthRules.VERSION, FourthRules.FOLDER_MARK),
    FIFTH(FifthRules.VERSION, FifthRules.FOLDER_MARK);

    public final int rules;
    final String folderMark;

    Switch(int rules, String folderMark) {
        this.rules = rules;
        this.folderMark = folderMark;
    }

    public boolean isIn(MembershipState state) {
        AgentRecords agents = state.agents();
        return agents != null && partOf(agents.cutOver()) != null;
    }

    /// Null if this switch is not among them.
    public @Nullable CutOver partOf(@Nullable CutOver all) {
        if (all == null) return null;
        CutOver.Fifth fifth = all.fifth();
        return switch (this) {
            case THIRD -> all;
            case FOURTH -> all.fourth();
            case FIFTH -> fifth == null ? null : new CutOver(fifth.height(), fifth.timeMillis());
        };
    }
}
