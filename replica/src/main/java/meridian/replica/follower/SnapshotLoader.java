package meridian.replica.follower;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.protocol.proof.Anchor;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.StateAssembler;
import meridian.replica.port.Platform;
import meridian.replica.storage.SnapshotStore;
import meridian.replica.storage.StoredState;
import org.jspecify.annotations.Nullable;

/// Turns the newest snapshot that passes its checks into a ledger, on the snapshot loop. It works in short steps, so a
/// state transfer can run meanwhile, and starts over if that brings a newer snapshot.
final class SnapshotLoader {
    private static final System.Logger LOG = System.getLogger(SnapshotLoader.class.getName());
    private static final Duration HANDOVERS_PAUSE = Duration.ofMillis(200);
    private static final int CHUNKS_AT_ONCE = 1024;
    /// One thread reads and patches so many neighbours together.
    private static final int CHUNKS_IN_A_RUN = 16;
    /// So many of a large state are read by one thread. More would only run cold code side by side, and keep the
    /// compilers from the CPU.
    private static final int CHUNKS_ALONE = 128;

    private static final long LARGE_STATE_BYTES = 16 << 20;

    /// A state from which to replay the stored blocks.
    ///
    /// @param anchor the snapshot's; missing at the genesis
    record Base(
            Ledger ledger, long height, long work, @Nullable Anchor anchor) {}

    private record Load(StoredState state, StateAssembler assembler) {
        OptionalInt firstMissing(int from, int to) {
            return IntStream.range(from, to)
                    .filter(index -> !assembler.has(index))
                    .findFirst();
        }

        void read(int from, int to) {
            int index = firstMissing(from, to).orElse(to);
            for (byte[] chunk : state.chunks(index, to - index)) {
                if (!assembler.has(index) && !assembler.accept(index, chunk)) return;
                index++;
            }
        }
    }

    private final Platform platform;
    private final Follower follower;
    private final SnapshotStore store;
    private final Consumer<Base> loaded;
    private final Runnable noSnapshot;

    SnapshotLoader(Platform platform, Follower follower, Consumer<Base> loaded, Runnable noSnapshot) {
        this.platform = platform;
        this.follower = follower;
        this.store = follower.snapshots();
        this.loaded = loaded;
        this.noSnapshot = noSnapshot;
    }

    /// Any thread.
    ///
    /// @param assembled what a state transfer has put together of its snapshot, if anything
    void begin(@Nullable StateAssembler assembled) {
        store.loop()
                .post(() ->
                        store.newest().ifPresentOrElse(state -> step(state, () -> open(state, assembled)), noSnapshot));
    }

    private void step(StoredState state, Runnable work) {
        if (store.newest().filter(state::equals).isEmpty()) {
            begin(null);
            return;
        }
        try {
            work.run();
        } catch (MalformedException e) {
            store.discard(state);
            startOver(state, String.valueOf(e.getMessage()));
        }
    }

    private void startOver(StoredState dropped, String cause) {
        LOG.log(WARNING, "dropping the snapshot of height {0,number,#}: {1}", dropped.height(), cause);
        begin(null);
    }

    /// A snapshot is not damaged just because the handovers that lead to it cannot be read. Peers may give those.
    private void open(StoredState state, @Nullable StateAssembler assembled) {
        if (state.head().anchor().certificate().statement().epoch()
                <= follower.epochs().epoch()) {
            load(state, assembled);
            return;
        }
        if (follower.rehearses()) {
            follower.announce(FollowerListener::lacksHandovers);
            return;
        }
        follower.withBlocks(blocks -> {
            if (blocks.hasUnreadHandovers())
                store.loop().after(HANDOVERS_PAUSE, () -> step(state, () -> open(state, assembled)));
            else store.loop().post(() -> step(state, () -> load(state, assembled)));
        });
    }

    private void load(StoredState state, @Nullable StateAssembler assembled) {
        follower.verify(state.head().anchor());
        boolean isBegun = assembled != null && assembled.height() == state.height();
        loadFrom(new Load(state, isBegun ? requireNonNull(assembled) : new StateAssembler(state.manifest())), 0);
    }

    private void loadFrom(Load load, int first) {
        StoredState state = load.state();
        boolean isCold = first < CHUNKS_ALONE && state.manifest().stateBytes() >= LARGE_STATE_BYTES;
        int end = Math.min(
                first + (isCold ? CHUNKS_IN_A_RUN : CHUNKS_AT_ONCE),
                state.manifest().chunkCount());
        if (first == end) {
            Ledger ledger = load.assembler().finish(Parallel.of(platform));
            loaded.accept(new Base(
                    ledger,
                    state.height(),
                    Work.of(state.manifest()),
                    state.head().anchor()));
            return;
        }
        platform.parallel(Math.ceilDiv(end - first, CHUNKS_IN_A_RUN), run -> {
            int from = first + run * CHUNKS_IN_A_RUN;
            load.read(from, Math.min(end, from + CHUNKS_IN_A_RUN));
        });
        OptionalInt wrong = load.firstMissing(first, end);
        if (wrong.isPresent()) {
            store.discardCauseOf(state, wrong.getAsInt());
            startOver(state, "a chunk is missing or damaged");
        } else {
            store.loop().post(() -> step(state, () -> loadFrom(load, end)));
        }
    }
}
