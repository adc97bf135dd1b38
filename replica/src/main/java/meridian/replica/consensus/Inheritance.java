package meridian.replica.consensus;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import meridian.protocol.chain.Limits;
import meridian.protocol.chain.Opening;
import meridian.protocol.committee.Committee;
import meridian.protocol.vote.Rank;

/// Judges the blocks between an opening's anchor and its base. No quorum vouches for them, and liars alone may have
/// made them, so they are checked like proposals. The opening has already shown that they join, and who proposed them.
final class Inheritance {
    private final Committee committee;
    private final BlockTree tree;
    private final Surroundings around;

    Inheritance(Committee committee, BlockTree tree, Surroundings around) {
        this.committee = committee;
        this.tree = tree;
        this.around = around;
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
        return unseen(path, opening).stream().allMatch(link -> {
            Link parent = tree.get(link.header.parent());
            long parentTimeMillis = parent == null ? path.root().timeMillis() : parent.header.timeMillis();
            Set<Integer> supporters = opening.support().of(link.hash());
            boolean fits = Voter.fits(link, tree.uncertifiedBytes(link.hash()));
            return link.header.descent().opening() == null
                    && (fits || supporters.size() > committee.faults())
                    && (Voter.isTimely(link, parentTimeMillis, around.wallMillis())
                            || isTimelyForOthers(link, supporters, opening));
        });
    }

    /// Every opening may have this base. So a member whose own clock is slow takes the word of others, by their
    /// tips or their clocks, or a bare quorum could never open a view. Ledger time never comes back, so it takes
    /// 2f of them. Only once an honest opener's view has failed too are f+1 enough, who may be the liars and one
    /// fast clock.
    private boolean isTimelyForOthers(Link link, Set<Integer> supporters, Opening opening) {
        long leastMillis = link.header.timeMillis() - Limits.CLOCK_LEAD_MILLIS;
        long vouching = IntStream.range(0, committee.size())
                .filter(seat -> supporters.contains(seat) || around.hasClockPassed(seat, leastMillis))
                .count();
        int faults = committee.faults();
        boolean isStuck = opening.view() - opening.anchor().view() > faults;
        return vouching > faults && (isStuck || vouching >= 2L * faults);
    }
}
