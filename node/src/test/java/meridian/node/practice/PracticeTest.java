package meridian.node.practice;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.replica.Replica;
import org.junit.jupiter.api.Test;

class PracticeTest {
    @Test
    void itGoesThroughAViewChangeAndASwapUntilTheNewcomerTakesPart() {
        var practice = new Practice();
        practice.run();

        long changedView = practice.replicas().stream()
                .filter(replica -> !replica.orderingReport().viewChanges().isEmpty())
                .count();
        assertEquals(3, changedView);
        Replica newcomer = practice.replicas().getLast();
        var term = requireNonNull(newcomer.orderingReport().term());
        assertEquals(2, term.epoch());
        assertTrue(term.certifiedHeight()
                > newcomer.follower().status().roster().committee().firstHeight());
    }
}
