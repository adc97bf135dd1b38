package meridian.replica.membership;

import static java.util.Objects.requireNonNull;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Concern;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Plea;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.act.Reseating;
import meridian.protocol.act.Wait;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.MembershipMessage;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.replica.port.Part;
import meridian.replica.port.Platform;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// One node's share in keeping the seats filled and spread. A member complains of those that fail it or are
/// crowded, and offers a swap once enough others agree; a standby answers that it is ready; a fenced node has its
/// fresh key ordered. Nothing here is trusted: execution judges the acts again. It has a loop of its own, so a
/// backlog of blocks never delays a complaint, and checking signatures never delays a block.
public final class Membership implements Part {
    private static final System.Logger LOG = System.getLogger(Membership.class.getName());
    private static final Duration TICK = Duration.ofMillis(100);
    /// Attestations and offers are repeated every few ticks until they have done their work.
    private static final int TICKS_PER_ROUND = 3;

    /// Each epoch's end makes every bank wait, so a member waits this long for the word that lets one act do it all.
    private static final int ROUNDS_TO_GATHER = 2;

    private static final int TICKS_BEFORE_ALARM = 30;

    /// The membership after one block.
    public record Current(MembershipState state, Moment executed) {
        Roster roster() {
            return state.roster();
        }

        long epoch() {
            return roster().committee().epoch();
        }

        boolean awaitsResize() {
            return state.orderedSeats() != roster().committee().size();
        }

        Moment next() {
            return new Moment(executed.height() + 1, executed.timeMillis());
        }
    }

    private final Loop loop;
    private final Network network;
    private final RandomGenerator random;
    private final SigningDomain domain;
    private final String self;
    private final Signer identity;
    private final VotingKeys keys;
    private final Voice voice;
    private final DiskProbe disk;
    private final Resizing resizing;
    private final MemberWatch watch;
    private final Tryouts tryouts;
    private final SwapPlanner planner;
    private final StandstillWatch standstill = new StandstillWatch();
    private final Askers askers = new Askers();
    private final Words<Wait> waits = new Words<>();
    private final Words<Plea> pleas = new Words<>();
    private final Words<Concern> concerns = new Words<>();
    /// At most one unread attestation from each node, however fast it sends them.
    private final Map<String, Attestation.Signed> unread = Collections.synchronizedSortedMap(new TreeMap<>());

    private volatile @Nullable Current current;
    private volatile SeatReport report = SeatReport.CALM;
    private @Nullable Long run;
    private long ticks;
    private long ticksWanting;
    private long roundsHeld;

    /// `isCurrent` says whether this node is up to date.
    public Membership(
            Platform platform,
            SigningDomain domain,
            String self,
            Signer identity,
            VotingKeys keys,
            Timing timing,
            BooleanSupplier isCurrent) {
        this.loop = platform.loop("membership");
        this.network = platform.network();
        this.random = platform.random();
        this.domain = domain;
        this.self = self;
        this.identity = identity;
        this.keys = keys;
        this.watch = new MemberWatch(domain, self, TICK, timing, loop.nanoTime());
        var roll = new RollCall();
        this.planner = new SwapPlanner(domain, roll);
        this.voice = new Voice(self, identity, domain, network, loop, isCurrent);
        this.disk = new DiskProbe(loop, keys::afterSync);
        this.tryouts = new Tryouts(voice, disk);
        this.resizing = new Resizing(voice, keys, disk, roll);
    }

    @Override
    public void start() {
        loop.every(TICK, this::tickAsFarAsTheKeyAllows);
    }

    @Override
    public void receive(Peer from, Message message) {
        if (!(from instanceof Peer.Node(String name))) return;
        watch.received(name, message, loop::nanoTime);
        if (message instanceof MembershipMessage.Attested(var signed)
                && signed.statement().node().equals(name)) {
            unread.put(name, signed);
        }
        if (message instanceof MembershipMessage.Waited(var signed)) waits.add(name, signed);
        if (message instanceof MembershipMessage.Pleaded(var signed)) pleas.add(name, signed);
        if (message instanceof MembershipMessage.Concerned(var signed)) concerns.add(name, signed);
        Current now = current;
        if (now == null) return;
        resizing.receive(name, message, now.roster());
        tryouts.receive(name, message, now.roster());
    }

    @Override
    public void connected(Peer peer) {
        watch.tell(peer, inbox -> inbox.refuses(false));
    }

    @Override
    public void disconnected(Peer peer) {
        watch.tell(peer, Inbox::disconnected);
    }

