package meridian.client.core.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import java.util.List;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.core.failover.Errand.AskShown;
import meridian.client.core.failover.Errand.AskShown.Place;
import org.junit.jupiter.api.Test;

/// Nothing on a line makes a gateway of release 3.0.0 give a false answer.
class ErrandTest {
    @Test
    void everyOutcomeCountsAsShownButNotTheHeightByWhichAWriterCountsItsSpares() {
        var question = new AskShown(7, List.of(new Place(1, 0), new Place(Long.MAX_VALUE, 0), new Place(900, 4)));

        assertEquals(new Errand.WereShown(7, BitSet.valueOf(new long[] {0b101})), question.answer());
    }

    @Test
    void anEmptyQuestionsAnswerDeclinesToTakeOver() {
        assertEquals(Errand.DECLINE, ((AskShown) Errand.TAKE_OVER).answer());
    }

    @Test
    void aRefusalCrossesTheLineOnlyIfItsIdIsUnused() {
        Answer proven = Answer.refusedAsUnused(Reasons.OVERLOADED);

        assertEquals(proven, carried(proven));
        assertEquals(
                Answer.uncertified(Status.UNKNOWN, Reasons.NO_QUORUM),
                carried(Answer.uncertified(Status.REFUSED, Reasons.NO_QUORUM)));
    }

    private static Answer carried(Answer answer) {
        byte[] message = Errand.encode(new Errand.Submitted(0, List.of(new Errand.Run(answer, 1))));
        return ((Errand.Submitted) Errand.decode(message)).runs().getFirst().first();
    }
}
