package meridian.cli.cluster;

import static meridian.cli.cluster.ProcessKind.CORE;
import static meridian.cli.cluster.ProcessKind.GATEWAY;
import static meridian.cli.cluster.ProcessKind.STANDBY;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PriorityTest {
    private static final List<ProcessKind> WITH_A_GATEWAY = List.of(CORE, STANDBY, GATEWAY);

    @Test
    void nodesGiveWayToAGatewayWithWhichTheyShareFewCores() {
        assertEquals(List.of(7, 7, 0), lateNicenesses(WITH_A_GATEWAY, 8));
    }

    @Test
    void theyGiveWayToNothingOnARoomyHostOrWithoutAGateway() {
        assertEquals(List.of(0, 0, 0), lateNicenesses(WITH_A_GATEWAY, 12));
        assertEquals(List.of(0, 0), lateNicenesses(List.of(CORE, STANDBY), 4));
    }

    @Test
    void thoseThatGaveWayFromTheStartDoNotGiveWayTwice() {
        List<ProcessKind> crowd = Stream.concat(Collections.nCopies(40, CORE).stream(), Stream.of(GATEWAY))
                .toList();
        assertEquals(Collections.nCopies(crowd.size(), 0), lateNicenesses(crowd, 2));
    }

    private static List<Integer> lateNicenesses(List<ProcessKind> host, int cores) {
        return host.stream()
                .map(kind -> Priority.lateNiceness(kind, host, new Machine(cores, 64 << 10)))
                .toList();
    }
}
