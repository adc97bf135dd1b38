package meridian.gateway.record;

import meridian.gateway.iso.Kind;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// What a search asks for. A row must fit all that is given.
public final class PaymentQuery {
    public static final int MOST_ROWS = 500;

    private static final RowKey END = RowKey.before(RowKey.Stage.OPEN, Long.MAX_VALUE);

    private final SearchTerms terms = new SearchTerms();
    private long fromMs;
    private RowKey until = END;
    private RowKey position = END;
    private @Nullable SearchStart start;
    private boolean isOnlyOpen;
    private boolean isSelective;
    private final int limit;
    private final boolean withXml;

    public PaymentQuery(int limit, boolean withXml) {
        this.limit = limit;
        this.withXml = withXml;
    }

    /// Any identifier of the payment, its message or its place in the ledger.
    ///
    /// @throws IllegalArgumentException if it names nothing
    public PaymentQuery identifier(String text) {
        return selecting(new SearchTerms().identifier(text));
    }

    /// An IBAN or other identifier of either customer's account.
    ///
    /// @throws IllegalArgumentException likewise
    public PaymentQuery customer(String account) {
        return selecting(new SearchTerms().customer(account));
    }

    public PaymentQuery amount(long minorUnits) {
        terms.amount(minorUnits);
        return this;
    }

    private PaymentQuery selecting(SearchTerms given) {
        if (given.toArray().length == 0) throw new IllegalArgumentException("it names nothing");
        terms.all(given.toArray());
        isSelective = true;
        return this;
    }

    public PaymentQuery account(AccountId own) {
        terms.account(own);
        return this;
    }

    public PaymentQuery counterparty(int bank) {
        terms.counterparty(bank);
        return this;
    }

    public PaymentQuery direction(boolean isSent) {
        terms.direction(isSent);
        return this;
    }

    public PaymentQuery status(RowStatus status) {
        terms.status(status);
        isOnlyOpen = !status.isFinal();
        return this;
    }

    public PaymentQuery code(String code) {
        terms.code(code);
        return this;
    }

    public PaymentQuery type(Kind kind) {
        terms.type(kind.type());
        return this;
    }

    public PaymentQuery from(long timeMs) {
        fromMs = Math.max(fromMs, timeMs);
        return this;
    }

    /// That time itself is left out.
    public PaymentQuery until(long timeMs) {
        until = RowKey.before(RowKey.Stage.OPEN, Math.clamp(timeMs, 0, until.timeMs()));
        return this;
    }

    /// Goes on after a page that any of the bank's gateways has given.
    ///
    /// @throws IllegalArgumentException if it is none
    public PaymentQuery after(String page) {
        return OpaqueText.read(page, in -> {
            position = RowKey.read(in);
            start = SearchStart.read(in);
            return this;
        });
    }

    static String pageAfter(RowKey last, SearchStart start) {
        return OpaqueText.of(out -> out.put(last).put(start));
    }

    /// Null for a first page.
    @Nullable
    SearchStart start() {
        return start;
    }

    /// For all rows that fit and may have ended since the first page. Null if no such row can fit.
    @Nullable
    PaymentQuery sinceTheStart(int most) {
        if (start == null || isOnlyOpen) return null;
        var since = new PaymentQuery(most, false).from(fromMs).from(start.earliestMs());
        since.terms.all(terms());
        since.until = until;
        return since;
    }

    long[] terms() {
        return terms.toArray();
    }

    long fromMs() {
        return fromMs;
    }

    RowKey below() {
        return position.compareTo(until) < 0 ? position : until;
    }

    /// The index still lists as open what has ended since, so it is then quicker to read all that are open.
    boolean readsOpenRows() {
        return isOnlyOpen && !isSelective;
    }

    int limit() {
        return limit;
    }

    boolean withXml() {
        return withXml;
    }
}
