package meridian.testkit.load.message;

import java.util.List;

/// Which of its bank's gateways a payer calls, by the rules of `docs/gateways.md`. It stays with one until that fails.
/// If that is only silent, one call scouts at the next, and the rest follow only if the scout is served first.
final class Route {
    /// One payee may think for seconds, but hardly those of so many calls.
    private static final int SILENT_CALLS = 8;

    private final List<Link> links;
    private final long patienceNanos;
    private int current;
    private int unanswered;
    private long silentSinceNanos;
    private boolean isScouting;

    /// @param patienceNanos how long a silence is ordinary
    Route(List<Link> links, long patienceNanos) {
        this.links = links;
        this.patienceNanos = patienceNanos;
    }

    void tend() {
        links.forEach(Link::tend);
        if (current().isDown() && after(current()).isFree()) moveTo(after(current()));
    }

    Link current() {
        return links.get(current);
    }

    /// The same one, if the bank has no other that is up.
    Link after(Link link) {
        Link next = links.get((links.indexOf(link) + 1) % links.size());
        return next.isDown() ? link : next;
    }

    /// For a call that has not been sent yet.
    Link choose(long nowNanos) {
        boolean isSilent = unanswered >= SILENT_CALLS && nowNanos - silentSinceNanos >= patienceNanos;
        return isSilent && !isScouting ? after(current()) : current();
    }

    void sent(Link link, long nowNanos) {
        if (!link.equals(current())) isScouting = unanswered >= SILENT_CALLS;
        else if (unanswered++ == 0) silentSinceNanos = nowNanos;
    }

    /// Says whether the payer has left a silent gateway, whose open calls must then be sent again.
    boolean served(Link link, long nowNanos) {
        boolean leaves = isScouting && !link.equals(current()) && nowNanos - silentSinceNanos >= patienceNanos;
        if (leaves || link.equals(current())) moveTo(link);
        return leaves;
    }

    void failed(Link link) {
        if (link.equals(current())) moveTo(after(link));
        else isScouting = false;
    }

    private void moveTo(Link link) {
        current = links.indexOf(link);
        unanswered = 0;
        isScouting = false;
    }
}
