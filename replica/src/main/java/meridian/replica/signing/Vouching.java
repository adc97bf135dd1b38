package meridian.replica.signing;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Clocks;
import meridian.protocol.chain.Trail;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Outcome.Grade;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// The part of the [SigningGuard] that raises the held lock and the tip, and so says which OUTCOMEs the key may sign.
final class Vouching {
    /// The key's next marks.
    ///
    /// @param warrant must run only after they are synced and the vote behind them is sent
    record Step(Marks marks, Runnable warrant) {
        static Step plain(Marks marks) {
            return new Step(marks, () -> {});
        }
    }

    /// OUTCOMEs of one grade are due for the blocks above `floor`, up to `top`.
    private record Due(Hash top, long floor) {}

    private final Contents contents;
    private final Map<Grade, Due> awaitingHandover = new EnumMap<>(Grade.class);
    private OwnVotes ownVotes = new OwnVotes();
    private @Nullable Warrants warrants;
    private long loggedHeight;

    /// Whether this very process has signed the lock's FINALIZE. An earlier life may have died before sending it.
    private boolean hasCastLock;

    Vouching(Contents contents) {
        this.contents = contents;
    }

    void seated(Warrants ofSeat) {
        warrants = ofSeat;
        ownVotes = new OwnVotes();
        awaitingHandover.clear();
    }

    void logged(long height) {
        loggedHeight = height;
    }

    /// Hands over the warrants that the handover held back, once the marks no longer hold it. It must run after every
    /// vote so far is synced and sent.
    Runnable released(Marks marks) {
        var held = new EnumMap<>(awaitingHandover);
        awaitingHandover.clear();
        List<Step> steps = held.entrySet().stream()
                .map(each -> warrant(
                        marks,
                        each.getKey(),
                        each.getValue().top(),
                        each.getValue().floor()))
                .toList();
        return () -> steps.forEach(step -> step.warrant().run());
    }

    /// Rule 11, for a block that the journal has. Later views may have to keep a tip, so it must bring with it what
    /// makes every voter accept its time.
    Step notarized(Marks marks, BlockHeader block, Signature propose, @Nullable Clocks clocks) {
        ownVotes.voted(block, propose);
        Trail trail = marks.locks().isLockHeld() ? ownVotes.trail() : null;
        if (trail == null) return Step.plain(marks);
        if (clocks == null && block.timeMillis() > trail.lowest().timeMillis()) return Step.plain(marks);
        // What lies under the lock has locked OUTCOMEs, of which fewer are needed.
        return warrant(
                marks.with(marks.locks().tipping(trail, clocks)),
                Grade.VOTED,
                block.hash(),
                trail.lowest().height());
    }

    /// The marks have a new lock, on this block.
    Step locked(Marks marks, BlockHeader block) {
        ownVotes.locked(block);
        hasCastLock = true;
        Step held = hold(marks);
        return held == null ? Step.plain(marks) : held;
    }

    /// Rule 10. Null if the held lock stays where it is.
    @Nullable
    Step hold(Marks marks) {
        Certificate<Vote> lock = marks.lock();
        if (lock == null
                || marks.locks().isLockHeld()
                || !isWhole(lock.statement(), marks.locks().held())) return null;
        Marks next = marks.with(marks.locks().holding());
        return hasCastLock ? warrant(next, Grade.LOCKED, lock.statement().block(), 0) : Step.plain(next);
    }

    private boolean isWhole(Vote lock, @Nullable Certificate<Vote> held) {
        Hash block = lock.block();
        for (long height = lock.height(); height > loggedHeight; height--) {
            if (held != null && block.equals(held.statement().block())) return true;
            BlockHeader header = contents.whole(block);
            if (header == null) return false;
            block = header.parent();
        }
        return true;
    }

    /// Rule 12: OUTCOMEs wait for the handover as COMMITs do, and a decided block needs none.
    private Step warrant(Marks marks, Grade grade, Hash top, long floor) {
        if (marks.handover() != null) awaitingHandover.put(grade, new Due(top, floor));
        if (warrants == null || marks.handover() != null) return Step.plain(marks);
        Decision decided = marks.decided();
        return new Step(marks, warrants.upTo(grade, top, Math.max(floor, decided == null ? 0 : decided.height())));
    }
}
