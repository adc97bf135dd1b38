package meridian.protocol.witness;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Convictions;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Statement;
import org.jspecify.annotations.Nullable;

/// Follows up early certificates that no result confirms. Unlike a COMMIT, an OUTCOME that contradicts a result is no
/// offence, so such a fork convicts only through the records that its signers keep.
///
/// A gateway shows such certificates to the members in each round, and they pass one of each gateway's on. A node that
/// cannot confirm one shows its own newest decision of that epoch, and looks for [Convictions] among all that it is
/// shown. In a calm run there are none, and a round does nothing.
final class Inquest {
    /// How many certificates anyone but a member may show at once.
    static final int SHOWN_EACH_ROUND = 16;

    private final Loop loop;
    private final Frontier frontier;
    private final Window window;
    private final Charges charges;
    private final Errands errands;
    private final Gossip gossip;
    private final Host host;
    private final Docket docket;

    /// A gateway's own, in the order in which they are to be shown.
    private final Deque<Certificate<Outcome>> own = new ArrayDeque<>();

    /// The host's newest decision in each epoch under inquiry, as of the last round.
    private List<Certificate<?>> kept = List.of();

    Inquest(
            Loop loop,
            Frontier frontier,
            Window window,
            Charges charges,
            Senders senders,
            Errands errands,
            Gossip gossip,
            Host host) {
        this.loop = loop;
        this.frontier = frontier;
        this.window = window;
        this.charges = charges;
        this.errands = errands;
        this.gossip = gossip;
        this.host = host;
        docket = new Docket(charges, senders);
    }

    void unsettled(Certificate<Outcome> certificate) {
        if (!own.contains(certificate)) own.addLast(certificate);
    }

    void settled(Commit result) {
        own.removeIf(early -> early.statement().commit().equals(result));
    }

    void heard(Peer from, List<Certificate<?>> decisions) {
        docket.heard(from, decisions);
    }

    void round() {
        own.removeIf(early -> isSettled(early.statement()));
        var held = new LinkedHashMap<Statement, Certificate<?>>();
        own.forEach(early -> held.put(early.statement(), early));
        forkedEarly().forEach(early -> held.put(early.statement(), early));
        Map<Peer, List<Certificate<?>>> open = docket.select(this::isOpen, held);
        Set<Long> epochs =
                new TreeSet<>(held.keySet().stream().map(Statement::epoch).toList());
        kept = kept.stream()
                .filter(decision -> epochs.contains(decision.statement().epoch()))
                .toList();
        if (!epochs.isEmpty()) {
            show(open);
            addDecisionsOfMembers(epochs, held);
            List<Certificate<?>> decisions = List.copyOf(held.values());
            if (charges.standingFork() == null) findFork(decisions);
            errands.add(this, this, done -> inquire(epochs, decisions, done));
        }
        docket.endRound(held);
    }

    /// A member's own comes first in what it shows. Any others could only make the host read its disk for nothing.
    private void addDecisionsOfMembers(Set<Long> epochs, Map<Statement, Certificate<?>> held) {
        var heard = new HashSet<Map.Entry<Peer, Long>>();
        var _ = docket.select(
                (from, statement) -> epochs.contains(statement.epoch())
                        && from instanceof Peer.Node(String name)
                        && requireNonNull(charges.epochs().committeeOf(statement.epoch()))
                                        .seatOf(name)
                                != Committee.NO_SEAT
                        && heard.add(Map.entry(from, statement.epoch())),
                held);
    }

    private Stream<Certificate<?>> forkedEarly() {
        LedgerFork fork = charges.standingFork();
        return fork == null
                ? Stream.empty()
                : Stream.<Certificate<?>>of(fork.one(), fork.other())
                        .filter(certificate -> certificate.statement() instanceof Outcome);
    }

    /// One at a height that the window has forgotten waits for the host's result, or every old certificate would be
    /// open.
    private boolean isOpen(Peer from, Statement statement) {
        if (!(statement instanceof Outcome outcome) || isSettled(outcome)) return false;
        Handover end = charges.epochs().endOf(outcome.epoch());
        if (end != null && end.last().height() <= outcome.height()) return true;
        if (!frontier.isForgotten(Place.of(outcome), window)) return true;
        errands.recall(from, outcome.height());
        return false;
    }

    private boolean isSettled(Outcome outcome) {
        Slot slot = window.find(Place.of(outcome));
        return (slot != null && slot.ownResult && outcome.commit().equals(slot.result))
                || charges.epochs().wasRestartedSince(outcome.epoch());
    }

    /// A gateway's highest certificate conflicts with all that the others on its chain do, so that one goes first, and
    /// is the one that a member passes on.
    private void show(Map<Peer, List<Certificate<?>>> open) {
        var shown = new LinkedHashSet<Certificate<?>>(kept);
        own.stream()
                .max(Comparator.comparingLong(early -> early.statement().height()))
                .ifPresent(shown::add);
        for (int left = own.size(); left > 0 && shown.size() < SHOWN_EACH_ROUND; left--) {
            shown.add(own.getFirst());
            own.addLast(own.removeFirst());
        }
        open.forEach((peer, certificates) -> {
            if (peer instanceof Peer.Gateway) shown.add(certificates.getFirst());
        });
        if (!shown.isEmpty())
            gossip.show(shown.stream().limit(EvidenceMessage.MAX_DECISIONS).toList());
    }

    private void findFork(List<Certificate<?>> decisions) {
        var byHeight = new HashMap<Long, Certificate<Outcome>>();
        for (Certificate<?> decision : decisions) {
            if (!(decision.statement() instanceof Outcome outcome)) continue;
            var early = new Certificate<>(outcome, decision.signatures());
            Certificate<? extends Result> rival = byHeight.putIfAbsent(outcome.height(), early);
            if (rival == null || !LedgerFork.separates(outcome, rival.statement())) rival = committedAgainst(outcome);
            if (rival != null) charges.expose(new LedgerFork(early, rival));
        }
    }

    private @Nullable Certificate<Commit> committedAgainst(Outcome outcome) {
        EpochChain epochs = charges.epochs();
        if (epochs.endOf(outcome.epoch()) instanceof Handover.Certified(var end)
                && LedgerFork.separates(outcome, end.statement())) return end;
        Slot slot = window.find(Place.of(outcome));
        if (slot == null || slot.result == null || slot.result.equals(outcome.commit())) return null;
        Certificate<Commit> certificate =
                slot.certificate(epochs.domain(), requireNonNull(epochs.committeeOf(outcome.epoch())));
        if (certificate == null && slot.mayRecallCertificate()) errands.recall(this, outcome.height());
        return certificate;
    }

    private void inquire(Set<Long> epochs, List<Certificate<?>> decisions, Runnable done) {
        long lowest = Stream.concat(decisions.stream(), kept.stream())
                .mapToLong(decision -> Place.of(decision.statement()).height())
                .min()
                .orElseThrow();
        host.withRecords(lowest, (records, log) -> {
            var newest = new ArrayList<Certificate<?>>();
            var proofs = new ArrayList<Misbehaviour>();
            for (long epoch : epochs) {
                var all = new ArrayList<>(decisions);
                all.removeIf(decision -> decision.statement().epoch() != epoch);
                Certificate<?> decision = records.decision(epoch);
                if (decision != null) {
                    newest.add(decision);
                    all.add(decision);
                }
                proofs.addAll(Convictions.among(all, records, log));
            }
            loop.post(() -> {
                kept = newest;
                proofs.forEach(charges::press);
            });
            done.run();
        });
    }
}
