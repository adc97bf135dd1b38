package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Each member's highest proposal and highest vote for a final block, in every view. A block vouches for its view's
/// earlier ones, so these two stand for all that the member signed there, and are few enough to keep for good.
final class LastVotes {
    private static final int VIEWS_PER_PAGE = 64;
    private static final Comparator<Signed<Vote>> BY_HEIGHT =
            Comparator.comparingLong(vote -> vote.statement().height());

    /// Where an honest member's votes are all on one chain.
    private record Line(long epoch, long view, int seat, boolean proposes) {
        static Line of(Signed<Vote> signed) {
            return of(signed.statement(), signed.seat());
        }

        static Line of(Vote vote, int seat) {
            return new Line(vote.epoch(), vote.view(), seat, vote.kind() == Vote.Kind.PROPOSE);
        }

        Host.Page page() {
            return new Host.Page(epoch, view / VIEWS_PER_PAGE);
        }
    }

    private final Charges charges;
    private final Host host;
    private final Map<Line, List<Signed<Vote>>> unchecked = new LinkedHashMap<>();
    private final Map<Line, Signed<Vote>> unsaved = new LinkedHashMap<>();

    LastVotes(Charges charges, Host host) {
        this.charges = charges;
        this.host = host;
    }

    /// Takes a vote for a final block, which its signer sent.
    void note(Signed<Vote> vote) {
        unchecked.computeIfAbsent(Line.of(vote), _ -> new ArrayList<>()).add(vote);
    }

    /// Keeps the highest genuine vote of each line, which costs one check unless its signer sends forgeries.
    void check() {
        unchecked.forEach((line, votes) -> {
            votes.sort(BY_HEIGHT.reversed());
            for (Signed<Vote> vote : votes) {
                if (!charges.isGenuine(vote)) continue;
                unsaved.merge(line, vote, LastVotes::higher);
                break;
            }
        });
        unchecked.clear();
    }

    void save() {
        var pages = new LinkedHashMap<Host.Page, Map<Line, Signed<Vote>>>();
        unsaved.forEach(
                (line, vote) -> pages.computeIfAbsent(line.page(), this::load).merge(line, vote, LastVotes::higher));
        pages.forEach((page, votes) -> host.keepVotes(page, List.copyOf(votes.values())));
        unsaved.clear();
    }

    /// Whether a higher vote of this one's line is known, without reading the disk.
    boolean hasLatelyPassed(Vote vote, int seat) {
        Signed<Vote> last = unsaved.get(Line.of(vote, seat));
        return last != null && last.statement().height() > vote.height();
    }

    /// The highest vote of this one's line. It reads the disk.
    @Nullable
    Signed<Vote> inLineOf(Vote vote, int seat) {
        var line = Line.of(vote, seat);
        Map<Line, Signed<Vote>> page = load(line.page());
        Signed<Vote> recent = unsaved.get(line);
        return recent == null ? page.get(line) : page.merge(line, recent, LastVotes::higher);
    }

    private Map<Line, Signed<Vote>> load(Host.Page page) {
        var votes = new LinkedHashMap<Line, Signed<Vote>>();
        for (Signed<Vote> vote : host.votesOn(page)) votes.put(Line.of(vote), vote);
        return votes;
    }

    private static Signed<Vote> higher(Signed<Vote> one, Signed<Vote> other) {
        return BY_HEIGHT.compare(other, one) > 0 ? other : one;
    }
}
