package meridian.gateway.record;

/// Where a payment stands.
public enum RowStatus {
    PAID("ACSC"),
    REJECTED("RJCT"),
    PENDING("PDNG"),
    /// It is pending too, and waits in its payer's queue.
    QUEUED("queued");

    private final String label;

    RowStatus(String label) {
        this.label = label;
    }

    static RowStatus of(RecordRow row) {
        if (row.paid() != null) return PAID;
        // With no code, its id has ended and its fate is that of a copy.
        if (row.rejection() != null) return row.rejection().code().isEmpty() ? PENDING : REJECTED;
        return row.isQueued() ? QUEUED : PENDING;
    }

    /// As a search spells it.
    public String label() {
        return label;
    }

    public boolean isFinal() {
        return this == PAID || this == REJECTED;
    }
}
