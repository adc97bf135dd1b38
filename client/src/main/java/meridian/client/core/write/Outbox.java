package meridian.client.core.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import meridian.client.ClientSettings;
import meridian.client.Status;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Fitness;
import meridian.client.core.trust.Nodes;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.flow.Bounds;
import meridian.protocol.flow.FloodLimit;
import meridian.protocol.flow.Headroom;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// The batches of one life of a gateway: gathered, signed within the window, and sent until they are certified.
/// Dropping an outbox is safe, because the next life's opening voids whatever of it has not been applied.
public final class Outbox {
    private static final long LONGEST_RESEND_GAP_NANOS = 1_000_000_000;

    /// Longer than a change of leader or of committee takes, so that neither refuses a write.
    private static final long LONGEST_QUEUEING_NANOS = 1_000_000_000;

    /// After this long in the queue, an operation may be turned away after all. Batches that stop landing for as long
    /// show an outage, and say nothing of the ledger's rate until they have been landing again for half of it.
    private static final long SHED_AFTER_NANOS = 2 * LONGEST_QUEUEING_NANOS;

    /// A bank with less than this in flight is not the cause of an overload, and is not refused for one.
    private static final int BACKLOG_BYTES = 64 << 10;

    /// What a member gets at first of the batches that it lacks.
    private static final int PAGE_BYTES = 128 << 10;

    private static final int PAGE_BATCHES = 64;
    private static final int MOST_PAGES = Limits.WINDOW_BATCHES / PAGE_BATCHES;

    /// What is left of a backlog that is cut, in what it has lately earned.
    private static final int KEPT_HORIZONS = 2;

    /// However little has been certified lately, this part of the queue or a full batch may be in flight.
    private static final int LEAST_WINDOW_DIVISOR = 10;

    private static final int LARGE_BATCH_BYTES = 16 << 10;
    /// While it is held by its [FloodLimit], since other banks' payments wait behind a whole batch.
    private static final int HELD_BATCH_OPERATIONS = 1000;

    private static final long SIGN_AGAIN_NANOS = 50_000_000;

    private final Environment environment;
    private final ClientSettings settings;
    private final Loop loop;
    private final Inbox inbox;
    private final FloodLimit flood;
    private final Nodes nodes;
    private final Signer signer;
    private final SigningDomain domain;
    private final OpenIds ids;
    private final BatchPace pace;
    private final Bounds bounds;
    private final Headroom room;
    private final Inquiries inquiries = new Inquiries();
    private final OwnCredits credits = new OwnCredits();
    private final OwnFunds funds;
    private final ArrayDeque<Parcel> queued = new ArrayDeque<>();
    private final ArrayDeque<Parcel> inFlight = new ArrayDeque<>();
    private final Map<Hash, Parcel> inFlightByHash = new HashMap<>();
    private final Map<Parcel, Headroom.Permit> permits = new HashMap<>();
    private ChainHead signedHead = ChainHead.EMPTY;
    private int queuedOperations;
    private int inFlightOperations;
    private int inFlightBytes;
    private long nextSigningNanos;
    private boolean flushPlanned;
    private boolean hasJustRested;
    private boolean isHeld;
    private boolean signing;
    private boolean abandoned;
    private long progressNanos;
    private final long begunNanos;
    private long ranNanos;
    private long landedNanos;
    private long landingSinceNanos;
    private long resentNanos;
    private long lastTookNanos;
    private long resendGapNanos;

    Outbox(Environment environment, Inbox inbox, Nodes nodes, Signer signer) {
        this.environment = environment;
        this.settings = environment.settings();
        this.loop = environment.loop();
        this.inbox = inbox;
        flood = new FloodLimit(environment.heap().process().company(), loop.nanoTime());
        this.nodes = nodes;
        this.signer = signer;
        domain = environment.genesis().domain(environment.scheme());
        ids = new OpenIds(environment.random().nextLong());
        funds = new OwnFunds(environment.bank(), loop);
        pace = new BatchPace(settings.batchInterval().toNanos());
        bounds = Bounds.queueOf(settings.maxQueuedOperations());
        room = new Headroom(bounds, loop::nanoTime);
        nextSigningNanos = loop.nanoTime();
        begunNanos = ranNanos = landingSinceNanos = resentNanos = loop.nanoTime();
        landedNanos = loop.nanoTime() - LONGEST_QUEUEING_NANOS;
    }

