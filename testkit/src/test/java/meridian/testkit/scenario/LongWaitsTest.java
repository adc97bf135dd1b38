package meridian.testkit.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.QueueScene.QUEUED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.gateway.record.CountedNotes;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A queued payment has a row in the record, however long it has waited. Rows last for 15 s here.
class LongWaitsTest {
    private final QueueScene scene = new QueueScene();
    private final Consortium consortium = scene.consortium;
    private final CountedNotes notes = new CountedNotes();

    @BeforeEach
    void queueOneAndWait() {
        scene.systems.recordIn(notes.logForgettingAfter(ofSeconds(15), scene::nowMs));
        scene.banks.restart(scene.first);
        scene.banks.restart(scene.second);
        assertEquals(QUEUED, scene.send(scene.first, 10, scene.dueIn(10, ofHours(1))));
        consortium.runFor(ofSeconds(20));
        assertEquals(1, notes.saved());
    }

    @Test
    void itIsNotedAgainOnceItsRowIsLost() {
        notes.loseAll();
        consortium.runFor(ofSeconds(5));

        assertTrue(notes.saved() > 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void soIsOneThatWasCancelledBeforeTheQueueLookedUnlessThatIsAsOld(int secondsAgo) {
        scene.second.kill();
        scene.first.kill();
        notes.loseAll();
        consortium.bank(0).switchTo(consortium.bank(0).addGateway(false));
        var cancel = new Operation.Cancel(Correspondents.offerOf(10).id());
        var _ = consortium.awaitCertificate(consortium.bank(0).submit(cancel));
        consortium.runFor(ofSeconds(secondsAgo));

        scene.banks.restart(scene.second);
        scene.systems.standBy(scene.second);
        consortium.runFor(ofSeconds(3));

        assertEquals(0, scene.page(scene.second).size().depth());
        assertEquals(secondsAgo == 0 ? 1 : 0, notes.saved());
    }
}
