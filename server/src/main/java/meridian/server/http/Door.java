package meridian.server.http;

import java.util.function.LongSupplier;
import meridian.protocol.flow.Bounds;
import meridian.protocol.flow.FloodLimit;
import meridian.protocol.flow.Headroom;

/// Gives each of one party's writes a permit of its [Headroom] by its head, so that a refusal costs almost nothing. Any
/// thread may call it.
final class Door {
    /// In place of a length. Such a body is taken to be like the last, since one that is refused never shows its own.
    static final int CHUNKED = -1;

    private static final long BYTES_OF_A_TRANSFER = 105;

    /// What a request costs beside its body.
    private static final long COST_OF_A_REQUEST = 4;

    /// The most that a body counts while it comes at its caller's pace, so that a slow one keeps nobody out.
    private static final long COST_WHILE_ARRIVING = Bounds.WRITES.least() / 2;

    /// What the doors of a server share.
    record Hall(Headroom writes, Headroom messages, FloodLimit.Company company, SocketLag lag, LongSupplier clock) {
        Hall(int cores, LongSupplier clock) {
            this(
                    new Headroom(Bounds.writesOn(cores), clock),
                    new Headroom(Bounds.messagesOn(cores), clock),
                    new FloodLimit.Company(),
                    new SocketLag(clock),
                    clock);
        }
    }

    /// One write that was let in.
    final class Pass {
        private final Request request;
        private final Headroom.Permit permit;
        private final boolean isChunked;
        private final boolean countsToItsAnswer;
        private final long enteredNanos = clock.getAsLong();
        private long bytes;
        private boolean isHeld;

        private Pass(Request request, Headroom room, long bytes, boolean isChunked) {
            this.request = request;
            this.bytes = bytes;
            this.isChunked = isChunked;
            countsToItsAnswer = request.work() == Work.WRITE || room.equals(inSeemingOutage);
            permit = room.take(Math.min(costOf(request, bytes), COST_WHILE_ARRIVING));
            isHeld = mayFlood(request.work()) && flood.isHeld(enteredNanos);
        }

        /// Whether it came in what may be a flood.
        boolean isHeld() {
            return isHeld;
        }

        /// See [FloodLimit#nanosToWait].
        ///
        /// @throws HttpError if it has waited long in a flood that has proved to be no burst
        long nanosToWait() {
            long now = clock.getAsLong();
            long nanos = isHeld ? flood.nanosToWait(transfersIn(bytes), now) : 0;
            isHeld = nanos > 0;
            if (isHeld && now - enteredNanos > Bounds.STALL_NANOS / 2 && writes.isBehind())
                throw Exchange.overloaded("writes come faster than they could ever be served");
            return nanos;
        }

        /// The server is holding it back, or all of it has come.
        void waits(long bodyBytes) {
            if (isChunked) lastChunkedBytes = Math.max(RequestReader.READ_BYTES, bodyBytes);
            if (mayFlood(request.work()) && bodyBytes > bytes)
                flood.offered(transfersIn(bodyBytes - bytes), clock.getAsLong());
            bytes = bodyBytes;
            permit.waits(costOf(request, bytes));
        }

        /// All of it has come.
        ///
        /// @throws HttpError if it is large, and others have taken the room meanwhile
        void arrived(long bodyBytes) {
            waits(bodyBytes);
            long cost = costOf(request, bytes);
            if (cost > COST_WHILE_ARRIVING && !permit.stillFits(cost)) refuse(request);
        }

        /// Its handler has returned. A write that may wait for another ends here, since that one may need its room.
        void handled() {
            if (countsToItsAnswer) return;
            var taking = request.taking();
            if (taking != null) taking.whenComplete((_, _) -> permit.waitsForOthers());
            else if (request.work() == Work.WRITE_OR_REPLY) permit.drop();
            else permit.finish();
        }

        void answered() {
            if (request.work() != Work.WRITE) {
                permit.finish();
            } else if (request.isTurnedAway()) {
                permit.turnAway();
            } else {
                permit.finish();
                flood.paid(clock.getAsLong());
            }
        }

        void leave() {
            permit.drop();
        }
    }

    private final LongSupplier clock;
    private final Headroom writes;
    private final Headroom messages;
    /// A party that cannot pay must hear the cause, and not of an overload.
    private final Headroom inOutage;

    /// But an overload can starve a party's thread until it only seems so, and its writes then still take their time.
    private final Headroom inSeemingOutage;

    private final Headroom allWrites;
    private final FloodLimit flood;
    private final SocketLag lag;
    private volatile long lastChunkedBytes = RequestReader.READ_BYTES;

    Door(Hall hall) {
        clock = hall.clock;
        writes = hall.writes.newPart(Bounds.WRITES);
        messages = hall.messages.newPart(Bounds.MESSAGES);
        inOutage = new Headroom(Bounds.WRITES, clock);
        inSeemingOutage = hall.writes.newPart(Bounds.WRITES);
        allWrites = hall.writes;
        lag = hall.lag;
        flood = new FloodLimit(hall.company, clock.getAsLong());
    }

    /// @param unreadNanos how long it has waited for its socket's thread
    /// @throws HttpError if the write would wait too long
    Pass enter(Request request, long announcedBytes, long unreadNanos) {
        long bytes = announcedBytes == CHUNKED ? lastChunkedBytes : announcedBytes;
        if (mayFlood(request.work())) flood.offered(transfersIn(bytes), clock.getAsLong());
        Headroom room = roomFor(request.work());
        if (!admits(room, request, bytes, unreadNanos)) refuse(request);
        return new Pass(request, room, bytes, announcedBytes == CHUNKED);
    }

    /// Decides about one more like this [Work#WRITE_OR_REPLY], and gives it no pass.
    boolean admitsAnother(Request like, long bytes, long unreadNanos) {
        return admits(messages, like, bytes, unreadNanos);
    }

    private boolean admits(Headroom room, Request request, long bytes, long unreadNanos) {
        lag.note(unreadNanos);
        long cost = costOf(request, bytes);
        // A message ends in a write to the same ledger.
        boolean isLedgerBehind = request.work() == Work.WRITE_OR_REPLY && writes.isBehind() && !writes.admits(cost);
        return !isLedgerBehind && room.admits(cost, unreadNanos);
    }

    private Headroom roomFor(Work work) {
        if (work == Work.WRITE_OR_REPLY) return messages;
        if (work != Work.WRITE_IN_OUTAGE) return writes;
        return allWrites.isBehind() ? inSeemingOutage : inOutage;
    }

    private static void refuse(Request request) {
        if (request.work() != Work.WRITE_OR_REPLY)
            throw Exchange.overloaded("earlier writes are more than can be served soon");
        request.setOverloaded();
    }

    /// A body takes time as it takes memory, by its copies. A message's copies are mostly kept text.
    private static long costOf(Request request, long bodyBytes) {
        int copies = request.work() == Work.WRITE_OR_REPLY ? Request.COPIES_OF_AN_ARRAY : request.copiesOfBody();
        return COST_OF_A_REQUEST + transfersIn(bodyBytes * (1 + copies) / (1 + Request.COPIES_OF_AN_ARRAY));
    }

    private static long transfersIn(long bytes) {
        return Math.ceilDiv(bytes, BYTES_OF_A_TRANSFER);
    }

    private static boolean mayFlood(Work work) {
        return work == Work.WRITE || work == Work.WRITE_IN_TURN;
    }
}
