package meridian.protocol.witness;

import meridian.protocol.committee.Committee;
import meridian.protocol.evidence.Offence;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Where the host's ledger stands, which tells the statements that can affect it from those at invented views and
/// heights. A liar can sign any number of the second kind, but only a few of the first without convicting itself.
final class Frontier {
    /// Far more blocks than are ever in flight.
    private static final int NEAR_HEIGHTS = 512;

    private @Nullable Commit latest;
    private long latestView = 1;
    private long viewEpoch;

    /// The host's highest result.
    @Nullable
    Commit latest() {
        return latest;
    }

    long view() {
        return latestView;
    }

    void advance(Commit result, long view) {
        if (latest == null || result.height() > latest.height()) latest = result;
        if (view != Slot.UNKNOWN_VIEW) reach(result.epoch(), view);
    }

    /// A block of this view is final.
    void reach(long epoch, long view) {
        if (epoch < viewEpoch || (epoch == viewEpoch && view < latestView)) return;
        viewEpoch = epoch;
        latestView = view;
    }

    /// Whether the host may have a result there that the window lacks.
    boolean isForgotten(Place place, Window window) {
        if (latest == null || place.height() <= 0 || place.height() > latest.height()) return false;
        Slot slot = window.find(place);
        return slot == null || !slot.ownResult;
    }

    /// Whether the members are voting about here, allowing for f failed leaders in a row.
    boolean isNear(Statement statement, Committee committee) {
        long height = latest == null ? 0 : latest.height();
        long view = statement.epoch() > viewEpoch ? 1 : latestView;
        long nearViews = committee.faults() + 1L;
        return switch (statement) {
            case Vote vote ->
                Math.abs(vote.view() - view) <= nearViews && Math.abs(vote.height() - height) <= NEAR_HEIGHTS;
            case Outcome outcome -> isNear(outcome.asVote(), committee);
            case Commit commit -> Math.abs(commit.height() - height) <= NEAR_HEIGHTS;
            case Nullify nullify -> Math.abs(nullify.view() - view) <= nearViews;
        };
    }

    /// Whether the statement stands where its signer's part in deciding the slot's result would.
    static boolean isDecisive(Signed<?> signed, Slot slot) {
        if (slot.result == null) return false;
        Vote vote = Offence.voteIn(signed.statement());
        if (vote == null) return true;
        return slot.view != Slot.UNKNOWN_VIEW && vote.view() == slot.view;
    }
}
