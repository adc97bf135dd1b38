package meridian.protocol.witness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.EvidenceMessage.Acknowledge;
import meridian.protocol.message.EvidenceMessage.Dispute;
import meridian.protocol.message.EvidenceMessage.Forked;
import meridian.protocol.message.EvidenceMessage.Marks;
import meridian.protocol.message.EvidenceMessage.Report;
import meridian.protocol.message.EvidenceMessage.ResultDigest;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.Receiver;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.witness.WitnessSettings.Reported;
import org.jspecify.annotations.Nullable;

/// Makes any two conflicting signatures meet, whoever each was shown to.
///
/// Of two statements that conflict, at least one is a *stray*: it does not agree with the certified result of its
/// height, that height has no result, or it is a NULLIFY or the end of an epoch. So a witness keeps everything for a
/// while, unchecked, and checks and passes on only the strays. In a calm run there are none. Each witness that hears of
/// a stray compares it with what it keeps and passes it on in turn, so no relay can hide one.
///
/// That assumes that all hosts believe the same results. To expose a fork, witnesses also report digests of their
/// results, and answer one that differs with the COMMITs that they hold. The two branches may be in different epochs by
/// then, so they report the end of each epoch that had more than f cheats as well.
///
/// Every public method may be called from any thread.
public final class Witness implements Receiver {
    private static final Duration RESULT_PERIOD = Duration.ofSeconds(1);
    private static final Duration SAVE_PERIOD = Duration.ofSeconds(30);

    private final Loop loop;
    private final Network network;
    private final WitnessSettings settings;
    private final Frontier frontier = new Frontier();
    private final Senders senders;
    private final Inbox inbox;
    private final Errands errands;
    private final Window window;
    private final Dossiers dossiers;
    private final Charges charges;
    private final Intake intake;
    private final Examiner examiner;
    private final Tracer tracer;
    private final LastVotes lastVotes;
    private final Parents parents;
    private final VoteTracer voteTracer;
    private final Gossip gossip;
    private final Inquest inquest;
    private final Counterparts counterparts;
    private final Minutes minutes;

    private final List<Commit> unreported = new ArrayList<>();
    private final Set<Peer> disputedLately = new HashSet<>();
    private boolean mustReportNow;

    /// It reports to the committee until `follow` names others.
    ///
    /// @param session differs in each life of the process
    /// @param stored if that halts it, [Host#halted] is called from here, before the host does anything else
    public Witness(
            Loop loop,
            Network network,
            WitnessSettings settings,
            long session,
            EpochChain epochs,
            CaseFile stored,
            Host host) {
        this.loop = loop;
        this.network = network;
        this.settings = settings;
        senders = new Senders(loop, members(epochs));
        inbox = new Inbox(loop, settings, senders, this::afterArrivals);
        window = new Window(settings, senders);
        dossiers = new Dossiers(settings.straysPerSecond());
        errands = new Errands(loop, host);
        counterparts = new Counterparts(window, dossiers);
        gossip = new Gossip(network, session, settings.reported() == Reported.EVERY, counterparts::concernsGateways);
        charges = new Charges(epochs, host, senders, proof -> {
            gossip.proofs.add(proof, loop.nanoTime());
            mustReportNow = true;
        });
        lastVotes = new LastVotes(charges, host);
        parents = new Parents(window, dossiers, charges);
        examiner = new Examiner(
                settings,
                frontier,
                window,
                dossiers,
                charges,
                senders,
                new ForkFinder(dossiers, charges, senders, errands, host),
                lastVotes,
                this::spread);
        intake = new Intake(frontier, window, dossiers, charges, errands, this::hasten, loop.nanoTime());
        minutes = new Minutes(loop, host, senders, intake, inbox);
        tracer = new Tracer(loop, window, dossiers, charges, errands, host);
        voteTracer = new VoteTracer(loop, frontier, window, dossiers, charges, lastVotes, errands, host);
        inquest = new Inquest(loop, frontier, window, charges, senders, errands, gossip, host);
        gossip.address(members(epochs));
        charges.restore(stored);
    }

    public void start() {
        loop.every(settings.tick(), this::tick);
        loop.every(RESULT_PERIOD, this::reportResults);
        loop.every(RESULT_PERIOD, this::traceVotes);
        loop.every(RESULT_PERIOD, inquest::round);
        loop.every(SAVE_PERIOD, lastVotes::save);
        loop.every(Minutes.REVIEW_PERIOD, minutes::review);
    }

    /// For a gateway, which reports to the committee.
    public void follow(EpochChain epochs) {
        follow(epochs, members(epochs));
    }

