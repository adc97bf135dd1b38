package meridian.protocol.genesis;

/// The gate before [FifthRules]. Until the ledger has switched to [#VERSION], a process sends, stores and executes only
/// what release 4.0.0
/// can follow, so the two run side by side and any process can go back.
///
/// A node asks `MembershipState.hasFourthRules()`, and a gateway `AgentView.fourth()`. Every tag is always read.
public final class FourthRules {
    /// Its first block ends an epoch.
    public static final int VERSION = 4;

    /// The empty file that a data folder gets before anything in a new form. It keeps earlier releases out.
    public static final String FOLDER_MARK = "format-5";

    private FourthRules() {}

    public static boolean holdUnder(int rulesVersion) {
        return rulesVersion >= VERSION;
    }
}
