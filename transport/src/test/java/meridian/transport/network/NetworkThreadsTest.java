package meridian.transport.network;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import org.junit.jupiter.api.Test;

class NetworkThreadsTest {
    @Test
    void thirtyBanksGetTheirResultsWithoutAHandOff() {
        try (var threads = new NetworkThreads(2)) {
            assertEquals(Map.of(threads.gateways().eventLoop(), 30L), banksByThread(threads, 30));
        }
    }

    @Test
    void aThousandBanksShareSeveralThreadsAndNeverThatOfTheVotes() {
        try (var threads = new NetworkThreads(2)) {
            var banks = banksByThread(threads, 1000);
            assertEquals(
                    List.of(32L, 242L, 242L, 242L, 242L),
                    banks.values().stream().sorted().toList());
            assertFalse(banks.containsKey(threads.votes().eventLoop()));
        }
    }

    private static Map<EventLoop, Long> banksByThread(NetworkThreads threads, int banks) {
        return IntStream.range(0, banks)
                .mapToObj(bank -> new Peer.Gateway(bank, 1))
                .collect(groupingBy(gateway -> threads.next(Lane.VOTES, gateway), counting()));
    }
}