    /// Safe on any thread.
    void offered(Submission submission) {
        flood.offered(submission.size(), submission.calledNanos());
    }

    OpenIds ids() {
        return ids;
    }

    OwnCredits credits() {
        return credits;
    }

    int bank() {
        return environment.bank();
    }

    OwnFunds funds() {
        return funds;
    }

    /// See [OwnFunds].
    ///
    /// @param writes otherwise the proofs may be from before this life's opening, and are not kept
    /// @param chainHeight of the bank's last batch
    public CompletableFuture<Map<AccountId, Long>> spendable(
            List<AccountId> accounts, boolean writes, long chainHeight, OwnFunds.Prover prover) {
        return (writes ? funds : new OwnFunds(bank(), loop)).spendable(accounts, permits.keySet(), chainHeight, prover);
    }

    public int queuedOperations() {
        return queuedOperations;
    }

    /// Those that are queued or in flight.
    long openOperations() {
        return (long) queuedOperations + inFlightOperations;
    }

    /// Call at every tick. It turns away the newest of a queue that the ledger would take too long to certify, since a
    /// steep overload fills the queue before it shows.
    void tick(Callers callers) {
        long now = loop.nanoTime();
        updateRoom();
        funds.tick();
        boolean knowsRate = now - landedNanos < SHED_AFTER_NANOS && now - landingSinceNanos >= SHED_AFTER_NANOS / 2;
        if (!knowsRate || queued.isEmpty() || now - queued.element().begunNanos() < SHED_AFTER_NANOS) return;
        var shed = new ArrayDeque<Parcel>();
        long excess = openOperations() - Math.max(bounds.least(), KEPT_HORIZONS * room.earned());
        if (excess <= 0 || room.admits(1)) return;
        while (!queued.isEmpty()
                && !queued.getLast().mustBeSigned()
                && excess >= queued.getLast().count()) {
            shed.addFirst(queued.removeLast());
            release(shed.getFirst()).drop();
            credits.shed(shed.getFirst());
            funds.shed(shed.getFirst());
            excess -= shed.getFirst().count();
            queuedOperations -= shed.getFirst().count();
        }
        if (shed.isEmpty()) return;
        ids.forgetFrom(shed.getFirst());
        var told = new LinkedHashSet<Submission>();
        for (Parcel parcel : shed) told.addAll(parcel.turnAway(this::statusWhenShed));
        told.forEach(callers::update);
    }

    /// An earlier life or another gateway may have signed the same call.
    private Status statusWhenShed(Submission submission) {
        return submission.isForwarded() || submission.calledNanos() - begunNanos <= 0 ? Status.PENDING : Status.UNKNOWN;
    }

    /// Whether a new write must be refused as overloaded.
    boolean isBackedUp() {
        updateRoom();
        return (room.isBehind() || mayBeAtItsLimit()) && !room.admits(1);
    }

    /// A full window, or much in flight at a ledger that is not stalled. An outage alone refuses nothing.
    private boolean mayBeAtItsLimit() {
        Parcel first = queued.peek();
        return (first != null && !fitsWindow(first))
                || (inFlightBytes > BACKLOG_BYTES && loop.nanoTime() - landedNanos < LONGEST_QUEUEING_NANOS / 2);
    }

    private void updateRoom() {
        long now = loop.nanoTime();
        if (now - ranNanos > Fitness.FROZEN_NANOS) room.wasFrozenFor(now - ranNanos);
        ranNanos = now;
        countTheLast();
    }

    /// Only the last parcel grows, and it is counted when that matters, which spares each operation a lock.
    private void countTheLast() {
        Parcel last = queued.peekLast();
        if (last != null) count(last);
    }

