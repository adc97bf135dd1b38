package meridian.protocol.genesis;

/// The gate. Until the ledger has switched to [#RULES], a process sends, stores and executes only as the release
/// before this one does, so the two run side by side and any process can go back.
///
/// A node asks `MembershipState.hasNewForms()`, and a gateway `Gateway.hasNewForms()`. Every tag is always read.
public final class NewForms {
    /// The version of the rules that opens the gate. Its first block ends an epoch.
    public static final int RULES = 3;

    /// The empty file that a data folder gets before anything in a new form. It keeps earlier releases out.
    public static final String FOLDER_MARK = "format-4";

    private NewForms() {}

    public static boolean holdUnder(int rulesVersion) {
        return rulesVersion >= RULES;
    }
}
