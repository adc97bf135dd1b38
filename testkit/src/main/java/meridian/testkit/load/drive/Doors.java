package meridian.testkit.load.drive;

import java.io.IOException;
import java.util.Map;

/// The doors of the banks whose gateways belong on this host.
public interface Doors extends AutoCloseable {
    /// By bank index.
    Map<Integer, Door> byBank();

    @Override
    void close() throws IOException;
}