    @Override
    public void refused(Peer peer) {
        watch.tell(peer, inbox -> inbox.refuses(true));
    }

    /// The block log holds everything up to this height. Any thread may call it.
    public void durable(long height) {
        disk.durable(height);
    }

    /// Call from one thread, after each block and after loading a state.
    public void executed(Commit commit, MembershipState state, int blockBytes) {
        Current before = current;
        current = new Current(state, new Moment(commit.height(), commit.timeMillis()));
        Committee committee = state.roster().committee();
        if (before == null || before.roster().committee().epoch() != committee.epoch())
            enterSoon(committee, commit.height());
        watch.executed(commit, blockBytes, loop.nanoTime(), loop.wallMillis());
        if (before != null && !before.state().hash().equals(state.hash()))
            logSoon(before.executed().height(), state);
    }

    private void enterSoon(Committee committee, long height) {
        loop.post(() -> enter(committee, height));
    }

    private void logSoon(long height, MembershipState state) {
        loop.post(() -> logActsAbove(height, state));
    }

    /// Whether the next block would enact it, as far as this node has executed, and so would one a little later. A
    /// leader answers for the acts that are refused, and one that expires on its way would cost its author nothing.
    /// Any thread may ask.
    public boolean wouldAccept(Bytes act) {
        Current now = current;
        if (now == null || act.size() > Limits.ACT_BYTES) return false;
        Moment next = now.next();
        var later = new Moment(next.height(), next.timeMillis() + Voice.ORDERING_MILLIS);
        return now.state().refusalOf(act, later).isEmpty()
                && now.state().wouldEnact(act, next)
                && !resizing.objectsTo(act);
    }

    /// See [MembershipState#firstHeightFor]. Any thread may ask.
    public long firstHeightFor(Bytes act) {
        Current now = current;
        return now == null ? 0 : now.state().firstHeightFor(act);
    }

    /// Offers an act to the members once, or says why it would be refused. Any thread may call it.
    public Optional<String> submit(Bytes act) {
        Optional<String> refusal = refusalOf(act);
        if (refusal.isEmpty()) voice.offer(act, requireNonNull(current).roster());
        return refusal;
    }

    /// The state together with its height, unless the node is still loading. Any thread may ask.
    public @Nullable Current current() {
        return current;
    }

    /// Any thread may ask.
    public SeatReport report() {
        return report.with(watch.lagMillis(), resizing.alarm());
    }

    /// Either this node is behind, and its clock gives the time of the next block, or its clock is wrong and the ledger
    /// gives it. A proposal that suits either is offered, and the members judge it.
    private Optional<String> refusalOf(Bytes act) {
        Current now = current;
        if (now == null) return Optional.of("this node is still loading its state");
        if (act.size() > Limits.ACT_BYTES) return Optional.of("the act is too large for a block");
        Moment next = now.next();
        if (now.state().refusalOf(act, next).isEmpty()) return Optional.empty();
        return now.state().refusalOf(act, new Moment(next.height(), Math.max(next.timeMillis(), loop.wallMillis())));
    }

    private void enter(Committee committee, long height) {
        watch.watch(committee, height);
        planner.clear();
        ticksWanting = roundsHeld = 0;
        resizing.beginAnew();
    }

    /// While the identity key's device fails, this node's words are lost as on a bad link. It still votes.
    private void tickAsFarAsTheKeyAllows() {
        try {
            tick();
        } catch (KeyUnavailableException _) {
            // The key has logged why.
        }
    }

    private void tick() {
        Current now = current;
        if (now == null) return;
        disk.look(now.executed().height());
        List<Attestation.Signed> received = takeUnread();
        List<Complaint> faults = watch.look(now.roster(), keys.syncNanos(), loop.nanoTime());
        List<Complaint> complaints = faults.isEmpty() ? faults : compare(now).worthMaking(faults);
        tryouts.tick(TICK, now.roster());
        if (now.roster().isSeated(self)) {
            planner.tick(TICK);
            planner.doNotCountOn(watch.fallenSilent(loop.nanoTime()));
            received.forEach(planner::add);
            pursueSwap(now, complaints, toReplace(now.roster(), complaints));
            if (ticks % TICKS_PER_ROUND == 0) refillAllowances(now);
            if (ticks % TICKS_PER_ROUND == 0) safeguardFunding(now);
        } else {
            report = SeatReport.CALM;
            answerAsStandby(now, received);
        }
        if (ticks % TICKS_PER_ROUND == 0) pursueSize(now, complaints);
        if (ticks++ % TICKS_PER_ROUND == 0) offerFreshKey(now);
    }

