package meridian.replica.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.LogUsage;
import meridian.protocol.roster.Roster;
import meridian.replica.membership.Consortium;
import org.junit.jupiter.api.Test;

class LogRoomTest {
    private static final long GB = 1_000_000_000;
    private static final long AMPLE = LogRoom.AMPLE;

    private final Roster roster = Consortium.anyRoster();
    private final LogRoom room = new LogRoom();
    private List<BankState> banks = List.of(BankState.NEW, BankState.NEW);
    private long height;

    @Test
    void aBlockThatIsReplayedAfterARestartCountsOnce() {
        List<BankState> snapshot = banks;
        add(GB, 0);
        var restarted = new LogRoom();
        restarted.recall(room.dueForStoring().orElseThrow());

        restarted.follow(snapshot, roster, 0, 0);
        restarted.follow(banks, roster, 1, 0);
        assertEquals(Optional.empty(), restarted.dueForStoring());
        restarted.follow(with(GB, 0), roster, 2, 0);
        assertEquals(
                List.of(2 * GB, 0L), restarted.dueForStoring().orElseThrow().bytes());
    }

    @Test
    void theRoomIsThatOfAQuorumOfThoseThatAreThere() {
        add(2 * GB, 0);

        assertTrue(letsWith(0, AMPLE, AMPLE, AMPLE));
        assertFalse(letsWith(0, GB, AMPLE, AMPLE));
        assertFalse(letsWith(GB, AMPLE, AMPLE));
        assertTrue(letsWith(GB, GB));
    }

    @Test
    void aBankThatKeepsToItsEvenRateLeavesOthersRoomForDays() {
        long freeBytes = 10 * GB;
        long perMinute = roster.bytesPerDayOf(0) / 1440;

        for (int minute = 0; minute < 2 * 1440; minute++) {
            long added = letsWith(freeBytes, freeBytes, freeBytes) ? perMinute : 0;
            add(added, minute * 60_000L);
            freeBytes -= added;
        }

        assertTrue(freeBytes > GB && freeBytes < 3 * GB, freeBytes + " bytes are free");
        assertTrue(room.lets(1, 1 << 20, false));
    }

    @Test
    void aLeaderIsBlamedOnlyFarBeyondWhatItWouldTakeFromARelay() {
        add(3 * GB, 0);

        assertFalse(letsWith(2 * GB, 2 * GB, 2 * GB));
        assertTrue(room.lets(0, 0, true));
        assertFalse(letsWith(GB, GB, GB) || room.lets(0, 0, true));
        assertEquals(0, room.excessBytes(with(1000, 0), roster, 0));
        assertFalse(letsWith(GB / 2, GB / 2, GB / 2));
        assertEquals(1000, room.excessBytes(with(1000, 0), roster, 0));
    }

    @Test
    void aSmallDiskThatPrunesIsNotShort() {
        assertFalse(LogRoom.isShort(5 * GB, GB / 4));
        assertTrue(LogRoom.isShort(5 * GB, 5 * GB));
    }

    private boolean letsWith(long... roomsBytes) {
        room.measured(roomsBytes, 3);
        return room.lets(0, 1000, false);
    }

    private void add(long bytes, long timeMillis) {
        banks = with(bytes, timeMillis);
        room.follow(banks, roster, ++height, timeMillis);
    }

    private List<BankState> with(long bytes, long timeMillis) {
        LogUsage used = banks.getFirst().usage().log().plus(bytes, timeMillis, roster.bytesPerDayOf(0));
        var next = new ArrayList<>(banks);
        next.set(0, BankState.NEW.withUsage(new BankState.Usage(0, 0, used)));
        return next;
    }
}
