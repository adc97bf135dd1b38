package meridian.gateway.record;

import meridian.gateway.iso.Kind;
import meridian.protocol.operation.AccountId;

/// What a search asks for. A row must fit all that is given.
public final class PaymentQuery {
    public static final int MOST_ROWS = 500;

    private final SearchTerms terms = new SearchTerms();
    private long fromMs;
    private RowKey below = RowKey.before(RowKey.Stage.OPEN, Long.MAX_VALUE);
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
        return below(RowKey.before(RowKey.Stage.OPEN, Math.max(0, timeMs)));
    }

    /// Goes on after a page that any of the bank's gateways has given.
    ///
    /// @throws IllegalArgumentException if it is none
    public PaymentQuery after(String page) {
        return below(OpaqueText.read(page, RowKey::read));
    }

    private PaymentQuery below(RowKey key) {
        if (key.compareTo(below) < 0) below = key;
        return this;
    }

    long[] terms() {
        return terms.toArray();
    }

    long fromMs() {
        return fromMs;
    }

    RowKey below() {
        return below;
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
