package meridian.replica.availability;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.protocol.message.ConsensusMessage.Holding;
import meridian.protocol.message.ConsensusMessage.HoldingChanges;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class HoldingNewsTest {
    @Test
    void aLeaderHearsOfAllBanksFirstAndNowAndThenButOtherwiseOnlyOfThoseThatMoved() {
        var news = new HoldingNews(Timing.DEFAULT, true);
        assertEquals(new Holding(held(1)), news.tell(0, held(1), 0));
        assertNull(news.tell(0, held(1), 0));
        assertEquals(new HoldingChanges(List.of(new HoldingChanges.OfBank(7, 2))), news.tell(0, held(2), 0));
        assertEquals(new Holding(held(2)), news.tell(1, held(2), 0));
        assertEquals(new Holding(held(3)), news.tell(1, held(3), Timing.DEFAULT.nanos(Span.DOUBT)));
    }

    @Test
    void beforeTheSwitchItAlwaysHearsOfAll() {
        var news = new HoldingNews(Timing.DEFAULT, false);
        assertEquals(new Holding(held(1)), news.tell(0, held(1), 0));
        assertEquals(new Holding(held(2)), news.tell(0, held(2), 0));
    }

    private static List<Long> held(long ofOneBank) {
        var held = new ArrayList<>(Collections.nCopies(1000, 1L));
        held.set(7, ofOneBank);
        return held;
    }
}
