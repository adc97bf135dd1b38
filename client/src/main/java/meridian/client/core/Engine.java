package meridian.client.core;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.GatewayState;
import meridian.client.GatewayStatus;
import meridian.client.Lineage;
import meridian.client.Reasons;
import meridian.client.core.failover.Departure;
import meridian.client.core.failover.Guests;
import meridian.client.core.failover.Letter;
import meridian.client.core.failover.Spare;
import meridian.client.core.port.Environment;
import meridian.client.core.read.Agents;
import meridian.client.core.read.Balances;
import meridian.client.core.read.FeedPace;
import meridian.client.core.read.Feeds;
import meridian.client.core.read.LateReads;
import meridian.client.core.read.Reads;
import meridian.client.core.read.Receipts;
import meridian.client.core.read.Rosters;
import meridian.client.core.read.Switchover;
import meridian.client.core.trust.AnswerGate;
import meridian.client.core.trust.Assembler;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.CheckBudget;
import meridian.client.core.trust.EarlyCertificates;
import meridian.client.core.trust.FeedSource;
import meridian.client.core.trust.Fitness;
import meridian.client.core.trust.Floor;
import meridian.client.core.trust.Forks;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.ProvenBatches;
import meridian.client.core.trust.Queries;
import meridian.client.core.trust.RestartWatch;
import meridian.client.core.trust.Survey;
import meridian.client.core.write.Inbox;
import meridian.client.core.write.Results;
import meridian.client.core.write.Submission;
import meridian.client.core.write.Tenure;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import org.jspecify.annotations.Nullable;

/// Wires a gateway's parts together, routes what nodes send, and keeps the periodic work going.
final class Engine implements Certificates.Listener, Tenure.Listener, EarlyCertificates.Listener {
    private static final System.Logger LOG = System.getLogger(Engine.class.getName());
    private static final Duration TICK = Duration.ofMillis(50);

    /// Of subscribing, and of reading the bank's head, which shows a takeover or a new epoch that no push did.
    private static final Duration POLL = Duration.ofMillis(500);

    /// Every member sends its newest certificate, and one checked in this time is enough to show that there is a
    /// quorum.
    private static final long FRESH_NANOS = 200_000_000;

    private static final long STALE_NANOS = 2_000_000_000L;

    final Inbox inbox;
    final Mail mail;
    final Certificates certificates;
    final Floor floor;
    final AnswerGate gate;
    final Tenure tenure;
    final Reads reads;
    final FeedPace feedPace;
    final Balances balances;
    final Feeds feeds;
    final Receipts receipts;
    final Survey survey;
    final FeedSource feedSource;
    final Forks forks;
    final Rosters rosters;
    final Agents agents;
    final Departure departure;
    final OwnActs acts;
    volatile Lineage lineage;
    final CompletableFuture<Void> stopped = new CompletableFuture<>();

    private final Environment environment;
    private final Loop loop;
    private final GatewayListener listener;
    private final CheckBudget budget;
    private final Fitness fitness;
    private final Nodes nodes;
    private final Queries queries;
    private final EarlyCertificates early;
    private final LateReads late;
    private final Results results;
    private final Assembler assembler;
    private final RestartWatch restartWatch;
    private final Subscription subscription;
    private final Spare spare;
    private final Guests guests;
    private final Switchover switchover;
    private volatile GatewayStatus status;
    private volatile long measuredNanos;

