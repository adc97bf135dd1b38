package meridian.gateway.iso;

/// Which names a transaction has, beside that of its message. Seals hold these positions, so they never change.
public enum Naming {
    BOTH(true, true),
    UETR(true, false),
    TX_ID(false, true),
    NEITHER(false, false);

    public final boolean hasUetr;
    public final boolean hasTxId;

    Naming(boolean hasUetr, boolean hasTxId) {
        this.hasUetr = hasUetr;
        this.hasTxId = hasTxId;
    }

    public static Naming of(Identity identity) {
        boolean hasUetr = identity.hasUetr() && !identity.isReturn();
        if (identity.transactionId().isEmpty()) return hasUetr ? UETR : NEITHER;
        return hasUetr ? BOTH : TX_ID;
    }

    boolean sharesOnlyTheMessageWith(Naming other) {
        return !(hasUetr && other.hasUetr) && !(hasTxId && other.hasTxId);
    }
}
