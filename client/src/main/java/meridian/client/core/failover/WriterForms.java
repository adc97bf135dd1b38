package meridian.client.core.failover;

/// What a spare has proven about the errands that its bank's writer may be sent.
public enum WriterForms {
    /// It opened before the switch of the rules, so it may be of release 3.0.0.
    EARLIER,
    /// An epoch has ended, perhaps with the switch.
    UNPROVEN,
    NEW
}
