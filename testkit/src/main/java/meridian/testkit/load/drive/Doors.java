package meridian.testkit.load.drive;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Traffic;

/// The doors of the banks whose gateways belong on this host.
public interface Doors extends AutoCloseable {
    /// By bank index.
    Map<Integer, Door> byBank();

    /// What this host's banks were told of their messages that the ledger contradicts. Call it once the load has ended.
    default List<String> wrongAtPayees(Traffic traffic, AnswerLog answers, long startHeight) {
        return List.of();
    }

    @Override
    void close() throws IOException;
}
