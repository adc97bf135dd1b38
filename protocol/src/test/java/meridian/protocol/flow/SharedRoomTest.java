package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedRoomTest {
    private static final int BANKS = 1000;
    private static final int SHARE_BYTES = 8 << 20;
    private static final SharedRoom ROOM = new SharedRoom(64 << 20, 16 << 10);

    private final Mailbox<Integer> mailbox =
            new Mailbox<Integer>(new HandLoop(), SHARE_BYTES, Duration.ofSeconds(5)).within(ROOM);

    @ParameterizedTest
    @ValueSource(ints = {1 << 10, 10 << 10, 512 << 10})
    void floodsStayWithinTheRoomAndLeaveAQuietBankItsPart(int taskBytes) {
        for (int round = 0; round < 200; round++) {
            for (int bank = 1; bank < BANKS; bank++) mailbox.add(bank, taskBytes, () -> {});
        }

        assertTrue(mailbox.heldBytes() <= ROOM.total() + taskBytes, "it holds " + mailbox.heldBytes());
        for (int task = 0; task < 16; task++) assertTrue(mailbox.add(0, 1 << 10, () -> {}));
    }

    @Test
    void aLoneBankHasItsWholeShare() {
        for (int task = 0; task < 1000; task++) mailbox.add(0, 16 << 10, () -> {});

        assertEquals(SHARE_BYTES, mailbox.heldBytes());
    }
}
