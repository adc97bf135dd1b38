package meridian.testkit.load.check;

/// What keeps an account from spending its whole balance.
public enum Limit {
    FROZEN,
    CLOSED,
    /// Holds reserve some of it.
    HELD
}