    private Parcel newParcel(int bytes) {
        var parcel = new Parcel(bytes, loop.nanoTime());
        permits.put(parcel, room.begin(0));
        return parcel;
    }

    private void count(Parcel parcel) {
        requireNonNull(permits.get(parcel)).waits(parcel.count());
    }

    private Headroom.Permit release(Parcel parcel) {
        return requireNonNull(permits.remove(parcel));
    }

    /// Whether the window may soon hold up what is queued.
    public boolean isHalfFull() {
        return 2 * inFlight.size() >= settings.windowBatches()
                || 2 * inFlightBytes >= Limits.WINDOW_BYTES
                || outrunsLedger(2L * inFlightOperations);
    }

    public int batchesInFlight() {
        return inFlight.size();
    }

    /// Sends this life's opening, and returns its hash.
    Hash open(Hash previousOpening, long branch) {
        var random = environment.random();
        var nonce = new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
        var opening = Batch.opening(domain, signer, environment.bank(), previousOpening, nonce, branch);
        send(newParcel(0), opening);
        return opening.hash();
    }

    /// Later batches follow this head, which is the applied opening's.
    void opened(ChainHead head) {
        signedHead = head;
        credits.opened(head.sequence());
    }

    /// Sees to it that the next operations share a batch.
    void makeRoom(int count, int bytes) {
        Parcel last = queued.peekLast();
        boolean fits = last != null
                && last.count() + count <= settings.maxBatchOperations()
                && last.sizeBytes() + bytes <= Limits.BATCH_BYTES
                && (last.count() + count <= HELD_BATCH_OPERATIONS || !isHeld);
        if (fits) return;
        countTheLast();
        queued.add(newParcel(bytes));
    }

    /// Adds an operation whose id is new, after [#makeRoom].
    void enqueue(OperationCursor cursor, Submission submission, int position) {
        Parcel parcel = queued.getLast();
        int slot = parcel.append(submission.operations(), cursor);
        ids.put(cursor, parcel, slot);
        parcel.awaitOwn(slot, submission, position);
        queuedOperations++;
        funds.queued(cursor, parcel);
        if (!cursor.hasLongSeal() || cursor.kind() != Kind.TRANSFER) return;
        parcel.countCredit();
        credits.queued();
    }

    /// Signs what the window has room for once the interval has passed, and a large full batch at once. Small ones wait
    /// even if they are full, so that they share packets.
    public void flush() {
        awaitNeighbours();
        isHeld = flood.isHeld(loop.nanoTime());
        long waitNanos = nextSigningNanos - loop.nanoTime();
        boolean due = !flushPlanned && waitNanos <= 0;
        for (Parcel next = queued.peek(); next != null && !signing && fitsWindow(next); next = queued.peek()) {
            boolean full = queued.size() > 1 || next.count() >= settings.maxBatchOperations();
            if (!due && !(full && next.sizeBytes() >= LARGE_BATCH_BYTES)) {
                planFlush(waitNanos);
                return;
            }
            long heldNanos = flood.nanosToWait(next.count(), loop.nanoTime());
            if (heldNanos > 0) {
                planFlush(heldNanos);
                return;
            }
            count(queued.remove());
            queuedOperations -= next.count();
            long intervalNanos =
                    pace.untilTick(pace.intervalNanos(oldestAgeNanos()), settings.batchTick(), loop.wallNanos());
            nextSigningNanos = loop.nanoTime() + intervalNanos;
            sign(next);
            if (intervalNanos > 0) planFlush(intervalNanos);
        }
    }

    @Nullable
    Parcel inFlight(Hash batch) {
        return inFlightByHash.get(batch);
    }

    @Nullable
    Parcel oldest() {
        return inFlight.peek();
    }

