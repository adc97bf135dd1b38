package meridian.client.core.failover;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.GatewayState;
import meridian.client.Lookup;
import meridian.client.Reasons;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Backoff;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.EarlyCertificates;
import meridian.client.core.trust.Fitness;
import meridian.client.core.trust.Floor;
import meridian.client.core.trust.Nodes;
import meridian.client.core.write.Submission;
import meridian.client.core.write.Tenure;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// What a gateway does while it does not write: it keeps a line to the writer, forwards calls on it, and takes over if
/// the writer fails while a caller waits. Without a caller it does so only from a writer that has long been stuck,
/// or that asks it to, so two gateways have nothing to fight over.
///
/// A gateway that starts looks for a writer in the same way, and opens only if it finds none.
public final class Spare {
    private static final long WATCH_NANOS = 10_000_000;

    /// More than a round trip through a member in another site, with a delayed acknowledgement.
    private static final long OVERDUE_NANOS = 60_000_000;

    /// Without a quorum nobody can take over, so callers are told once two idle probes have had no reply.
    private static final long UNREACHABLE_NANOS = 1_200_000_000;

    /// Without a quorum's receipts it cannot take over, even if it sees the ledger go on.
    private static final long UNCARRIED_NANOS = 2_000_000_000L;

    /// By then the writer calls itself unwell, so a load balancer may send no caller to either gateway.
    private static final long STUCK_NANOS = 4_000_000_000L;

    private final Environment environment;
    private final Loop loop;
    private final Certificates certificates;
    private final Nodes nodes;

    private final Fitness fitness;
    private final Tenure tenure;
    private final Runnable readHead;
    private final Forwards forwards;
    private final Failover failover = new Failover();
    private final Backoff probing = new Backoff(Duration.ofNanos(OVERDUE_NANOS), Duration.ofMillis(500));
    private final Set<Peer.Node> badRoutes = new HashSet<>();
    /// The members that have passed a probe on since a quorum last had.
    private final Set<Peer.Node> carriers = new HashSet<>();

    private @Nullable Hash opening;
    private long identity;
    private long lineNumber;
    private @Nullable Line line;
    private Peer.@Nullable Node route;
    private long serial = Letter.FIRST_SERIAL;
    private long echoed;
    private long lastProbe;
    private boolean isRouteOpen;
    private long heardNanos;
    private long carriedNanos;
    /// When the writer was last heard of and not stalled.
    private long unstalledNanos;

    private long nextProbeNanos;
    private long watchedNanos;
    private boolean watching;
    private boolean isAsked;
    private boolean isLeaving;

    /// `readHead` shows soon whether another opening has been applied
    public Spare(
            Environment environment,
            Certificates certificates,
            Nodes nodes,
            Floor floor,
            Fitness fitness,
            Tenure tenure,
            EarlyCertificates early,
            Runnable readHead) {
        this.environment = environment;
        this.loop = environment.loop();
        this.certificates = certificates;
        this.nodes = nodes;

        this.fitness = fitness;
        this.tenure = tenure;
        this.readHead = readHead;
        forwards = new Forwards(loop, floor, tenure.writes().callers(), early, this::askedToTakeOver);
        nextProbeNanos = loop.nanoTime();
        unstalledNanos = heardNanos = loop.nanoTime() - OVERDUE_NANOS;
    }

    public void forward(Submission submission) {
        if (isCutOff()) {
            answerWaiting();
            answerAlone(submission);
        } else {
            forwards.submit(submission);
            startWatching();
        }
    }

    /// Completes with null if it must be tried again.
    public CompletableFuture<@Nullable Lookup> lookUp(UUID id, long minHeight, long deadlineNanos) {
        Lookup told = isCutOff() ? forwards.recall(id) : null;
        if (told != null && told.asOf() >= minHeight) return CompletableFuture.completedFuture(told);
        startWatching();
        return forwards.lookUp(id, minHeight, deadlineNanos);
    }

    /// Likewise.
    public CompletableFuture<@Nullable BitSet> usedAmong(List<UUID> ids, long minHeight, long deadlineNanos) {
        startWatching();
        return forwards.usedAmong(ids, minHeight, deadlineNanos);
    }

    /// The tenure's state has changed, or more of the chain is known.
    public void review() {
        if (!tenure.isOpening()) failover.settled(loop.nanoTime());
        Hash last = lastOpening();
        // While this gateway's own opening is under way, the last writer's answers may still come.
        if (tenure.seeksWriter() ? last != null && !last.equals(opening) : !tenure.isOpening()) turnTo(last);
        if (isNeeded()) startWatching();
    }

