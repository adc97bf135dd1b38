package meridian.protocol.witness;

import static java.util.Objects.requireNonNull;

import java.util.List;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.Offence;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;

/// Compares stray votes, OUTCOMEs and NULLIFYs with their signers' [LastVotes]. That catches a vote whose counterpart
/// the window
/// has forgotten, and one that never had a counterpart at its own height.
record VoteTracer(
        Loop loop,
        Frontier frontier,
        Window window,
        Dossiers dossiers,
        Charges charges,
        LastVotes lastVotes,
        Errands errands,
        Host host) {
    /// Asks about the strays whose signers have voted on since, or whose view is over.
    void traceDue() {
        for (Dossier dossier : dossiers.all()) {
            dossier.untracedVotes.removeIf(stray -> charges.covers(stray) || isForFinalBlock(stray));
            for (Signed<?> stray : List.copyOf(dossier.untracedVotes)) {
                Vote vote = requireNonNull(Offence.voteIn(stray.statement()));
                if (!lastVotes.hasLatelyPassed(vote, stray.seat()) && !isOver(vote)) continue;
                errands.add(dossier, stray, done -> {
                    dossier.untracedVotes.remove(stray);
                    trace(stray, vote, done);
                });
            }
            dossier.untracedNullifies.removeIf(charges::covers);
            for (Signed<?> stray : List.copyOf(dossier.untracedNullifies)) {
                errands.add(dossier.untracedNullifies, stray, done -> {
                    dossier.untracedNullifies.remove(stray);
                    charges.compare(stray, lastVotes.spannedBy((Nullify) stray.statement(), stray.seat()));
                    done.run();
                });
            }
        }
    }

    private void trace(Signed<?> stray, Vote vote, Runnable done) {
        Signed<Vote> last = lastVotes.inLineOf(vote, stray.seat());
        if (last == null || last.statement().height() <= vote.height()) {
            Misbehaviour conflict = last == null ? null : Misbehaviour.of(last, stray);
            if (conflict != null) charges.press(conflict);
            done.run();
            return;
        }
        host.descent(vote.height(), last.statement().height(), fork -> {
            if (fork != null && fork.offence(stray.statement(), last.statement()) != null) {
                loop.post(() -> charges.press(new Misbehaviour(stray, last, fork)));
            }
            done.run();
        });
    }

    /// It was a stray only because the host lagged.
    private boolean isForFinalBlock(Signed<?> stray) {
        Slot slot = window.find(Place.of(stray.statement()));
        return slot != null && slot.ownResult && slot.agrees(stray.statement());
    }

    private boolean isOver(Vote vote) {
        Commit latest = frontier.latest();
        return latest != null
                && (vote.epoch() < latest.epoch() || (vote.epoch() == latest.epoch() && vote.view() < frontier.view()));
    }
}
