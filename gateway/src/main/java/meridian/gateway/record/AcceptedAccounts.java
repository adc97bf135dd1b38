package meridian.gateway.record;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// To which accounts a bank has agreed to be paid an offer. A `ref` covers all terms but this one, since the payee
/// chooses it, so a payer that signs without a gateway can pay any other. Facts give the same in any order.
///
/// @param judgedMs when the first verdict was noted, or 0
record AcceptedAccounts(Source source, List<AccountId> accounts, long judgedMs) implements Writable {
    static final AcceptedAccounts ANY = new AcceptedAccounts(Source.NO_OFFER, List.of(), 0);

    private static final int MOST = 4;
    private static final Source[] SOURCES = Source.values();

    /// A later one overrules those before it. A verdict that takes the offer's account is not noted.
    enum Source {
        NO_OFFER,
        OFFER,
        REJECTION,
        ACCEPTANCE
    }

    AcceptedAccounts with(RecordFact.Text text) {
        return text.isOffer() ? with(Source.OFFER, text.account(), judgedMs) : this;
    }

    AcceptedAccounts with(RecordFact.Judged verdict) {
        long firstMs = judgedMs == 0 ? verdict.timeMs() : Math.min(judgedMs, verdict.timeMs());
        return with(verdict.account() == null ? Source.REJECTION : Source.ACCEPTANCE, verdict.account(), firstMs);
    }

    private AcceptedAccounts with(Source said, @Nullable AccountId account, long firstMs) {
        if (said.compareTo(source) < 0) return new AcceptedAccounts(source, accounts, firstMs);
        List<AccountId> kept = said == source ? accounts : List.of();
        if (account == null) return new AcceptedAccounts(said, kept, firstMs);
        if (kept.isEmpty()) return new AcceptedAccounts(said, List.of(account), firstMs);
        List<AccountId> all = Stream.concat(kept.stream(), Stream.of(account))
                .distinct()
                .sorted(Comparator.comparingLong(AccountId::key))
                .limit(MOST)
                .toList();
        return new AcceptedAccounts(said, all, firstMs);
    }

    boolean allow(AccountId paid) {
        return source == Source.NO_OFFER || accounts.contains(paid);
    }

    static AcceptedAccounts read(Reader in) {
        Source source = in.oneOf(SOURCES);
        if (source == Source.NO_OFFER) return ANY;
        return new AcceptedAccounts(source, in.list(MOST, key -> AccountId.ofKey(key.i64())), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u8(source.ordinal());
        if (source != Source.NO_OFFER)
            out.list(accounts, (to, account) -> to.i64(account.key())).u64(judgedMs);
    }
}