    /// The oldest batch is on the chain. Its ids stay open until [#indexed].
    void landed() {
        Parcel parcel = inFlight.remove();
        inFlightByHash.remove(parcel.batch().hash());
        inFlightBytes -= parcel.batch().sizeBytes();
        inFlightOperations -= parcel.batch().count();
        release(parcel).finish();
        credits.landed(sequenceOf(parcel), parcel);
        if (parcel.batch().count() > 0) flood.paid(loop.nanoTime());
        long sinceLastNanos = loop.nanoTime() - landedNanos;
        landedNanos += sinceLastNanos;
        if (sinceLastNanos >= SHED_AFTER_NANOS) landingSinceNanos = landedNanos;
        pace.certifiedAfter(parcel.certifiedNanos(landedNanos) - parcel.signedNanos(), sinceLastNanos);
        // The time before a resend may have been a loss, which says nothing of the ledger's speed.
        lastTookNanos = Math.min(landedNanos - parcel.signedNanos(), landedNanos - resentNanos);
        progressed();
    }

    /// The index has one more parcel. It takes them in order, though the news may come in another.
    void indexed(Parcel parcel) {
        ids.forgetThrough(parcel);
    }

    /// Sends the oldest batch again if nothing has landed for a while, and says whether it did. A stall usually means
    /// that the members are busy, and copies would slow them further. So each is asked which of the rest it lacks.
    boolean resendIfStalled() {
        if (inFlight.isEmpty() || loop.nanoTime() - progressNanos < resendGapNanos) return false;
        if (loop.nanoTime() - inFlight.element().certifiedNanos(progressNanos) < resendGapNanos) return false;
        progressNanos = loop.nanoTime();
        resentNanos = progressNanos;
        // An opening is tiny, and after an outage members drop it until they have loaded their state.
        long longerNanos = resendGapNanos
                + resendGapNanos / (inFlight.element().batch().header().isOpening() ? 16 : 1);
        resendGapNanos = Math.max(resendGapNanos, Math.min(longerNanos, LONGEST_RESEND_GAP_NANOS));
        environment
                .network()
                .broadcast(
                        nodes.members(),
                        new ClientMessage.Submit(inFlight.element().batch()));
        inquiries.stalled();
        if (inFlight.size() > 1) inquire(nodes.members(), sequenceOf(inFlight.getLast()));
        return true;
    }

    public void resendLacking(Peer.Node member, ClientMessage.Lacking answer) {
        int pages = nodes.members().contains(member) ? Math.min(inquiries.pagesFor(member, answer), MOST_PAGES) : 0;
        long sentThrough = 0;
        int bytes = 0;
        int batches = 0;
        for (Parcel parcel : inFlight) {
            if (bytes >= pages * PAGE_BYTES || batches == pages * PAGE_BATCHES) break;
            if (sequenceOf(parcel) < answer.first() || sequenceOf(parcel) > answer.last()) continue;
            environment.network().send(member, new ClientMessage.Submit(parcel.batch()));
            sentThrough = sequenceOf(parcel);
            bytes += parcel.batch().sizeBytes();
            batches++;
        }
        if (batches == 0) return;
        inquiries.served(member, sentThrough, pages);
        if (sentThrough < answer.last()) inquire(List.of(member), answer.last());
    }

    /// For members that may have none of them. Their return may end an outage, so the pauses start short again.
    void resendTo(Collection<Peer.Node> members) {
        if (!members.isEmpty())
            resendGapNanos = Math.min(resendGapNanos, settings.resendAfter().toNanos());
        for (Parcel parcel : inFlight) {
            if (parcel.result() == null)
                environment.network().broadcast(members, new ClientMessage.Submit(parcel.batch()));
        }
    }

    /// Ends this life's signing, and returns its batches that may still apply until the next opening does.
    Map<Hash, Parcel> abandon() {
        abandoned = true;
        queued.forEach(parcel -> release(parcel).drop());
        queued.clear();
        queuedOperations = 0;
        return inFlightByHash;
    }

    private void inquire(Collection<Peer.Node> members, long lastSequence) {
        Parcel oldest = inFlight.element();
        var after = new ChainHead(sequenceOf(oldest), oldest.batch().hash(), signedHead.opening());
        environment.network().broadcast(members, new ClientMessage.Inquiry(inquiries.current(), after, lastSequence));
    }

