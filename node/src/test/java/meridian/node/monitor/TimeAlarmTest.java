package meridian.node.monitor;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class TimeAlarmTest {
    @Test
    void ledgerTimeThatIsMoreThanTenSecondsAheadRaisesIt() {
        assertEquals(List.of(), Alarm.ofTime(0, 1_000_000));
        assertEquals(List.of(), Alarm.ofTime(1_010_000, 1_000_000));
        assertEquals(
                Alarm.Code.TIME_AHEAD,
                Alarm.ofTime(1_010_001, 1_000_000).getFirst().code());
    }
}
