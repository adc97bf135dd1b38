package meridian.protocol.witness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.EvidenceMessage.Acknowledge;
import meridian.protocol.message.EvidenceMessage.Dispute;
import meridian.protocol.message.EvidenceMessage.Marks;
import meridian.protocol.message.EvidenceMessage.Report;
import meridian.protocol.message.EvidenceMessage.ResultDigest;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.Receiver;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// Makes any two conflicting signatures meet, whoever each was shown to.
///
/// Of two statements that conflict, at least one is a *stray*: it does not agree with the certified result of its
/// height, that height has no result, or it is a NULLIFY or the end of an epoch. So a witness keeps everything for a
/// while, unchecked, and checks and passes on only the strays. In a calm run there are none. Each witness that hears of
/// a stray compares it with what it keeps and passes it on in turn, so no relay can hide one.
///
/// That assumes that all hosts believe the same results. To expose a fork, witnesses also report digests of their
/// results, and answer one that differs with the COMMITs that they hold.
///
/// Every public method may be called from any thread.
public final class Witness implements Receiver {
    private static final Duration RESULT_PERIOD = Duration.ofSeconds(1);

    private final Loop loop;
    private final Network network;
    private final WitnessSettings settings;
    private final Frontier frontier = new Frontier();
    private final Inbox inbox;
    private final Window window;
    private final Dossiers dossiers;
    private final Charges charges;
    private final Intake intake;
    private final Examiner examiner;
    private final Tracer tracer;
    private final Gossip gossip;

    private final List<Commit> unreported = new ArrayList<>();
    private final Set<Peer> disputedLately = new HashSet<>();
    private boolean mustReportNow;
    private volatile List<Peer.Node> members;

    /// It reports to the committee until `follow` names others.
    ///
    /// @param session differs in each life of the process
    /// @param stored what the host was given through [Host#proved] before. [Host#halted] is called from here if
    ///     they halt it, so that the host knows before it does anything else
    public Witness(
            Loop loop,
            Network network,
            WitnessSettings settings,
            long session,
            EpochChain epochs,
            List<Charge> stored,
            Host host) {
        this.loop = loop;
        this.network = network;
        this.settings = settings;
        members = members(epochs);
        inbox = new Inbox(loop, settings.gather(), this::isMember, this::reportIfUrgent);
        window = new Window(settings, new Shares(this::isMember));
        dossiers = new Dossiers(settings.straysPerSecond());
        gossip = new Gossip(network, session, settings.reportsEveryResult());
        charges = new Charges(epochs, host, proof -> {
            gossip.proofs.add(proof, loop.nanoTime());
            mustReportNow = true;
        });
        examiner = new Examiner(
                settings,
                frontier,
                window,
                dossiers,
                charges,
                host,
                stray -> gossip.strays.add(stray, loop.nanoTime()));
        intake = new Intake(frontier, window, dossiers, charges, host, this::hasten, loop.nanoTime());
        tracer = new Tracer(loop, window, dossiers, charges, host);
        gossip.address(members);
        charges.restore(stored);
    }

    public void start() {
        loop.every(settings.tick(), this::tick);
        loop.every(RESULT_PERIOD, this::reportResults);
    }

    /// For a gateway, which reports to the committee.
    public void follow(EpochChain epochs) {
        follow(epochs, members(epochs));
    }

    public void follow(EpochChain epochs, List<Peer.Node> audience) {
        inbox.add(() -> {
            boolean news = epochs.epoch() > charges.epochs().epoch();
            charges.follow(epochs);
            members = members(charges.epochs());
            // A handover is no message's statement, and may be the only place where a liar has signed the true end.
            Handover newest = news ? epochs.endOf(epochs.epoch() - 1) : null;
            if (newest != null) file(newest.certificate().signed(), null);
            gossip.address(audience);
        });
    }

    /// The host believes this result, but does not know its block.
    public void settled(Commit result) {
        settled(result, Slot.UNKNOWN_VIEW);
    }

    /// The host has executed a block of this view.
    public void settled(Commit result, long view) {
        inbox.add(() -> {
            intake.settle(result, view, loop.nanoTime());
            if (settings.reportsEveryResult()) unreported.add(result);
        });
    }

