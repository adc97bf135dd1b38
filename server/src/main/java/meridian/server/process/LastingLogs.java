package meridian.server.process;

import java.util.logging.LogManager;

/// Keeps the log open until the process ends. The JDK's own manager removes every handler on SIGTERM, while a
/// [PlannedStop] still finishes calls that must be audited. The launcher names this one in `java.util.logging.manager`.
public final class LastingLogs extends LogManager {
    @Override
    public void reset() {}
}
