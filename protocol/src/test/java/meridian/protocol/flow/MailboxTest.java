package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MailboxTest {
    private static final int KIB = 1024;

    private final HandLoop loop = new HandLoop();
    private final Mailbox<String> mailbox = new Mailbox<>(loop, 100 * KIB, Duration.ofSeconds(1));
    private final List<String> ran = new ArrayList<>();

    @Test
    void aSenderThatHoldsItsShareIsRefusedAndNobodyElse() {
        assertEquals(100, flood("liar", KIB));
        assertTrue(post("honest", KIB));

        loop.runAll();
        assertEquals(101, ran.size());
        assertEquals(100, flood("liar", KIB));
    }

    @Test
    void emptyTasksAreBoundedAndOneLargerThanTheShareStillPasses() {
        assertEquals(100 * KIB / Mailbox.MIN_TASK_BYTES, flood("empty", 0));
        assertEquals(1, flood("large", 1000 * KIB));
    }

    @Test
    void aTaskWaitsForOneTaskOfAFloodAndNotForAll() {
        flood("liar", KIB);
        post("honest", KIB);

        loop.runAll();
        assertEquals(1, ran.indexOf("honest"));
    }

    @Test
    void aHurriedSendersTasksGoFirstAndKeepTheirOrder() {
        flood("other", KIB);
        for (String task : List.of("vote", "proposal")) mailbox.post("leader", KIB, () -> ran.add(task));
        mailbox.hurry("leader", 4 * KIB);

        loop.runAll();
        assertEquals(List.of("vote", "proposal", "other"), ran.subList(0, 3));
        assertEquals(102, ran.size());
    }

    @Test
    void aSenderThatIsAlwaysHurriedGainsOnlyItsLead() {
        flood("honest", KIB);
        for (int i = 0; i < 44; i++) {
            post("liar", KIB);
            mailbox.hurry("liar", 4 * KIB);
            mailbox.runNext();
        }

        assertTrue(Collections.frequency(ran, "liar") <= Collections.frequency(ran, "honest") + 4);
    }

    @Test
    void sendersAreServedEqualBytes() {
        flood("large", 10 * KIB);
        flood("small", KIB);

        loop.runAll();
        assertEquals(5, Collections.frequency(ran.subList(0, 55), "large"));
    }

    @Test
    void sendersThatComeAndGoCannotStarveOneThatWaits() {
        post("patient", 10 * KIB);
        for (int i = 0; i < 11; i++) {
            post("fleeting-" + i, KIB);
            mailbox.runNext();
        }

        assertTrue(ran.contains("patient"));
    }

    @Test
    void oneSendersTasksRunInOrderWhateverTheirSizes() {
        mailbox.post("one", 50 * KIB, () -> ran.add("first"));
        mailbox.post("one", 0, () -> ran.add("second"));

        loop.runAll();
        assertEquals(List.of("first", "second"), ran);
    }

    @Test
    void aTaskThatWaitedTooLongIsDroppedAndFreesItsRoom() {
        mailbox.post("slow", 100 * KIB, () -> ran.add("stale"), () -> ran.add("expired"));
        loop.nowNanos += 1_000_000_001;
        post("fresh", 100 * KIB);

        loop.runAll();
        assertEquals(List.of("expired", "fresh"), ran);
        assertTrue(post("slow", KIB));
    }

    @Test
    void addedTasksWaitForTheOwnerAndCannotKeepIt() {
        mailbox.add("liar", 0, this::addAgain);
        assertTrue(loop.isIdle());

        mailbox.runWaiting();
        assertEquals(List.of("again"), ran);
        assertFalse(mailbox.isEmpty());
    }

    @Test
    void threadsTogetherGetOneShareAndEveryAcceptedTaskRuns() {
        assertEquals(
                100,
                IntStream.range(0, 10_000)
                        .parallel()
                        .filter(_ -> post("one", KIB))
                        .count());

        loop.runAll();
        assertEquals(100, ran.size());
    }

    private void addAgain() {
        ran.add("again");
        mailbox.add("liar", 0, this::addAgain);
    }

    private boolean post(String sender, long bytes) {
        return mailbox.post(sender, bytes, () -> ran.add(sender));
    }

    private int flood(String sender, long bytes) {
        int accepted = 0;
        while (post(sender, bytes)) accepted++;
        return accepted;
    }
}