    Engine(Environment environment, Signer signer, GatewayListener listener) {
        this.environment = environment;
        this.loop = environment.loop();
        this.listener = listener;
        budget = new CheckBudget(environment.scheme(), loop::nanoTime);
        certificates = new Certificates(environment, budget, this);
        lineage = new Lineage(certificates.epochs().restarts());
        nodes = new Nodes(environment, certificates.epochs().current());
        restartWatch = new RestartWatch(environment, certificates, nodes);
        queries = new Queries(environment, nodes, certificates);
        survey = new Survey(environment, nodes, queries);
        feedSource = new FeedSource(nodes, survey);
        mail = new Mail(loop, queries::isOpen, this::receive);
        var proven = new ProvenBatches(environment.heap().cache());
        inbox = new Inbox(loop, environment.settings(), this::afterCalls);
        fitness = new Fitness(environment, certificates);
        floor = new Floor(environment, certificates, fitness);
        gate = new AnswerGate(environment, lineage.restarts(), this::failed);
        tenure = new Tenure(environment, signer, inbox, nodes, certificates, floor, fitness, queries, proven, this);
        early = new EarlyCertificates(environment, certificates, floor, gate, queries, this);
        subscription = new Subscription(environment, certificates, nodes, tenure);
        results = new Results(tenure, early);
        assembler = new Assembler(environment, certificates, results, this::cutOff);
        spare = new Spare(environment, certificates, nodes, floor, fitness, tenure, early, this::readHead);
        reads = new Reads(environment, certificates, floor, queries, tenure, spare);
        feedPace = new FeedPace(loop);
        guests = new Guests(environment, tenure, fitness, reads);
        departure = new Departure(loop, tenure, fitness, spare, guests);
        late = new LateReads(loop, certificates, early);
        balances = new Balances(loop, certificates, late, floor, queries);
        receipts = new Receipts(loop, certificates, queries, proven, early, tenure);
        agents = new Agents(environment, queries, this::agentsChanged);
        rosters = new Rosters(
                environment, certificates, floor, fitness, queries, reads, tenure, agents, this::rosterChanged);
        feeds = new Feeds(environment.bank(), floor, queries, reads, rosters, agents, late);
        acts = new OwnActs(environment, certificates);
        switchover = new Switchover(certificates, tenure, rosters, agents);
        status = measure();
        forks = new Forks(environment, certificates.epochs(), this::halt);
    }

    GatewayStatus status() {
        boolean isStale = isStale();
        GatewayStatus last = status;
        return isStale && last.canPay() ? last.withProblem(Reasons.STALLED) : last;
    }

    boolean isStale() {
        return loop.nanoTime() - measuredNanos > STALE_NANOS;
    }

    void start() {
        forks.start();
        poll();
        loop.every(POLL, this::poll);
        loop.every(TICK, this::tick);
    }

    void stop() {
        tenure.end(GatewayState.STOPPED);
        forks.witness().leave();
        feedPace.releaseAll();
        failReads();
        gate.stop();
        inbox.endRunning();
        stopped.complete(null);
    }

    private void receive(Peer.Node from, ClientMessage message) {
        fitness.running();
        if (!budget.admits(from)) return;
        nodes.heard(from);
        long epoch = certificates.epochs().epoch();
        boolean wasWanted = take(from, message) || certificates.epochs().epoch() > epoch;
        if (budget.charge(from, wasWanted)) nodes.timedOut(from);
    }

    private void cutOff(Peer.Node forger) {
        budget.cutOff(forger);
        nodes.timedOut(forger);
    }

    /// Says whether the message answered a question.
    private boolean take(Peer.Node from, ClientMessage message) {
        switch (message) {
            case ClientMessage.Executed(var pushes) -> {
                for (var push : pushes) {
                    subscription.askIfLater(from, push.signed().statement().commit());
                    assembler.pushed(from.name(), push);
                }
            }
            case ClientMessage.Certified(var certificate) -> {
                subscription.askIfLater(from, certificate.statement());
                if (isWorthChecking(certificate.statement())) certificates.verify(certificate);
            }
            case ClientMessage.Epochs(var handovers) -> certificates.follow(handovers);
            case ClientMessage.Reply reply -> {
                return queries.replied(from, reply);
            }
            case ClientMessage.Unavailable(long id) -> queries.declined(from, id);
            case ClientMessage.Polled report -> {
                floor.reported(from, report);
                tenure.writes().refusals().reported(from, report, tenure.opening());
            }
            case ClientMessage.Relay relay -> read(from, relay);
            case ClientMessage.Lacking answer -> tenure.outbox().resendLacking(from, answer);
            case ClientMessage.Relayed receipt -> spare.receipt(from, receipt);
            case ClientMessage.ActJudged verdict -> acts.judged(from, verdict);
            case ClientMessage.Submit _,
                    ClientMessage.OwnAct _,
                    ClientMessage.Inquiry _,
                    ClientMessage.Subscribe _,
                    ClientMessage.Query _,
                    ClientMessage.Poll _,
                    ClientMessage.AnyRestart _,
                    ClientMessage.Present _ -> {}
        }
        return false;
    }