    public void follow(EpochChain epochs, List<Peer.Node> audience) {
        inbox.add(() -> {
            boolean news = epochs.epoch() > charges.epochs().epoch();
            adopt(epochs, audience);
            if (news) fileHandover(epochs);
        });
    }

    /// For a gateway whose statements another witness keeps.
    void followCommittees(EpochChain epochs) {
        inbox.add(() -> adopt(epochs, members(epochs)));
    }

    /// The same end may come with other signers.
    void keepHandover(EpochChain epochs) {
        inbox.add(() -> fileHandover(epochs));
    }

    private void adopt(EpochChain epochs, List<Peer.Node> audience) {
        charges.follow(epochs);
        senders.follow(members(charges.epochs()));
        gossip.address(audience);
    }

    /// A handover is no message's statement, and may be the only place where a liar has signed the true end.
    private void fileHandover(EpochChain epochs) {
        Handover newest = epochs.endOf(epochs.epoch() - 1);
        if (newest != null) file(newest.certificate().signed(), null);
    }

    /// The host believes this result, but does not know its block.
    public void settled(Commit result) {
        settled(result, Slot.UNKNOWN_VIEW);
    }

    /// The host has executed a block of this view.
    public void settled(Commit result, long view) {
        inbox.add(() -> {
            intake.settle(result, view, loop.nanoTime());
            minutes.settled(result, view);
            inquest.settled(result);
            counterparts.settled(result, view);
            if (settings.reported() == Reported.EVERY) unreported.add(result);
        });
    }

