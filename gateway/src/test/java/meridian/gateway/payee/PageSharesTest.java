package meridian.gateway.payee;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.CreditFloor;
import meridian.gateway.store.CreditPage;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Seen;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.RulesStamp;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PageSharesTest {
    private static final RulesStamp STAMP = new RulesStamp(5, 0);
    private static final Fate CREDIT = new Fate(
            0,
            new UUID(0, 1),
            new Ticket.Ref(3, 4),
            5,
            Verdict.PAID,
            new AccountId(1, 0),
            1,
            true,
            2,
            0,
            Reference.NONE);
    private static final Map<Integer, List<Fate>> TO_ALL = Map.of(0, List.of(), 1, List.of(CREDIT));
    private static final Map<Integer, List<Fate>> TO_ITS_OWN = Map.of(1, List.of(CREDIT));

    private final Map<Integer, List<Fate>> sent = new HashMap<>();
    private long nowNanos;
    private final PageShares shares = new PageShares(
            2, id -> (int) id.getLeastSignificantBits(), (i, page) -> sent.put(i, page.credits()), () -> nowNanos);

    @Test
    void aShardWithNoCreditIsToldOnlyNowAndThen() {
        assertEquals(TO_ALL, send(true, STAMP));
        assertEquals(TO_ITS_OWN, send(true, STAMP));
        nowNanos += PageShares.BETWEEN_ROUNDS_NANOS;
        assertEquals(TO_ALL, send(true, STAMP));
    }

    @Test
    void allHearAtOnceOfTheEndOfTheFeedAndOfAnotherBranch() {
        assertEquals(TO_ALL, send(false, STAMP));
        assertEquals(TO_ALL, send(true, STAMP));
        assertEquals(TO_ALL, send(true, new RulesStamp(5, 1)));
    }

    @Test
    void allHearOfEveryPageWhileAcceptancesWaitForHeights() {
        assertEquals(TO_ALL, send(true, null));
        assertEquals(TO_ALL, send(true, null));
    }

    private Map<Integer, List<Fate>> send(boolean hasCaughtUp, @Nullable RulesStamp stamp) {
        sent.clear();
        shares.send(new CreditPage(List.of(CREDIT), new Seen(2, 0, 0, hasCaughtUp, stamp, CreditFloor.NONE)));
        return sent;
    }
}
