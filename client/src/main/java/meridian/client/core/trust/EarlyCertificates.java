package meridian.client.core.trust;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import meridian.client.core.port.EarlyStore;
import meridian.client.core.port.Environment;
import meridian.protocol.committee.Committee;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import org.jspecify.annotations.Nullable;

/// The early certificates on which callers were answered, each until a COMMIT certificate proves its height.
///
/// Members send OUTCOMEs to gateways alone, so this may be the only whole copy. It is synced before anyone is answered,
/// and a later life takes it up. One that is late is shown to the members, for whom it is a finalization.
public final class EarlyCertificates {
    private static final long LATE_NANOS = 1_000_000_000;

    /// By then its own COMMITs were lost, if a later height is certified.
    private static final long ASK_AFTER_NANOS = 200_000_000;

    private static final long ASK_TIMEOUT_NANOS = 5_000_000_000L;
    private static final int MAX_ASKING = 8;

    public interface Listener {
        /// The disk has failed.
        void failed(Throwable cause);

        /// The ledger has the same result, which these proofs are known to be in.
        void confirmed(Anchor anchor, List<BatchProof> proofs);

        /// No COMMIT certificate has followed in time.
        void unsettled(Certificate<Outcome> certificate);

        /// The ledger has another result at that height, or ended the epoch below it.
        void contradicted(Certificate<Outcome> certificate, Anchor anchor);

        /// A restart ceremony has left it out, so the answers from these proofs no longer hold.
        void voided(Certificate<Outcome> certificate, List<BatchProof> proofs);
    }

    private static final class Held {
        final Certificate<Outcome> certificate;
        final long sinceNanos;
        final List<BatchProof> proofs = new ArrayList<>(2);
        /// The answers that wait for its sync, or null after that.
        @Nullable
        List<Runnable> unsynced;

        boolean isLate;
        boolean isAsked;
        boolean isContradicted;

        Held(Certificate<Outcome> certificate, long sinceNanos) {
            this.certificate = certificate;
            this.sinceNanos = sinceNanos;
        }

        Commit commit() {
            return certificate.statement().commit();
        }
    }

    private final Environment environment;
    private final Loop loop;
    private final EarlyStore store;
    private final Certificates certificates;
    private final Floor floor;
    private final AnswerGate gate;
    private final Queries queries;
    private final Listener listener;
    private final TreeMap<Long, Held> byHeight = new TreeMap<>();
    private int asking;

    public EarlyCertificates(
            Environment environment,
            Certificates certificates,
            Floor floor,
            AnswerGate gate,
            Queries queries,
            Listener listener) {
        this.environment = environment;
        this.loop = environment.loop();
        this.store = environment.store().early();
        this.certificates = certificates;
        this.floor = floor;
        this.gate = gate;
        this.queries = queries;
        this.listener = listener;
        for (var certificate : store.all()) hold(certificate, loop.nanoTime() - LATE_NANOS);
    }

    /// Takes a valid certificate and a new proof that is in it, and runs `answer` once the certificate is on disk.
    /// While the store is full or slow, callers are left to the COMMIT certificate.
    public void keep(Certificate<Outcome> certificate, BatchProof proof, Runnable answer) {
        Held held = byHeight.get(certificate.statement().height());
        if (held == null) {
            gate.foresee(certificate.statement().height());
            held = store(certificate, loop.nanoTime());
        }
        if (held == null || !held.commit().equals(certificate.statement().commit())) return;
        held.proofs.add(proof);
        floor.give(held.commit().height());
        if (held.unsynced == null) answer.run();
        else held.unsynced.add(answer);
    }

    /// Takes one that the bank's writer has found late.
    public void adopt(Certificate<Outcome> certificate) {
        Commit commit = certificate.statement().commit();
        Committee committee = certificates.epochs().current();
        boolean isNews = commit.height() > certificates.height() && !holds(commit.height());
        if (isNews
                && commit.epoch() == committee.epoch()
                && commit.height() >= committee.firstHeight()
                && certificate.isValid(certificates.epochs().domain(), committee))
            store(certificate, loop.nanoTime() - LATE_NANOS);
    }

    private @Nullable Held store(Certificate<Outcome> certificate, long sinceNanos) {
        var synced = store.add(certificate);
        if (synced == null) return null;
        Held held = hold(certificate, sinceNanos);
        var answers = new ArrayList<Runnable>(2);
        held.unsynced = answers;
        var _ = synced.whenComplete((_, failure) -> loop.post(() -> {
            if (failure != null) {
                listener.failed(failure);
            } else if (held.equals(byHeight.get(held.commit().height())) && !held.isContradicted) {
                held.unsynced = null;
                answers.forEach(Runnable::run);
            }
        }));
        return held;
    }

    public int count() {
        return byHeight.size();
    }

    /// Those from this height on whose COMMIT certificates are late, and which nothing contradicts. The highest is
    /// first.
    public List<Certificate<Outcome>> lateFrom(long height) {
        return byHeight.tailMap(height, true).reversed().values().stream()
                .filter(held -> held.isLate
                        && !held.isContradicted
                        && held.commit().epoch() == certificates.epochs().epoch())
                .map(held -> held.certificate)
                .toList();
    }