    /// The host has checked this early certificate, and its COMMIT certificate is late. The witness shows it to the
    /// members until its result is [#settled].
    public void unsettled(Certificate<Outcome> certificate) {
        inbox.add(() -> inquest.unsettled(certificate));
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

    /// The host has checked both certificates. Call it on the witness's loop: [Host#halted] is called from here.
    public void found(LedgerFork fork) {
        charges.expose(fork);
    }

    @Override
    public void receive(Peer from, Message message) {
        var _ = admit(from, message);
    }

    /// Takes a message, and says whether the host may act on it. It may not if a member has filled its share, since the
    /// member could otherwise have a vote counted that no witness saw.
    public boolean admit(Peer from, Message message) {
        List<Signed<?>> statements = message.statements();
        long bytes = Senders.bytesOf(statements);
        if (message instanceof EvidenceMessage evidence) {
            return inbox.offer(from, Math.max(bytes, 2L * message.encoded().length), () -> read(from, evidence));
        }
        return statements.isEmpty()
                || inbox.offer(from, bytes, filing(from, message, statements))
                || !senders.isMember(from);
    }

    /// Takes statements that the peer has sent, and says whether it had room.
    boolean offer(Peer from, List<Signed<?>> statements) {
        if (!inbox.offer(from, Senders.bytesOf(statements), () -> file(statements, from))) return false;
        // A gateway gathers for long, so its minutes do not wait for that.
        if (from instanceof Peer.Node node) minutes.note(node, statements);
        minutes.hand();
        return true;
    }

    /// Takes a fork that another witness has found.
    void hear(LedgerFork fork) {
        inbox.add(() -> charges.hear(fork));
    }

    boolean isMember(Peer peer) {
        return senders.isMember(peer);
    }

    /// The message itself may be megabytes of blocks, so the task must not hold on to it.
    private Runnable filing(Peer from, Message message, List<Signed<?>> statements) {
        Proposal proposal =
                message instanceof FoundBlock found ? found.proposal() : message instanceof Proposal it ? it : null;
        if (message instanceof FollowMessage) return () -> file(statements, from);
        if (proposal == null) return () -> noteAndFile(statements, from);
        Signed<Vote> signed = proposal.signed();
        CompactHeader header = proposal.header().compact();
        return () -> {
            noteAndFile(statements, from);
            senders.charging(from, () -> parents.proposed(from, signed, header, loop.nanoTime()));
        };
    }

    @Override
    public void connected(Peer peer) {
        inbox.add(() -> gossip.connected(peer));
    }

    @Override
    public void disconnected(Peer peer) {
        inbox.add(() -> gossip.disconnected(peer));
    }

    private void noteAndFile(List<Signed<?>> statements, Peer from) {
        if (from instanceof Peer.Node node) minutes.note(node, statements);
        file(statements, from);
    }

    private void file(List<? extends Signed<?>> statements, @Nullable Peer from) {
        long nowNanos = loop.nanoTime();
        for (Signed<?> signed : statements) senders.charging(from, () -> intake.file(signed, from, nowNanos));
        // Other peers pass on only strays, which are compared once they have been checked.
        if (from != null && senders.isMember(from)) statements.forEach(parents::compareWithChild);
    }

    private void read(Peer from, EvidenceMessage message) {
        noteAndFile(message.statements(), from);
        switch (message) {
            case Report report -> senders.charging(from, () -> acknowledge(from, report));
            case Acknowledge(Marks upTo) -> gossip.acknowledged(from, upTo, loop.nanoTime());
            case Forked(LedgerFork fork) -> senders.charging(from, () -> charges.hear(fork));
            case EvidenceMessage.Decisions(var certificates) -> inquest.heard(from, certificates);
            case Dispute _ -> {}
        }
    }

    /// A proof that does not hold here is not acknowledged: it may be of an epoch that the host has yet to reach.
    private void acknowledge(Peer from, Report report) {
        boolean proofsHold = report.proofs().stream().allMatch(charges::press);
        report.results().forEach(result -> compare(from, result));
        Marks upTo = report.upTo();
        var marks = new Marks(upTo.session(), upTo.strays(), proofsHold ? upTo.proofs() : 0, upTo.results());
        network.send(from, new Acknowledge(marks));
    }

    private void compare(Peer from, ResultDigest theirs) {
        Handover end = charges.epochs().endOf(theirs.epoch());
        if (end != null && end.last().height() == theirs.height()) {
            if (!ResultDigest.of(end.last()).equals(theirs))
                dispute(from, () -> List.copyOf(end.certificate().signed()));
            return;
        }
        var place = new Place(theirs.epoch(), theirs.height());
        Slot slot = window.find(place);
        if (from instanceof Peer.Node && frontier.isForgotten(place, window)) errands.recall(from, place.height());
        if (slot != null && slot.result != null && !ResultDigest.of(slot.result).equals(theirs)) {
            dispute(
                    from,
                    () -> slot.commits().stream()
                            .filter(commit -> slot.agrees(commit.statement()))
                            .limit(EvidenceMessage.MAX_STATEMENTS)
                            .toList());
        }
    }

    /// Forgeries are left out, or the peer would hold them against this witness.
    private void dispute(Peer with, Supplier<List<Signed<?>>> commits) {
        if (!disputedLately.add(with.principal())) return;
        network.send(
                with,
                new Dispute(commits.get().stream().filter(charges::isGenuine).toList()));
    }

    private void spread(Signed<?> stray) {
        gossip.strays.add(stray, loop.nanoTime());
        parents.compareWithChild(stray);
        parents.finalProposalBelow(stray).ifPresent(lower -> gossip.strays.add(lower, loop.nanoTime()));
    }

    private void hasten(Signed<?> proposal) {
        examiner.hasten(proposal, loop.nanoTime());
        mustReportNow = true;
    }

    private void afterArrivals() {
        minutes.hand();
        if (mustReportNow) gossip.flush(loop.nanoTime());
        mustReportNow = false;
    }

    private void tick() {
        long nowNanos = loop.nanoTime();
        examiner.judgeDue(nowNanos);
        tracer.traceNext();
        errands.runNext();
        window.expire(nowNanos);
        dossiers.expire();
        long retainedNanos = nowNanos - settings.retention().toNanos();
        parents.dropBefore(retainedNanos);
        gossip.expire(
                retainedNanos, senders::isMember, charges.epochs().current().faults());
        gossip.flush(nowNanos);
    }

    private void traceVotes() {
        lastVotes.check();
        voteTracer.traceDue();
        counterparts.takeNewDenials().forEach(denial -> gossip.strays.add(denial, loop.nanoTime()));
        gossip.strays.forgive(charges::covers);
        minutes.renew(gossip.strays.overdue(loop.nanoTime()));
    }

    private void reportResults() {
        Commit latest = frontier.latest();
        if (settings.reported() == Reported.LATEST && latest != null) unreported.add(latest);
        charges.doubtfulEnds().limit(Gossip.MAX_DOUBTFUL_ENDS).forEach(unreported::add);
        unreported.forEach(result -> gossip.results.add(ResultDigest.of(result), loop.nanoTime()));
        unreported.clear();
        disputedLately.clear();
        LedgerFork fork = charges.standingFork();
        if (fork == null) return;
        charges.accuseSigners(fork);
        gossip.show(fork);
    }

    private static List<Peer.Node> members(EpochChain epochs) {
        return epochs.current().members().stream()
                .map(member -> new Peer.Node(member.name()))
                .toList();
    }
}
