package meridian.gateway.payer;

import org.jspecify.annotations.Nullable;

/// The payments that one call has begun on one shard.
final class Cohort {
    /// Null unless they must apply in order.
    final @Nullable OrderedFile file;

    /// Null until one of them fetches.
    @Nullable
    HoldingsReader reader;

    /// Frees their room in the [Allowance]. With none they make no offer, but still hear of what is settled.
    @Nullable
    Runnable release;

    private int open;

    Cohort(@Nullable OrderedFile file) {
        this.file = file;
    }

    boolean hasRoom() {
        return release != null;
    }

    void add() {
        open++;
    }

    void ended() {
        if (--open == 0 && release != null) release.run();
    }
}
