package meridian.testkit.load.message;

/// A part of a bank's own system. One thread ticks it and gives it its answers, and it never blocks.
interface BankSystem {
    void tick();

    /// Whether it waits for nothing. Any thread may ask.
    boolean isDone();

    /// From now on it sends nothing and notes nothing.
    void stop();
}