    /// In an outage no node may be able to prove the head, while the members still carry letters.
    private @Nullable Hash lastOpening() {
        Hash proven = tenure.chain().lastOpening();
        return proven == null && fitness.lacksQuorum()
                ? tenure.chain().marker().head().opening()
                : proven;
    }

    public void tick() {
        forwards.tick(tenure.chain().indexedHeight());
        if (tenure.isOpening() && isCutOff()) answerWaiting();
        review();
    }

    /// Keeps the line open, and its route the quickest.
    public void poll() {
        if (!watching && tenure.seeksWriter()) probe();
    }

    public void receipt(Peer.Node from, ClientMessage.Relayed receipt) {
        failover.receipt(
                from,
                receipt.number(),
                receipt.toWriter(),
                certificates.epochs().current(),
                loop.nanoTime());
        if (nodes.members().contains(from)) carriers.add(from);
        if (carriers.size() >= certificates.epochs().current().quorum()) carried();
        if (watching) takeOverIfFailed();
    }

    public void receive(Peer.Node carrier, Letter letter) {
        if (!letter.opening().equals(opening) || letter.spare() != identity) return;
        if (letter.serial() >= lastProbe && isRouteOpen && !badRoutes.contains(carrier)) {
            route = carrier;
            isRouteOpen = false;
        }
        if (letter.serial() > echoed) {
            echoed = letter.serial();
            heard(letter);
            if (letter.line() != lineNumber) openLine(letter.line(), carrier);
        }
        if (letter.line() == lineNumber) forwards.receive(letter.frame());
    }

    /// A reply may have come, which takes a proven roster to check. So the silence is not the writer's.
    public void cannotReadYet() {
        failover.forget();
    }

    /// A restart ceremony has been heard of, which ends every writer's life.
    public void restarted() {
        turnTo(null);
        forwards.forgetOutcomes();
        tenure.writes().callers().finished().forget();
    }

    public void deposed() {
        failover.deposed(loop.nanoTime());
    }

    public void calledAsWriter() {
        failover.calledAsWriter(loop.nanoTime());
    }

    /// A gateway that is leaving tells each writer so, and replaces one only if that is surely gone.
    void setLeaving(boolean leaving) {
        isLeaving = leaving;
        isAsked = false;
        declineIfLeaving();
    }

    private void declineIfLeaving() {
        if (isLeaving && line != null) line.send(Errand.encode(Errand.DECLINE));
    }

    private void askedToTakeOver() {
        isAsked = !isLeaving;
        if (isAsked) startWatching();
    }

    private void heard(Letter letter) {
        tenure.metAnother();
        boolean wasInTouch = hearsWriter();
        heardNanos = loop.nanoTime();
        carried();
        probing.reset();
        if (nextProbeNanos - heardNanos > OVERDUE_NANOS) nextProbeNanos = heardNanos + OVERDUE_NANOS;
        boolean isStalled = letter.kind() == Letter.Kind.STALLED && fitness.hasQuorum();
        if (!isStalled || !wasInTouch) unstalledNanos = heardNanos;
        failover.replied(letter.serial(), isStalled, certificates.height(), heardNanos);
    }

    private void turnTo(@Nullable Hash last) {
        Hash next = tenure.seeksWriter() ? last : null;
        if (next == null && opening == null) return;
        opening = next;
        isAsked = false;
        unstalledNanos = loop.nanoTime();
        carried();
        identity = environment.random().nextLong();
        lineNumber = 0;
        line = null;
        forwards.use(null);
        failover.forget();
        probing.reset();
        probe();
    }

    private void openLine(long number, Peer.Node carrier) {
        lineNumber = number;
        if (route == null) route = carrier;
        line = new Line(loop, frame -> carry(number, frame));
        forwards.use(line);
        declineIfLeaving();
        tenure.foundWriter();
    }

    private void carry(long number, Line.Frame frame) {
        Peer.Node carrier = route;
        if (number != lineNumber || carrier == null || opening == null) return;
        sign(
                Letter.Kind.FORWARD,
                opening,
                frame,
                letter -> environment.network().send(carrier, letter));
    }