    private void read(Peer.Node carrier, ClientMessage.Relay relay) {
        Roster roster = rosters.current();
        if (!rosters.isProven() && Letter.seemsFromWriter(relay)) spare.cannotReadYet();
        if (!tenure.isLive() || !rosters.isProven() || !roster.hasBank(environment.bank())) return;
        Letter letter = Letter.open(relay, certificates.epochs().domain(), roster.bank(environment.bank()));
        if (letter == null || letter.restartHeight() != certificates.restartHeight()) return;
        if (letter.kind().isFromWriter()) {
            spare.receive(carrier, letter);
        } else if (letter.opening().equals(tenure.opening())
                && !tenure.writes().isDisabled()
                && switchover.admits(letter)) {
            // A writer that cannot pay keeps silent, so that its spare takes over.
            spare.calledAsWriter();
            guests.receive(carrier, letter);
        }
    }

    void connected(Peer.Node peer) {
        nodes.connected(peer);
        if (nodes.members().contains(peer)) greet(List.of(peer));
    }

    void disconnected(Peer.Node peer) {
        nodes.disconnected(peer);
        queries.disconnected(peer);
    }

    @Override
    public void certified(Certificate<Commit> certificate) {
        early.certified(certificate);
        assembler.certified(certificate);
        forks.settled(certificate.statement());
    }

    @Override
    public void confirmed(Anchor anchor, List<BatchProof> proofs) {
        tenure.confirmed(anchor, proofs);
        receipts.review();
        if (anchor.earlier() != null) forks.settled(anchor.commit());
    }

    @Override
    public void unsettled(Certificate<Outcome> certificate) {
        forks.unsettled(certificate);
    }

    @Override
    public void contradicted(Certificate<Outcome> certificate, Anchor anchor) {
        forks.found(certificate, anchor);
    }

    @Override
    public void voided(Certificate<Outcome> certificate, List<BatchProof> proofs) {
        LOG.log(
                Level.ERROR,
                "a restart ceremony has voided the answers that %s got for height %s: reconcile them"
                        .formatted(
                                environment.bankName(), certificate.statement().height()));
        forks.keepVoided(certificate);
        results.retract(proofs);
    }

    @Override
    public void overruled(long epoch) {
        assembler.clear();
        early.overruled(epoch);
        forks.beginAgain(certificates.epochs());
    }

    @Override
    public void restarted(Commit last) {
        lineage = new Lineage(certificates.epochs().restarts());
        gate.restarted(lineage.restarts());
        rosters.restarted();
        floor.restarted(last.height());
        tenure.writes().restarted();
        tenure.restarted(last.height());
        spare.restarted();
    }

    @Override
    public void committeeChanged(Committee previous, Committee next) {
        nodes.update(rosters.contacts(), next);
        forks.follow(certificates.epochs());
        floor.committeeChanged();
        early.committeeChanged();
        // Only after the last of a run of handovers, or each would bring the rest again from every member.
        loop.post(() -> {
            if (certificates.epochs().epoch() == next.epoch()) subscription.renew(nodes.members());
            switchover.committeeChanged(previous, next);
        });
        // Members that stay keep their pools, unless they are back with a new key.
        var joined = new ArrayList<>(next.members());
        joined.removeAll(previous.members());
        tenure.resendTo(
                joined.stream().map(member -> new Peer.Node(member.name())).toList());
    }

    @Override
    public void lifeEnded() {
        guests.lifeEnded();
    }

    @Override
    public void losesIndex() {
        guests.askToTakeOverNow();
    }

    @Override
    public void opens() {
        subscription.send(nodes.members());
    }

    @Override
    public void advanced() {
        spare.review();
    }

    @Override
    public void forward(Submission submission) {
        spare.forward(submission);
    }

    @Override
    public void stateChanged() {
        spare.review();
        GatewayState state = tenure.state();
        if (state == status.state()) return;
        if (state == GatewayState.SUPERSEDED) spare.deposed();
        // A new writer counts its bank's credits by a proof from after its opening.
        if (state == GatewayState.WRITING && agents.view().fifth() != null) loop.post(rosters::poll);
        status = measure();
        LOG.log(Level.INFO, "the gateway of " + environment.bankName() + " is " + state.label());
        listener.stateChanged(state);
    }