    private Comparison compare(Current now) {
        return new Comparison(
                now.roster(),
                watch.usualLatenessNanos(),
                watch.limpingNanos(now.roster()),
                standby -> tryouts.latenessNanos(standby, now.roster()),
                now.state().lostSeats(now.next())::isOnProbation);
    }

    /// By the longest waits, so that liars cannot shorten the refill.
    private void refillAllowances(Current now) {
        standstill
                .look(now.executed(), now.state().waitedMillis(), loop.nanoTime())
                .ifPresent(totalMillis -> {
                    var signed = voice.sign(new Wait(self, now.epoch(), totalMillis));
                    waits.add(self, signed);
                    voice.tellMembers(new MembershipMessage.Waited(signed), now.roster());
                    var longestFirst =
                            Comparator.comparingLong(Wait::totalMillis).reversed();
                    waits.enough(now.state().standstills()::isNews, longestFirst, now.state())
                            .ifPresent(enough -> voice.offer(new Act.Standstill(enough).toBytes(), now.roster()));
                });
    }

    private void safeguardFunding(Current now) {
        if (now.state().guardsMoneyAt(now.next().height())) return;
        var signed = voice.sign(new Concern(self, now.epoch()));
        concerns.add(self, signed);
        voice.tellMembers(new MembershipMessage.Concerned(signed), now.roster());
        concerns.enough(_ -> true, Comparator.comparing(Concern::node), now.state())
                .ifPresent(enough -> voice.offer(new Act.Safeguard(enough).toBytes(), now.roster()));
    }

    private void pleadFor(List<String> banks, Current now) {
        if (banks.isEmpty()) return;
        var signed = voice.sign(new Plea(self, now.epoch(), voice.dateAfter(now.executed()), banks));
        pleas.add(self, signed);
        voice.tellMembers(new MembershipMessage.Pleaded(signed), now.roster());
        var newestFirst =
                Comparator.comparingLong((Plea plea) -> -plea.executed().height());
        for (String bank : banks) {
            pleas.enough(
                            plea -> SeatRules.isFor(plea, bank, now.state().standstills(), now.next()),
                            newestFirst,
                            now.state())
                    .ifPresent(enough -> voice.offer(new Act.Reprieve(bank, enough).toBytes(), now.roster()));
        }
    }

    private List<Attestation.Signed> takeUnread() {
        synchronized (unread) {
            var received = List.copyOf(unread.values());
            unread.clear();
            return received;
        }
    }

    /// Attests on a round's first tick and plans on its last, when the answers are in.
    private void pursueSwap(Current now, List<Complaint> complaints, List<String> leaving) {
        if (ticks % TICKS_PER_ROUND == 0) spreadSeats(now, leaving.isEmpty());
        if (leaving.isEmpty()) {
            ticksWanting = roundsHeld = 0;
            report = SeatReport.CALM;
            return;
        }
        long step = ticksWanting++ % TICKS_PER_ROUND;
        if (step == 0) attest(now, complaints, voice.membersAndCandidates(now.roster()));
        if (step != TICKS_PER_ROUND - 1) return;
        List<String> ready = planner.readyStandbys(leaving, now.state(), now.next());
        publish(new SeatReport(
                complaints,
                ticksWanting > TICKS_BEFORE_ALARM ? leaving : List.of(),
                ready,
                planner.areEnoughAsking(now.state(), now.next()),
                watch.lagMillis(),
                null));
        long wanted = Math.min(leaving.size(), SwapPlanner.mostAtOnce(now.state()));
        Act.OfSeats swap = planner.replace(leaving, complaints, ready, compare(now), now.state(), now.next())
                .orElse(null);
        // A member that stalls cannot tell which standby does, so it lets the others choose first.
        boolean isSure = watch.isSteady() || ready.size() == 1;
        if (swap != null && ((isSure && swap.seats().leaving().size() == wanted) || roundsHeld++ >= ROUNDS_TO_GATHER))
            voice.offer(swap.toBytes(), now.roster());
        Duration overdue = TICK.multipliedBy(ticksWanting - TICKS_BEFORE_ALARM);
        pleadFor(planner.heldBack(complaints, overdue, now.state(), now.next()), now);
    }