    /// Whether it has a proof for the same batch, as it does after the first of all members' copies.
    public boolean hasProofLike(BatchProof proof) {
        Held held = byHeight.get(proof.result().height());
        if (held == null) return false;
        for (BatchProof kept : held.proofs) {
            if (kept.result().batch().equals(proof.result().batch())) return true;
        }
        return false;
    }

    public boolean holds(long height) {
        return byHeight.containsKey(height);
    }

    public void certified(Certificate<Commit> certificate) {
        store.keepIfNewest(certificate);
        Held held = byHeight.get(certificate.statement().height());
        if (held != null) compare(held, Anchor.of(certificate));
    }

    /// An epoch has ended, perhaps by a ceremony that settles what was contradicted.
    public void committeeChanged() {
        for (Held held : List.copyOf(byHeight.values())) {
            held.isContradicted = false;
            Anchor end = endBelow(held);
            if (end != null) compare(held, end);
        }
    }

    /// A restart has replaced the committees after this epoch.
    public void overruled(long epoch) {
        for (Held held : List.copyOf(byHeight.values())) {
            if (held.commit().epoch() > epoch) voided(held);
        }
    }

    public void tick() {
        long now = loop.nanoTime();

        for (Held held : List.copyOf(byHeight.values())) {
            if (now - held.sinceNanos < ASK_AFTER_NANOS) continue;
            if (!held.isLate && now - held.sinceNanos >= LATE_NANOS && canBeJudged(held)) {
                // Reads and the witness take a late one on trust.
                if (isOfOverruledCommittee(held)) {
                    voided(held);
                    continue;
                }
                held.isLate = true;
                listener.unsettled(held.certificate);
            }
            if (!held.isContradicted && !held.isAsked) settle(held);
        }
    }

    /// Shows the highest that is late, which decides all below it.
    public void present() {
        for (Held held :
                byHeight.tailMap(certificates.height(), false).reversed().values()) {
            if (!held.isLate) continue;
            var members = Nodes.peersOf(certificates.epochs().current());
            environment.network().broadcast(members, new ClientMessage.Present(held.certificate));
            return;
        }
    }

    private Held hold(Certificate<Outcome> certificate, long sinceNanos) {
        var held = new Held(certificate, sinceNanos);
        byHeight.put(held.commit().height(), held);
        floor.heldEarly(byHeight.lastKey());
        return held;
    }

    private void settle(Held held) {
        long height = held.commit().height();
        Anchor end = endBelow(held);
        if (end != null) compare(held, end);
        else if (height <= certificates.height() && asking < MAX_ASKING) ask(held, height);
    }

    private void ask(Held held, long height) {
        held.isAsked = true;
        asking++;
        var _ = queries.ask(
                        new Question.ResultAt(height),
                        Nodes.Route.TAIL,
                        loop.nanoTime() + ASK_TIMEOUT_NANOS,
                        (finding, anchor) -> finding instanceof Finding.ResultAt
                                        && anchor.commit().height() == height
                                ? anchor
                                : null)
                .whenComplete((anchor, _) -> loop.post(() -> {
                    held.isAsked = false;
                    asking--;
                    if (anchor != null) compare(held, anchor);
                }));
    }

    /// The end of its epoch, if that has come without it.
    private @Nullable Anchor endBelow(Held held) {
        Handover end = certificates.epochs().endOf(held.commit().epoch());
        return end == null || end.last().height() > held.commit().height() ? null : Anchor.of(end.certificate());
    }

    private void compare(Held held, Anchor anchor) {
        Commit early = held.commit();
        if (!held.equals(byHeight.get(early.height())) || held.isContradicted) return;
        if (anchor.commit().equals(early)) {
            release(early.height());
            listener.confirmed(anchor, held.proofs);
        } else if (certificates.epochs().wasRestartedSince(early.epoch()) || isOfOverruledCommittee(held)) {
            voided(held);
        } else {
            // It stays in the store, for the ceremony.
            held.isContradicted = true;

            Anchor end = endBelow(held);
            listener.contradicted(held.certificate, end == null ? anchor : end);
        }
    }

    /// One from an earlier life may be of an epoch that this life has yet to hear of. That will not come once an
    /// earlier epoch has passed its time.
    private boolean canBeJudged(Held held) {
        Certificate<Commit> newest = certificates.at(certificates.height());
        return certificates.epochs().committeeOf(held.commit().epoch()) != null
                || (newest != null
                        && newest.statement().timeMillis() > held.commit().timeMillis());
    }

    /// One from an earlier life may be.
    private boolean isOfOverruledCommittee(Held held) {
        EpochChain epochs = certificates.epochs();
        Committee committee = epochs.committeeOf(held.commit().epoch());
        return certificates.restartHeight() > 0
                && (committee == null || !held.certificate.isValid(epochs.domain(), committee));
    }

    private void voided(Held held) {
        listener.voided(held.certificate, held.proofs);
        release(held.commit().height());
    }

    private void release(long height) {
        byHeight.remove(height);
        store.remove(height);
        floor.heldEarly(byHeight.isEmpty() ? 0 : byHeight.lastKey());
    }
}
