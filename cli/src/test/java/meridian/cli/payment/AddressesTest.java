package meridian.cli.payment;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import org.junit.jupiter.api.Test;

class AddressesTest {
    private final Addresses addresses =
            new Addresses(List.of(gateway("first"), gateway("second")), ClusterHttp.SILENCE);
    private final List<String> asked = new CopyOnWriteArrayList<>();

    @Test
    void aFrozenGatewayIsPassedOverAndItsAttemptStaysOpen() throws InterruptedException {
        var frozen = new CountDownLatch(1);
        Addresses.Call<String> call = gateway -> {
            if (gateway.name().equals("first")) frozen.await();
            return gateway.name();
        };

        assertEquals(new Addresses.Result<>("second", true), addresses.call(call, _ -> true, _ -> false));
    }

    @Test
    void whatTheNextGatewayServesDoesNotKeepACallAtAFrozenOne() throws Exception {
        var waits = new CountDownLatch(1);
        Addresses.Call<String> frozenAtFirst = gateway -> {
            if (gateway.name().equals("second")) return "served";
            waits.countDown();
            return new LinkedBlockingQueue<String>().take();
        };
        var stranded = new FutureTask<>(() -> addresses.call(frozenAtFirst, _ -> true, _ -> false));
        Thread.startVirtualThread(stranded);
        waits.await();

        for (int calls = 0; calls < 1000 && !stranded.isDone(); calls++) {
            addresses.call(Entry::name, "second"::equals, _ -> true);
            Thread.sleep(10);
        }
        assertTrue(stranded.isDone());
    }

    @Test
    void aGatewayThatIsCutOffIsLeftForOneThatServes() throws InterruptedException {
        Addresses.Call<String> call = gateway -> {
            asked.add(gateway.name());
            return gateway.name().equals("first") ? "refused" : "applied";
        };

        assertEquals(
                "applied",
                addresses.call(call, "applied"::equals, "refused"::equals).value());
        asked.clear();
        addresses.call(call, "applied"::equals, "refused"::equals);
        assertEquals("second", asked.getFirst());
    }

    @Test
    void whatBothGatewaysRefuseIsRefused() throws InterruptedException {
        assertEquals(
                new Addresses.Result<>("refused", false),
                addresses.call(_ -> "refused", _ -> false, "refused"::equals));
    }

    private static Entry gateway(String name) {
        return new Entry(name, "B01", "here", "data", "pid", "http://" + name, "token");
    }
}
