package meridian.replica.membership;

/// A seat that could pass from a member to a standby.
public record Move(String leaving, String joining) {}
