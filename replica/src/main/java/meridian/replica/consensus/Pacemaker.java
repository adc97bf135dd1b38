package meridian.replica.consensus;

import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// Gathers the current view's NULLIFY votes into the opening of the next.
final class Pacemaker {
    private final SigningDomain domain;
    private final Committee committee;
    private final SigningGuard guard;
    private final Surroundings around;
    private final Consumer<Nullification> open;
    private final NavigableMap<Integer, Nullified> votes = new TreeMap<>();
    private @Nullable Nullified own;

    Pacemaker(
            SigningDomain domain,
            Committee committee,
            SigningGuard guard,
            Surroundings around,
            Consumer<Nullification> open) {
        this.domain = domain;
        this.committee = committee;
        this.guard = guard;
        this.around = around;
        this.open = open;
    }

    void enteredView() {
        votes.clear();
        own = null;
        // After a restart the stored vote must be sent and counted again.
        if (guard.hasNullified()) nullify();
    }

    Set<Integer> nullifiers() {
        return Collections.unmodifiableSet(votes.keySet());
    }

    void nullify() {
        guard.nullify(vote -> {
            around.broadcast(vote);
            around.post(() -> {
                if (vote.vote().statement().view() != guard.view()) return;
                own = vote;
                count(vote);
            });
        });
    }

    void resend() {
        if (own != null) around.broadcast(own);
    }

    void receive(Nullified vote) {
        Signed<Nullify> signed = vote.vote();
        if (signed.statement().view() == guard.view()
                && !votes.containsKey(signed.seat())
                && signed.isValid(domain, committee)
                && Nullification.provesLock(signed.statement(), vote.lock(), domain, committee)) {
            count(vote);
        }
    }

    private void count(Nullified vote) {
        votes.put(vote.vote().seat(), vote);
        if (votes.size() < committee.quorum()) return;
        Nullified highest = Collections.max(
                votes.values(), Comparator.comparing(n -> n.vote().statement().lock()));
        open.accept(
                new Nullification(votes.values().stream().map(Nullified::vote).toList(), highest.lock()));
    }
}