    private static long sequenceOf(Parcel parcel) {
        return parcel.batch().header().sequence();
    }

    private boolean fitsWindow(Parcel next) {
        // The margin covers a batch's header.
        return inFlight.size() < settings.windowBatches()
                && inFlightBytes + next.sizeBytes() + 256 <= Limits.WINDOW_BYTES
                && !outrunsLedger(inFlightOperations);
    }

    /// A signed batch cannot be shed, and a steep overload would fill the window before it shows. So the window opens
    /// only as fast as certificates come back, which doubles it with each round trip.
    private boolean outrunsLedger(long operations) {
        int least = Math.max(settings.maxBatchOperations(), settings.maxQueuedOperations() / LEAST_WINDOW_DIVISOR);
        return operations > least && operations > room.earned();
    }

    private long oldestAgeNanos() {
        Parcel oldest = inFlight.peek();
        return oldest == null ? 0 : loop.nanoTime() - oldest.signedNanos();
    }

    /// On crowded connections even an idle gateway signs on a tick, or each small bank's transfer would be a packet
    /// to every member. So does one that gathers work, so that what its shards have held shares one batch.
    private void awaitNeighbours() {
        boolean wasIdle = !flushPlanned && !hasJustRested && !signing;
        hasJustRested = false;
        if (wasIdle
                && queued.size() == 1
                && (environment.network().isCrowded() || loop.gathersWork())
                && nextSigningNanos - loop.nanoTime() <= 0)
            nextSigningNanos = loop.nanoTime() + pace.untilIdleTick(settings.batchTick(), loop.wallNanos());
    }

    private void planFlush(long waitNanos) {
        if (flushPlanned) return;
        flushPlanned = true;
        inbox.restFor(waitNanos, () -> {
            flushPlanned = false;
            hasJustRested = true;
        });
    }

    /// Hashing is a quarter of a busy loop's work, so a large batch is signed beside it, and the next waits for that.
    private void sign(Parcel parcel) {
        ChainHead head = signedHead;
        byte[] operations = parcel.seal(loop.nanoTime());
        int count = parcel.count();
        Supplier<Batch> work = () -> Batch.after(head, domain, signer, environment.bank(), operations, count);
        Executor device = signer.queue();
        if (device != null) signBeside(device, work, parcel);
        else if (operations.length >= LARGE_BATCH_BYTES) signBeside(environment.helper(), work, parcel);
        else extend(parcel, work.get());
    }

    /// The parcel's ids are taken, so it keeps its place until it is signed or this life ends.
    private void signBeside(Executor where, Supplier<Batch> work, Parcel parcel) {
        if (abandoned) return;
        signing = true;
        Signing.beside(loop, where, work, batch -> {
            if (batch.isEmpty()) {
                loop.after(SIGN_AGAIN_NANOS, () -> signBeside(where, work, parcel));
            } else if (!abandoned) {
                signing = false;
                extend(parcel, batch.get());
                flush();
            }
        });
    }

    private void extend(Parcel parcel, Batch batch) {
        signedHead = requireNonNull(signedHead.after(batch));
        send(parcel, batch);
    }

    private void send(Parcel parcel, Batch batch) {
        environment.network().broadcast(nodes.members(), new ClientMessage.Submit(batch));
        if (inFlight.isEmpty()) progressed();
        parcel.signed(batch, loop.nanoTime());
        inFlight.add(parcel);
        inFlightByHash.put(batch.hash(), parcel);
        inFlightBytes += batch.sizeBytes();
        inFlightOperations += batch.count();
    }

    /// A ledger that is slow is not stalled, and copies would slow it further.
    private void progressed() {
        progressNanos = loop.nanoTime();
        resendGapNanos =
                Math.max(settings.resendAfter().toNanos(), Math.min(2 * lastTookNanos, LONGEST_RESEND_GAP_NANOS));
    }
}
