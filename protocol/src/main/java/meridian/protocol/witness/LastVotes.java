package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Each member's highest vote of each kind for a final block, in every view. A block vouches for its view's
/// earlier ones, so these three stand for all that the member signed there, and are few enough to keep for good.
final class LastVotes {
    private static final int VIEWS_PER_PAGE = 64;
    private static final int PAGES_AT_EACH_END = 4;
    private static final Comparator<Signed<Vote>> BY_HEIGHT =
            Comparator.comparingLong(vote -> vote.statement().height());

    private record Line(long epoch, long view, int seat, Vote.Kind kind) {
        static Line of(Signed<Vote> signed) {
            return of(signed.statement(), signed.seat());
        }

        static Line of(Vote vote, int seat) {
            return new Line(vote.epoch(), vote.view(), seat, vote.kind());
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

    /// Whether a higher vote that must be on this one's chain is known, without reading the disk.
    boolean hasLatelyPassed(Vote vote, int seat) {
        return unsaved.values().stream()
                .anyMatch(last ->
                        sharesAChain(last, vote, seat) && last.statement().height() > vote.height());
    }

    /// The highest vote that must be on this one's chain. It reads the disk.
    @Nullable
    Signed<Vote> inLineOf(Vote vote, int seat) {
        return allOn(Line.of(vote, seat).page())
                .filter(last -> sharesAChain(last, vote, seat))
                .max(BY_HEIGHT)
                .orElse(null);
    }

    /// The votes that this NULLIFY may deny: those from its lock's view up to its own. It reads the disk, and of a long
    /// span only the two ends.
    List<Signed<Vote>> spannedBy(Nullify nullify, int seat) {
        long first = nullify.lock().view() / VIEWS_PER_PAGE;
        long last = nullify.view() / VIEWS_PER_PAGE;
        return LongStream.range(0, PAGES_AT_EACH_END)
                .flatMap(step -> LongStream.of(first + step, last - step))
                .filter(number -> first <= number && number <= last)
                .distinct()
                .boxed()
                .flatMap(number -> allOn(new Host.Page(nullify.epoch(), number)))
                .filter(vote -> vote.seat() == seat)
                .toList();
    }

    private static boolean sharesAChain(Signed<Vote> last, Vote vote, int seat) {
        Vote other = last.statement();
        return last.seat() == seat
                && other.epoch() == vote.epoch()
                && other.view() == vote.view()
                && (other.kind() == Vote.Kind.PROPOSE) == (vote.kind() == Vote.Kind.PROPOSE);
    }

    private Stream<Signed<Vote>> allOn(Host.Page page) {
        return Stream.concat(
                host.votesOn(page).stream(),
                unsaved.values().stream().filter(vote -> Line.of(vote).page().equals(page)));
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