    /// The host has found an offence that takes more than the statements to see.
    public void accuse(Misbehaviour proof) {
        inbox.add(() -> charges.press(proof));
    }

    /// Answers [Host#recall].
    public void recalled(Commit result, @Nullable Certificate<Commit> certificate) {
        inbox.add(() -> {
            intake.settle(result, Slot.UNKNOWN_VIEW, loop.nanoTime());
            if (certificate != null) file(certificate.signed(), null);
        });
    }

    @Override
    public void receive(Peer from, Message message) {
        List<Signed<?>> statements = message.statements();
        if (message instanceof EvidenceMessage) {
            inbox.offer(
                    from,
                    Math.max(sizeOf(statements), Math.max(Shares.STATEMENT_BYTES, 2L * message.encoded().length)),
                    () -> {
                        file(statements, from);
                        if (message instanceof Report report) read(from, report);
                        if (message instanceof Acknowledge(Marks upTo))
                            gossip.acknowledged(from, upTo, loop.nanoTime());
                    });
        } else if (!statements.isEmpty()) {
            // The message itself may be megabytes of blocks, so the task must not hold on to it.
            inbox.offer(from, sizeOf(statements), () -> file(statements, from));
        }
    }

    private static long sizeOf(List<Signed<?>> statements) {
        long bytes = 0;
        for (Signed<?> signed : statements) bytes += Shares.bytesOf(signed);
        return bytes;
    }

    private boolean isMember(Peer peer) {
        return peer instanceof Peer.Node node && members.contains(node);
    }

    @Override
    public void connected(Peer peer) {
        inbox.add(() -> gossip.connected(peer));
    }

    @Override
    public void disconnected(Peer peer) {
        inbox.add(() -> gossip.disconnected(peer));
    }

    private void file(List<? extends Signed<?>> statements, @Nullable Peer from) {
        long nowNanos = loop.nanoTime();
        for (Signed<?> signed : statements) intake.file(signed, from, nowNanos);
    }

    /// A proof that does not hold here is not acknowledged: it may be of an epoch that the host has yet to reach.
    private void read(Peer from, Report report) {
        boolean proofsHold = report.proofs().stream().allMatch(charges::press);
        report.results().forEach(result -> compare(from, result));
        Marks upTo = report.upTo();
        var marks = new Marks(upTo.session(), upTo.strays(), proofsHold ? upTo.proofs() : 0, upTo.results());
        network.send(from, new Acknowledge(marks));
    }

    private void compare(Peer from, ResultDigest theirs) {
        var place = new Place(theirs.epoch(), theirs.height());
        Slot slot = window.find(place);
        if (slot == null) {
            if (from instanceof Peer.Node) intake.recall(place, loop.nanoTime());
        } else if (slot.result != null && !ResultDigest.of(slot.result).equals(theirs) && disputedLately.add(from)) {
            List<Signed<?>> commits = slot.commits().stream()
                    .limit(EvidenceMessage.MAX_STATEMENTS)
                    .toList();
            network.send(from, new Dispute(commits));
        }
    }

    private void hasten(Signed<?> proposal) {
        examiner.hasten(proposal, loop.nanoTime());
        mustReportNow = true;
    }

    private void reportIfUrgent() {
        if (mustReportNow) gossip.flush(loop.nanoTime());
        mustReportNow = false;
    }

    private void tick() {
        long nowNanos = loop.nanoTime();
        examiner.judgeDue(nowNanos);
        tracer.traceNext();
        window.expire(nowNanos);
        dossiers.expire();
        gossip.strays.dropBefore(nowNanos - settings.retention().toNanos());
        gossip.flush(nowNanos);
    }

    private void reportResults() {
        Commit latest = frontier.latest();
        if (!settings.reportsEveryResult() && latest != null) unreported.add(latest);
        unreported.forEach(result -> gossip.results.add(ResultDigest.of(result), loop.nanoTime()));
        unreported.clear();
        disputedLately.clear();
    }

    private static List<Peer.Node> members(EpochChain epochs) {
        return epochs.current().members().stream()
                .map(member -> new Peer.Node(member.name()))
                .toList();
    }
}
