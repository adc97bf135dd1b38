package meridian.gateway.access;

/// Whom a token stands for, and what its file says that it may do.
public record Holder(String bank, Grant grant, TokenLimits limits) {
    public Holder(String bank, Grant grant) {
        this(bank, grant, TokenLimits.NONE);
    }
}
