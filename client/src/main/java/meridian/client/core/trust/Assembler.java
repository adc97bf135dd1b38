package meridian.client.core.trust;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import meridian.client.core.port.Environment;
import meridian.client.core.port.SharedCertificates;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ClientMessage.Executed.Push;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import org.jspecify.annotations.Nullable;

/// Builds certificates from the OUTCOMEs and COMMITs that members push, and releases the results that came with them.
/// Any members will do, and one honest copy of the results, whichever statement it came with.
public final class Assembler {
    /// A height that the ledger has passed, and that has no certificate by now, is recovered by asking.
    private static final long PATIENCE_NANOS = 1_000_000_000;

    /// For a height above every certificate. Slow members may still be executing it, and no COMMIT is pushed twice.
    private static final long PATIENCE_AHEAD_NANOS = 5_000_000_000L;

    /// For each member, so that a liar fills only its own share. An honest one never holds more than a window.
    private static final long HELD_BYTES = 2L * Limits.WINDOW_BYTES;

    private static final int PROOF_BYTES = 768;

    /// Gets valid certificates, with proofs that a member claims are in them.
    public interface Listener {
        /// Whether anyone waits who takes an answer from an early certificate.
        boolean wantsEarly();

        void pushedEarly(Certificate<Outcome> certificate, List<BatchProof> proofs);

        void pushed(Certificate<Commit> certificate, List<BatchProof> proofs);
    }

    private record Position(long epoch, long height) {
        static Position of(Commit commit) {
            return new Position(commit.epoch(), commit.height());
        }
    }

    private record Held(String member, Push push, long bytes) {}

    private final class Round {
        final long openedNanos = loop.nanoTime();
        final List<Held> held = new ArrayList<>();
        final ResultTally<Commit> commits;
        final ResultTally<Outcome> outcomes;

        @Nullable
        Certificate<Outcome> early;

        Round(Committee committee) {
            commits = new ResultTally<>(unmetered, committee, shared, onForgery);
            outcomes = new ResultTally<>(unmetered, committee, shared, onForgery);
        }
    }

    private final Loop loop;
    private final Certificates certificates;
    private final Listener listener;
    private final Consumer<Peer.Node> onForgery;
    private final Map<Position, Round> rounds = new LinkedHashMap<>();
    private final Map<String, Long> heldBytes = new HashMap<>();

    /// Statements are checked when a later one arrives, so a [CheckBudget] would blame the wrong member for them.
    private final SigningDomain unmetered;

    private final SharedCertificates shared;

    public Assembler(
            Environment environment, Certificates certificates, Listener listener, Consumer<Peer.Node> onForgery) {
        this.loop = environment.loop();
        this.unmetered = environment.genesis().domain(environment.scheme());
        this.shared = environment.heap().process().certificates();
        this.certificates = certificates;
        this.listener = listener;
        this.onForgery = onForgery;
    }

    public boolean awaits(Commit commit) {
        return rounds.containsKey(Position.of(commit));
    }

    public void pushed(String sender, Push push) {
        Commit commit = push.signed().statement().commit();
        Committee committee = certificates.epochs().committeeOf(commit.epoch());
        if (committee == null || committee.seatOf(sender) != push.signed().seat() || !isInOffice(commit, committee))
            return;
        var known = certificates.at(commit.height());
        if (known != null) release(known, push);
        else count(sender, push, committee);
    }

    /// Settles a height, however its certificate was come by.
    public void certified(Certificate<Commit> certificate) {
        Round round = rounds.remove(Position.of(certificate.statement()));
        if (round == null) return;
        for (Held each : round.held) {
            forget(each);
            release(certificate, each.push);
        }
    }

    /// The committees under which it has counted are no longer those of their epochs.
    public void clear() {
        rounds.clear();
        heldBytes.clear();
    }

    public void expire() {
        for (var open = rounds.entrySet().iterator(); open.hasNext(); ) {
            var next = open.next();
            Round round = next.getValue();
            long ageNanos = loop.nanoTime() - round.openedNanos;
            if (ageNanos < PATIENCE_NANOS) return;
            if (next.getKey().height > certificates.height() && ageNanos < PATIENCE_AHEAD_NANOS) continue;
            open.remove();
            round.held.forEach(this::forget);
        }
    }

    private boolean isInOffice(Commit commit, Committee committee) {
        return certificates.epochs().committeeAt(commit.height()).epoch() == committee.epoch()
                && commit.height() >= committee.firstHeight()
                && commit.height() > certificates.restartHeight();
    }

    private void count(String sender, Push push, Committee committee) {
        long bytes = PROOF_BYTES;
        for (BatchProof proof : push.batches())
            bytes += PROOF_BYTES + proof.outcomes().size();
        if (heldBytes.getOrDefault(sender, 0L) + bytes > HELD_BYTES) return;
        heldBytes.merge(sender, bytes, Long::sum);
        var position = Position.of(push.signed().statement().commit());
        Round round = rounds.computeIfAbsent(position, _ -> new Round(committee));
        round.held.add(new Held(sender, push, bytes));
        if (push.signed().statement() instanceof Commit) {
            var certificate = round.commits.add(push.signed().as(Commit.class));
            if (certificate != null) certificates.add(certificate, false);
        } else if (position.height > certificates.height() && listener.wantsEarly()) {
            countEarly(round, push);
        }
    }

    private void countEarly(Round round, Push push) {
        if (round.early != null) {
            releaseEarly(round.early, push);
            return;
        }
        var certificate = round.outcomes.add(push.signed().as(Outcome.class));
        if (certificate == null) return;
        round.early = certificate;
        for (Held each : round.held) releaseEarly(certificate, each.push);
    }

    private void releaseEarly(Certificate<Outcome> certificate, Push push) {
        if (hasResultsOf(push, certificate.statement().commit())) listener.pushedEarly(certificate, push.batches());
    }

    private void release(Certificate<Commit> certificate, Push push) {
        if (hasResultsOf(push, certificate.statement())) listener.pushed(certificate, push.batches());
    }

    private static boolean hasResultsOf(Push push, Commit commit) {
        return !push.batches().isEmpty() && push.signed().statement().commit().equals(commit);
    }

    private void forget(Held each) {
        heldBytes.computeIfPresent(each.member, (_, bytes) -> bytes == each.bytes ? null : bytes - each.bytes);
    }
}
