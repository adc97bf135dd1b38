package meridian.replica.seat;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import meridian.protocol.message.ConsensusMessage.Room;
import meridian.replica.flow.LogRoom;
import meridian.replica.timing.Span;

/// Tells the members while this node's disk is short of room, and the [LogRoom] what they all say.
final class Rooms {
    private record Word(long bytes, long nanos) {}

    private final Seat seat;
    private final NodeState node;
    private final IntPredicate isGone;
    private final Map<Integer, Word> bySeat = new HashMap<>();

    Rooms(Seat seat, NodeState node, IntPredicate isGone) {
        this.seat = seat;
        this.node = node;
        this.isGone = isGone;
    }

    void heard(int member, long bytes) {
        bySeat.put(member, new Word(bytes, seat.now()));
    }

    void say(long ownBytes) {
        if (ownBytes != LogRoom.AMPLE) seat.broadcast(new Room(ownBytes));
        heard(seat.index(), ownBytes);
        long[] rooms = IntStream.range(0, seat.committee().size())
                .filter(member -> member == seat.index() || !isGone.test(member))
                .mapToLong(this::roomOf)
                .toArray();
        node.shares().room().measured(rooms, seat.committee().quorum());
    }

    private long roomOf(int member) {
        Word last = bySeat.get(member);
        return last == null || seat.now() - last.nanos() > node.timing().nanos(Span.MAX_TIMEOUT)
                ? LogRoom.AMPLE
                : last.bytes();
    }
}