    private void pursueSize(Current now, List<Complaint> complaints) {
        Reseating seats = resizing.round(now, complaints).orElse(null);
        if (seats == null) return;
        if (now.state().hasFourthRules()) {
            resizing.consentTo(seats, now);
            return;
        }
        attest(now, complaints, voice.membersAndCandidates(now.roster()));
        planner.actFor(seats, now.state(), now.next()).ifPresent(act -> voice.offer(act.toBytes(), now.roster()));
    }

    /// Asks the standbys that are better placed whether they are ready, and complains of crowding once one stays so.
    private void spreadSeats(Current now, boolean isComplete) {
        List<Move> wanted = isComplete && watch.isAtEase() ? SwapPlanner.reliefs(now.state(), now.next()) : List.of();
        List<Move> steady =
                planner.steady(wanted, move -> !compare(now).limps(move.joining()), now.state(), now.next());
        if (wanted.isEmpty()) return;
        var complaints = steady.stream()
                .map(move -> new Complaint(move.leaving(), Complaint.Reason.CROWDED))
                .toList();
        var standbys =
                wanted.stream().map(move -> new Peer.Node(move.joining())).toList();
        attest(now, complaints, steady.isEmpty() ? standbys : voice.membersAndCandidates(now.roster()));
        planner.plan(steady, now.state(), now.next()).ifPresent(swap -> voice.offer(swap.toBytes(), now.roster()));
    }

    /// Those that do not vote come first, then those that may not stay.
    private static List<String> toReplace(Roster roster, List<Complaint> complaints) {
        var failing = complaints.stream()
                .sorted(Comparator.comparing(Complaint::reason))
                .map(Complaint::member);
        var unfit = roster.committee().members().stream()
                .map(Member::name)
                .filter(name -> !roster.mayHoldSeat(roster.requireNode(name)));
        return Stream.concat(failing, unfit).distinct().toList();
    }

    private void answerAsStandby(Current now, List<Attestation.Signed> received) {
        Roster roster = now.roster();
        Node node = roster.node(self);
        if (received.isEmpty() || node == null || !roster.isCandidate(node) || disk.isLogOverdue()) return;
        List<Peer.Node> audience = askers.toAnswer(self, received, now, loop.nanoTime());
        List<Complaint> reasons = received.stream()
                .flatMap(signed -> signed.statement().complaints().stream())
                .toList();
        if (!audience.isEmpty()) attest(now, List.of(), reasons, audience);
    }

    private void attest(Current now, List<Complaint> complaints, List<Peer.Node> audience) {
        attest(now, complaints, complaints, audience);
    }

    /// @param reasons the complaints for which it attests, which for a standby are those of the members
    private void attest(Current now, List<Complaint> complaints, List<Complaint> reasons, List<Peer.Node> audience) {
        PublicKey votingKey = keys.usable();
        if (votingKey == null) return;
        var statement = new Attestation(self, now.epoch(), voice.dateAfter(now.executed()), votingKey, complaints);
        Attestation.Signed signed = statement.signedBy(identity, domain);
        planner.add(signed);
        if (SwapPlanner.isAVoterToLeave(reasons, now.roster())) resizing.sayPresent(now);
        network.broadcast(audience, new MembershipMessage.Attested(signed));
    }

    private void offerFreshKey(Current now) {
        PublicKey fresh = keys.awaitingOrder();
        Node node = now.roster().node(self);
        PublicKey replaced = node == null ? null : node.votingKey();
        if (fresh == null || replaced == null || fresh.equals(replaced)) return;
        var request = new Act.NewVotingKey.Request(
                self, replaced, new ProvenKey(fresh, keys.provePossession(new ProvenKey.Claim(self))));
        if (run == null) run = random.nextLong();
        boolean isNotice = now.state().needsNotice(request, run, now.next());
        var dated = new Act.DatedVotingKey.Dated(request, voice.dateAfter(now.executed()), run, isNotice);
        voice.offer(new Act.DatedVotingKey(dated, domain.sign(identity, dated)).toBytes(), now.roster());
    }

    private void publish(SeatReport next) {
        if (!next.complaints().equals(report.complaints())) LOG.log(Level.INFO, "complaining: " + next.complaints());
        if (!next.alarm().equals(report.alarm())) next.alarm().ifPresent(alarm -> LOG.log(Level.WARNING, alarm));
        report = next;
    }

    private static void logActsAbove(long height, MembershipState state) {
        state.enactments().stream()
                .filter(enactment -> enactment.at().height() > height)
                .forEach(enactment -> LOG.log(
                        Level.INFO,
                        "at height " + enactment.at().height() + ": "
                                + enactment.deed().describe()));
    }
}
