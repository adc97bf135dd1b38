package meridian.client.core.read;

import java.util.Set;
import meridian.client.GatewayState;
import meridian.client.core.failover.Letter;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.client.core.trust.Certificates;
import meridian.client.core.write.Tenure;
import meridian.protocol.agent.CurrentBranch;
import meridian.protocol.agent.CutOver;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.proof.Handover;
import org.jspecify.annotations.Nullable;

/// A gateway's part in a switch of the rules, which closes every bank's chain. Only this release can
/// open one again, so an earlier one pays nothing more. Nor may it by way of this one. From version 5 a restart
/// ceremony closes the chains too.
public final class Switchover {
    private final Certificates certificates;
    private final Tenure tenure;
    private final Rosters rosters;
    private final Agents agents;
    private @Nullable Guess guess;

    /// It stands until the view is as new, or a ceremony may have voided it.
    private record Guess(CurrentBranch branch, long restartHeight) {}

    public Switchover(Certificates certificates, Tenure tenure, Rosters rosters, Agents agents) {
        this.certificates = certificates;
        this.tenure = tenure;
        this.rosters = rosters;
        this.agents = agents;
        tenure.openOn(agents.view().branch());
        reviewHorizon();
    }

    /// An epoch that ends with no change of members is almost surely the switch, so a writer opens at once, and does
    /// not wait three round trips for the proof. A wrong guess costs one opening. It also puts it ahead of its
    /// spares.
    public void committeeChanged(Committee previous, Committee next) {
        boolean isSame = Set.copyOf(previous.members()).equals(Set.copyOf(next.members()));
        if (agents.view().fourth() != null) {
            // Under the last version that it knows, a switch can only be to rules that forbid it to open.
            int version = agents.view().fifth() == null ? FourthRules.VERSION : FifthRules.VERSION;
            if (isSame && tenure.rules().knows(version + 1)) guessBranch(previous);
            else if (isSame) rosters.poll();
            return;
        }
        if (isSame && tenure.state() == GatewayState.WRITING) reopenIfClosedAt(next.firstHeight() - 1);
        rosters.poll();
    }

    /// The switch to version 5 begins a branch, which the handover names.
    private void guessBranch(Committee ended) {
        Handover handover = certificates.epochs().endOf(ended.epoch());
        if (handover == null || certificates.epochs().wasRestartedSince(ended.epoch())) return;
        guess = new Guess(
                CurrentBranch.begunBy(handover.last().height(), handover.last().block()), certificates.restartHeight());
        tenure.openOn(branch());
        if (tenure.state() == GatewayState.WRITING)
            reopenIfClosedAt(handover.last().height());
        rosters.poll();
    }

    private long branch() {
        if (guess != null
                && (guess.restartHeight != certificates.restartHeight() || agents.isProvenAt(guess.branch.height())))
            guess = null;
        return guess == null ? agents.view().branch() : guess.branch.id();
    }

    public void review() {
        tenure.openOn(branch());
        reviewHorizon();
        CutOver cutOver = agents.view().cutOver();
        if (cutOver != null) reopenIfClosedAt(cutOver.latestHeight());
        if (agents.view().fourth() != null) return;
        // A spare is told of no blocks, and an earlier release's writer would go on replying while its callers wait.
        if (tenure.seeksWriter() && tenure.writes().callers().operations() > 0) rosters.poll();
    }

    /// Whether the writer may act on a spare's letter. What an earlier release forwards is signed only under an opening
    /// from before version 5.
    public boolean admits(Letter letter) {
        return !letter.isOfEarlierSpare()
                || (!letter.isOfOutdatedSpare() && tenure.openedOn() == BatchHeader.NO_BRANCH);
    }

    /// A switch ends an epoch, and any opening that is known here was applied in this one at the latest.
    private long beforeEpoch() {
        return certificates.epochs().current().firstHeight() - 1;
    }

    private void reviewHorizon() {
        if (agents.hasNewForms()) tenure.horizon().review();
        else if (rosters.isProven() && agents.isBeforeSwitch(beforeEpoch()))
            tenure.horizon().notInForce();
    }

    private void reopenIfClosedAt(long height) {
        Marker last = tenure.chain().marker();
        boolean isClosed = last.head().sequence() > 0
                && last.height() <= height
                && last.head().opening().equals(tenure.chain().lastOpening());
        boolean isOpeningAlready = tenure.opening() != null && tenure.state() != GatewayState.WRITING;
        if (isClosed && !isOpeningAlready && tenure.isLive())
            tenure.succeed(last.head().opening());
    }
}
