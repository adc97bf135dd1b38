package meridian.replica.ledger;

import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import meridian.replica.port.Platform;

/// The other cores and a secret, which are all that the ledger needs of its platform. They change no result.
@FunctionalInterface
public interface Parallel {
    Parallel ONE_THREAD = (parts, part) -> {
        for (int i = 0; i < parts; i++) part.accept(i);
    };

    /// Runs `part` for each number from 0 to `parts - 1`, perhaps on several cores, and returns when all are done.
    void run(int parts, IntConsumer part);

    /// Perhaps runs a task on another core, soon. The caller must do the same work itself if it needs it done.
    default void offer(Runnable help) {}

    /// Seeds the index of ids that banks choose, so they must not know it. This one is for blocks that can be trusted.
    default long secret() {
        return 0;
    }

    /// The same cores, and a thread for what is [offered][#offer].
    default Parallel helpedBy(Executor helper) {
        return with(helper, this::secret);
    }

    /// The same with a source for each [#secret].
    default Parallel keyedBy(LongSupplier secrets) {
        return with(this::offer, secrets);
    }

    private Parallel with(Executor helper, LongSupplier secrets) {
        Parallel cores = this;
        return new Parallel() {
            @Override
            public void run(int parts, IntConsumer part) {
                cores.run(parts, part);
            }

            @Override
            public void offer(Runnable help) {
                helper.execute(help);
            }

            @Override
            public long secret() {
                return secrets.getAsLong();
            }
        };
    }

    /// A node's cores, with its `feeds` loop as the helper.
    static Parallel of(Platform platform) {
        Parallel cores = platform::parallel;
        return cores.helpedBy(help -> platform.loop("feeds").post(help))
                .keyedBy(() -> platform.random().nextLong());
    }
}