    @Override
    public void forked(Certificate<Commit> one, Certificate<Commit> other) {
        forks.found(one, other);
    }

    @Override
    public void failed(Throwable cause) {
        stop();
        listener.failed(cause);
    }

    private void halt(@Nullable String reason) {
        if (reason == null) {
            tenure.resume();
        } else if (tenure.isLive()) {
            LOG.log(Level.ERROR, "the gateway of " + environment.bankName() + " halts: " + reason);
            tenure.end(GatewayState.HALTED);
            failReads();
        }
    }

    private void rosterChanged(Roster roster) {
        listener.rosterChanged(roster);
        nodes.update(roster, certificates.epochs().current());
    }

    private void agentsChanged() {
        switchover.review();
    }

    private void readHead() {
        rosters.poll();
    }

    private void afterCalls() {
        subscription.review(receipts.awaitCommits());
        tenure.outbox().flush();
    }

    private void failReads() {
        String cause = "the gateway is " + tenure.state().label();
        floor.failAll(cause);
        receipts.failAll(cause);
        queries.failAll(cause);
        balances.failGathered(cause);
        reads.wake();
    }

    private boolean isWorthChecking(Commit commit) {
        return commit.endsEpoch()
                || certificates.at(commit.height()) != null
                || assembler.awaits(commit)
                || (commit.height() > certificates.height() && certificates.ageNanos() > FRESH_NANOS);
    }

    private void greet(List<Peer.Node> members) {
        subscription.renew(members);
        floor.retrySoon();
        tenure.resendTo(members);
    }

    private void tick() {
        assembler.expire();
        subscription.tick(rosters.current().banks().size());
        subscription.review(receipts.awaitCommits());
        early.tick();
        receipts.review();
        late.tick();
        balances.tick();
        floor.tick();
        gate.tick();
        feedPace.tick(TICK.toNanos());
        if (tenure.isLive()) survey.tick();
        tenure.tick();
        spare.tick();
        switchover.review();
        guests.tick();
        if (fitness.owesALook() || tenure.lacksWindow()) rosters.poll();
        rosters.answerBarredCallers();
        status = measure();
    }

    private void poll() {
        subscription.renew(nodes.members());
        Peer.Node gone = nodes.nextGone();
        if (gone != null) environment.network().send(gone, new ClientMessage.Poll(0));
        subscription.pollIfQuiet();
        early.present();
        guests.share(early.lateFrom(certificates.height() + 1));
        restartWatch.poll();
        spare.poll();
        if (tenure.state() == GatewayState.SPARE) floor.catchUp();
        rosters.poll();
        if (fitness.lacksQuorum()) rosters.scout();
        if (tenure.chain().isDoubted() && tenure.isLive()) {
            var _ = floor.confirm(loop.nanoTime() + POLL.toNanos()).thenAccept(tenure.chain()::nothingCertifiedAbove);
        }
    }

    private String problem() {
        String problem = fitness.problem(tenure.state(), tenure.paymentKey());
        if (!problem.isEmpty()) return problem;
        if (gate.hangs()) return Reasons.STALLED;
        if (tenure.seeksWriter()) return spare.problem();
        if (tenure.isOpening() && status.problem().equals(fitness.whyStuck())) return status.problem();
        // A standby alone can show it certificates.
        if (!nodes.areHeardWithin(STALE_NANOS) && !fitness.hasJustWoken()) return Reasons.NO_QUORUM;
        return tenure.writes().isDisabled() ? Reasons.CHAIN_STUCK : "";
    }

    private GatewayStatus measure() {
        measuredNanos = loop.nanoTime();
        return new GatewayStatus(
                tenure.state(),
                problem(),
                fitness.hasQuorum(),
                certificates.epochs().epoch(),
                certificates.height(),
                tenure.chain().length(),
                tenure.chain().knownLength(),
                tenure.outbox().queuedOperations(),
                tenure.outbox().batchesInFlight(),
                early.count());
    }
}
