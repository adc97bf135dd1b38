package meridian.replica.follower;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.flow.SharedRoom;
import meridian.protocol.roster.Roster;

/// Counts the questions that wait for their answers, for each bank and for all together. Safe on any thread.
final class OpenQueries {
    static final int MAX_PER_BANK = 4096;
    static final SharedRoom ROOM = new SharedRoom(32 * MAX_PER_BANK, 16);

    private final AtomicIntegerArray byBank = new AtomicIntegerArray(Roster.MAX_BANKS);
    private final AtomicLong all = new AtomicLong();

    /// Says whether there is room. Either way the question counts until it is closed.
    boolean open(int bank, int weight) {
        int held = byBank.getAndAdd(bank, weight);
        long allHeld = all.getAndAdd(weight);
        return held + weight <= MAX_PER_BANK && ROOM.admits(weight, held, allHeld);
    }

    void close(int bank, int weight) {
        byBank.addAndGet(bank, -weight);
        all.addAndGet(-weight);
    }
}
