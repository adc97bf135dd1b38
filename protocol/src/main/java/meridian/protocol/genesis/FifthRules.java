package meridian.protocol.genesis;

/// The gate. Until the ledger has switched to [#VERSION], a process sends, stores and executes only what the previous
/// release can follow, so the two run side by side and any process can go back.
///
/// A node asks `MembershipState.hasFifthRules()`, and a gateway `AgentView.fifth()`. Every tag is always read.
public final class FifthRules {
    /// Its first block ends an epoch.
    public static final int VERSION = 5;

    /// The empty file that a data folder gets before anything in a new form. It keeps earlier releases out.
    public static final String FOLDER_MARK = "format-7";

    /// What the preview of 6.0.0 writes in its place.
    public static final String PREVIEW_FOLDER_MARK = "format-6";

    private FifthRules() {}

    public static boolean holdUnder(int rulesVersion) {
        return rulesVersion >= VERSION;
    }
}
