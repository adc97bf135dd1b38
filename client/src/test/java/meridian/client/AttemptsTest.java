package meridian.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class AttemptsTest {
    @ParameterizedTest
    @CsvFileSource(resources = "attempts.csv")
    void anOperationIsTurnedAwayOnlyIfEveryAttemptWas(String endings, boolean isTurnedAway) {
        assertEquals(isTurnedAway, after(endings).isTurnedAway());
    }

    @Test
    void aCertifiedAnswerCountsAlsoAfterAnotherGatewaysFinalOne() {
        assertEquals(Status.APPLIED, after("expired applied expired"));
    }

    private static Status after(String endings) {
        var attempts = new Attempts();
        for (String ending : endings.replace("shed", "refused").split(" ", -1)) {
            attempts.begin();
            if (!ending.equals("lost")) attempts.answered(Answer.uncertified(Status.labelled(ending), ""));
        }
        return attempts.answer().status();
    }
}
