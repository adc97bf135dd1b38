package meridian.replica.consensus;

import java.util.List;
import meridian.protocol.chain.Opening;
import meridian.protocol.committee.Committee;
import meridian.protocol.vote.Rank;

/// Judges the blocks between an opening's anchor and its base. No quorum vouches for them, and liars alone may have
/// made them, so they are checked like proposals. The opening itself shows that they join, who proposed them, and that
/// a quorum's clocks allowed their time.
final class Inheritance {
    private final Committee committee;
    private final BlockTree tree;

    Inheritance(Committee committee, BlockTree tree) {
        this.committee = committee;
        this.tree = tree;
    }

    /// Those that this node has neither backed nor decided yet.
    ///
    /// @param path leads through the opening's base
    static List<Link> unseen(Path path, Opening opening) {
        Rank anchor = opening.anchor();
        return path.links().stream()
                .filter(link -> !link.kept && link.header.view() == anchor.view() && link.height() > anchor.height())
                .toList();
    }

    boolean isAcceptable(Path path, Opening opening) {
        return opening.showsItsTime()
                && unseen(path, opening).stream()
                        .allMatch(link -> link.header.descent().opening() == null && fits(link, opening));
    }

    private boolean fits(Link link, Opening opening) {
        return Voter.fits(link, tree.uncertifiedBytes(link.hash()))
                || opening.support().of(link.hash()).size() > committee.faults();
    }
}
