package meridian.replica.consensus;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import meridian.protocol.chain.Opening;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Nullification;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// Gathers NULLIFY votes. Any quorum of them ends the view, but not every quorum can open the next. So each member
/// signs one for the view that it has left, and the opener goes on gathering them until its view has begun.
final class Pacemaker {
    private final SigningDomain domain;
    private final Committee committee;
    private final SigningGuard guard;
    private final BlockTree tree;
    private final Surroundings around;
    private final Consumer<Nullification> moveOn;
    private long view;
    private NavigableMap<Integer, Nullified> votes = new TreeMap<>();
    private NavigableMap<Integer, Nullified> votesOfLastView = new TreeMap<>();
    private List<Opening> openings = List.of();

    /// The last view for which this process has asked the guard for a NULLIFY.
    private long signedView;

    private @Nullable Nullified own;

    Pacemaker(
            SigningDomain domain,
            Committee committee,
            SigningGuard guard,
            BlockTree tree,
            Surroundings around,
            Consumer<Nullification> moveOn) {
        this.domain = domain;
        this.committee = committee;
        this.guard = guard;
        this.tree = tree;
        this.around = around;
        this.moveOn = moveOn;
    }

    void enteredView() {
        votesOfLastView = guard.view() == view + 1 ? votes : new TreeMap<>();
        votes = new TreeMap<>();
        view = guard.view();
        findOpenings();
        // After a restart the stored vote must be sent and counted again.
        if (guard.hasNullified()) nullify();
        else if (awaitsOpening() && signedView < view - 1) guard.nullifyLeft(this::cast);
    }

    Set<Integer> nullifiers() {
        return Collections.unmodifiableSet(votes.keySet());
    }

    /// Those with which this node could open the view, in the order in which to try them.
    List<Opening> openings() {
        return awaitsOpening() ? openings : List.of();
    }

    void nullify() {
        signedView = view;
        guard.nullify(this::cast);
    }

    /// Runs on the journal's loop.
    private void cast(Nullified vote) {
        around.broadcast(vote);
        around.post(() -> {
            own = vote;
            if (wants(vote)) count(vote);
        });
    }

    void resend() {
        if (own != null && (viewOf(own) == view || (viewOf(own) == view - 1 && awaitsOpening()))) around.broadcast(own);
    }

    void receive(Nullified vote) {
        if (wants(vote) && vote.isValid(domain, committee, tree::hasPropose)) count(vote);
    }

    private boolean wants(Nullified vote) {
        int seat = vote.vote().seat();
        if (viewOf(vote) == view) return !votes.containsKey(seat);
        return viewOf(vote) == view - 1 && isOpener() && awaitsOpening() && !votesOfLastView.containsKey(seat);
    }

    private void count(Nullified vote) {
        if (viewOf(vote) == view) {
            votes.put(vote.vote().seat(), vote);
            if (votes.size() >= committee.quorum()) moveOn.accept(Candidates.nullificationOf(votes.values()));
        } else {
            votesOfLastView.put(vote.vote().seat(), vote);
            findOpenings();
            around.changed();
        }
    }

    private void findOpenings() {
        openings = isOpener() ? Candidates.among(votesOfLastView.values(), committee.quorum()) : List.of();
    }

    private boolean isOpener() {
        return committee.member(committee.leaderSeat(view)).votingKey().equals(guard.key());
    }

    /// A view that was entered on a notarization has begun elsewhere.
    private boolean awaitsOpening() {
        return guard.nullification() != null && guard.chain() == null && !guard.hasNullified();
    }

    private static long viewOf(Nullified vote) {
        return vote.vote().statement().view();
    }
}
