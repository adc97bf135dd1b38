package meridian.gateway.presence;

/// Whether a bank takes offers.
public enum Presence {
    /// The gateway has yet to read it.
    UNKNOWN,
    SIGNED_ON,
    SIGNED_OFF;

    /// ISO 20022's reason `OfflineCreditorAgent`.
    public static final String OFFLINE = "AB08";
}
