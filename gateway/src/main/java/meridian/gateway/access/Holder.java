package meridian.gateway.access;

/// Whom a token stands for.
public record Holder(String bank, Grant grant) {}
