package meridian.replica.seat;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Reseating;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Committee;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.replica.signing.DecidedBlocks;
import org.jspecify.annotations.Nullable;

/// Decides when this node's key may move to the next epoch. It can never sign in the old one again, so after any power
/// loss the node must reach the new one from its own disk: it needs the handover, and every block up to it.
///
/// The block log has both in the end. A member that ordered those blocks itself need not wait for that, since they are
/// in its signing record, and the handover joins them with the key's first sync in the new epoch.
final class Succession {
    private long loggedHeight;

    /// The highest block that the signing record may lack.
    private long unjournaledHeight;

    private @Nullable Certificate<Commit> handover;

    /// The block log holds everything up to this height. A late sync may report less than a state that was fetched
    /// meanwhile.
    void logged(long height) {
        loggedHeight = Math.max(loggedHeight, height);
    }

    long loggedHeight() {
        return loggedHeight;
    }

    /// Up to this height, only the block log can bring the node back.
    void needsLog(long height) {
        unjournaledHeight = Math.max(unjournaledHeight, height);
    }

    /// Takes a valid certificate, and says whether it is a handover that was not known.
    boolean learn(Certificate<Commit> certificate) {
        Commit commit = certificate.statement();
        if (!commit.endsEpoch()
                || (handover != null && commit.epoch() <= handover.statement().epoch())) return false;
        handover = certificate;
        return true;
    }

    boolean isLogged(Committee committee) {
        return loggedHeight >= committee.firstHeight() - 1;
    }

    /// The handover that lets the key enter the next epoch ahead of the block log, if there is one.
    @Nullable
    Certificate<Commit> toJournal(Standing standing) {
        boolean isHere = handover != null && handover.statement().equals(standing.commit());
        return isHere && loggedHeight >= unjournaledHeight ? handover : null;
    }

    /// The journal's blocks that lead from this state to a known handover. Executing them takes no seat, and so no
    /// quorum of a committee that may never meet again.
    List<Block> leftOfEpoch(Standing standing, List<Block> journaled) {
        if (handover == null || handover.statement().height() <= standing.height()) return List.of();
        List<Block> left = DecidedBlocks.leadingTo(handover.statement().block(), standing.height(), journaled);
        return !left.isEmpty() && left.getFirst().height() == standing.height() + 1 ? left : List.of();
    }

    /// The first change of seats in these blocks that the state has yet to reach. It may be final, so it tells who must
    /// return.
    static @Nullable Reseating swapAbove(Standing standing, List<Block> blocks) {
        return blocks.stream()
                .filter(block -> block.height() > standing.height()
                        && block.header().epoch()
                                == standing.roster().committee().epoch())
                .flatMap(block -> block.header().acts().stream())
                .flatMap(Succession::swapIn)
                .findFirst()
                .orElse(null);
    }

    private static Stream<Reseating> swapIn(Bytes act) {
        try {
            return Act.fromBytes(act) instanceof Act.OfSeats change ? Stream.of(change.seats()) : Stream.empty();
        } catch (MalformedException _) {
            return Stream.empty();
        }
    }
}
