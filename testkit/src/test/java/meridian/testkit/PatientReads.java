package meridian.testkit;

/// A gateway gives a read up after 2 s by default, which a loaded machine can exceed.
public final class PatientReads {
    private PatientReads() {}

    /// Gives a read of the ledger's state a long timeout, unless it has its own.
    public static String of(String path) {
        boolean lacksOne = path.matches("/v1/(accounts/|transfers/|holds/|ledger).*") && !path.contains("timeout_ms=");
        return lacksOne ? path + (path.contains("?") ? "&" : "?") + "timeout_ms=30000" : path;
    }
}
