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

    @Test
    void aStepThatIsNotFollowedIsNamed() {
        assertEquals(0, Alarm.ofStep("core-1", 0).size());
        Alarm raised = Alarm.ofStep("core-1", -3_599_999).getFirst();

        assertEquals(Alarm.Code.CLOCK_STEPPED, raised.code());
        assertEquals(
                "the clock of core-1 has stepped back by 3600 s",
                raised.detail().split(",", -1)[0]);
    }
}