    private void probe() {
        if (opening == null || opening.equals(Hash.ZERO)) return;
        Line.Frame frame = line == null ? Line.Frame.EMPTY : line.repeat();
        sign(Letter.Kind.PROBE, opening, frame, letter -> environment.network().broadcast(nodes.members(), letter));
        lastProbe = serial;
        isRouteOpen = true;
        nextProbeNanos = loop.nanoTime() + (watching ? probing.failed() : 0);
        failover.probed(serial, loop.nanoTime());
    }

    private void sign(Letter.Kind kind, Hash to, Line.Frame frame, Consumer<ClientMessage.Relay> then) {
        tenure.sign(
                new Letter(kind, to, identity, lineNumber, ++serial, frame, certificates.restartHeight())::signed,
                then);
    }

    private boolean isNeeded() {
        return tenure.seeksWriter() && (tenure.isOpening() || isAsked || hasCaller() || isWriterStuck());
    }

    private boolean hasCaller() {
        return tenure.writes().callers().operations() > 0 || forwards.hasLookups();
    }

    /// Whether its batches have long had no certificate, though this gateway sees the ledger go on.
    private boolean isWriterStuck() {
        return hearsWriter() && heardNanos - unstalledNanos > STUCK_NANOS;
    }

    private void startWatching() {
        if (watching) return;
        watching = true;
        watchedNanos = nextProbeNanos = loop.nanoTime();
        probing.reset();
        // The writer may have been away and come back since the last probe.
        failover.forget();
        loop.post(this::watch);
    }

    private void watch() {
        long now = loop.nanoTime();
        watching = isNeeded();
        if (!watching) return;
        loop.after(WATCH_NANOS, this::watch);
        failover.excuse(Math.max(0, now - watchedNanos - 2 * WATCH_NANOS));
        watchedNanos = now;
        if (takeOverIfFailed()) return;
        boolean isSilent = line == null || now - heardNanos >= OVERDUE_NANOS;
        boolean hasLoss = line != null && line.hasLoss(now - OVERDUE_NANOS);
        if ((isSilent || hasLoss) && now - nextProbeNanos >= 0) {
            if (hasLoss) distrustRoute();
            probe();
            if (isSilent) readHead.run();
        }
        if (isCutOff()) answerWaiting();
    }

    /// Why a call could be paid neither through the writer nor in its place, or empty.
    public String problem() {
        if (line != null && hearsWriter()) return isWriterStuck() ? fitness.whyStuck() : "";
        if (isUncarried()) return Reasons.NO_QUORUM;
        return tenure.canTakeOver() ? "" : GatewayState.OPENING.label();
    }

    private boolean isCutOff() {
        return !hearsWriter() && (fitness.lacksQuorum() || isUncarried()) && !fitness.hasJustWoken();
    }

    private boolean hearsWriter() {
        return loop.nanoTime() - heardNanos <= UNREACHABLE_NANOS;
    }

    private boolean isUncarried() {
        boolean probes = tenure.seeksWriter() && opening != null && !opening.equals(Hash.ZERO);
        return probes && loop.nanoTime() - carriedNanos > UNCARRIED_NANOS;
    }

    private void carried() {
        carriers.clear();
        carriedNanos = loop.nanoTime();
    }

    private void answerWaiting() {
        tenure.writes().callers().waiting().forEach(this::answerAlone);
    }

    private void answerAlone(Submission submission) {
        forwards.recall(submission);
        tenure.writes().answerWithoutWriter(submission);
    }

    private boolean takeOverIfFailed() {
        if (opening == null || !isNeeded()) return false;
        boolean isFirst = opening.equals(Hash.ZERO);
        boolean isPlanned = isAsked || tenure.isOpening();
        boolean isDue = isFirst
                || isAsked
                || failover.hasWriterFailed(forwards.operationsInLongLists(), leastPatienceNanos(), loop.nanoTime());
        if (!isDue || !tenure.succeed(opening)) return false;
        if (isPlanned) failover.opened(loop.nanoTime());
        else failover.tookOver(loop.nanoTime());
        readHead.run();
        return true;
    }

    /// A gateway that starts is cold, and has yet to learn how late the writer can be.
    private long leastPatienceNanos() {
        if (isLeaving) return Failover.LATEST_NANOS;
        if (!tenure.isOpening()) return 0;
        return hasCaller() ? Failover.MOST_LATENESS.toNanos() : Failover.LATEST_NANOS;
    }

    /// A liar may pass probes quickly and lose the rest. At most f members are avoided, so some route stays.
    private void distrustRoute() {
        if (route == null) return;
        if (badRoutes.size() >= certificates.epochs().current().faults()) badRoutes.clear();
        badRoutes.add(route);
    }
}
