package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A member comes back on an old copy of its disk, and no running process remembers what it has signed since. The
/// simulation fails any run in which an honest key forms an offence.
class OldDiskTest {
    /// The votes of a slow member come too late for any certificate, so no block log shows them.
    @ParameterizedTest(name = "{0} members, slow: {1}")
    @CsvSource({"4, false", "7, false", "4, true", "7, true"})
    void anOldDiskIsFencedAfterAGeneralOutage(int size, boolean isSlow) {
        Consortium consortium = Simulation.withSeed(1).cores(size).banks(2).start();
        consortium.startTraffic(20);
        SimNode old = consortium.members().getLast();
        if (isSlow) old.slowDown(ofMillis(10));
        consortium.runFor(ofSeconds(1));
        var image = old.disk().copy();
        consortium.runFor(ofSeconds(3));
        consortium.members().forEach(Host::cutPower);
        old.restoreSpeed();
        old.restore(image);

        consortium.members().forEach(Host::start);
        // The old disk has the least to replay.
        for (SimNode member : consortium.members()) if (!member.equals(old)) member.holdUp("execution", ofSeconds(2));

        consortium.runFor(ofSeconds(6));
        assertEquals(1, old.fences());
        consortium.await("it votes", old::isVoting);
        consortium.awaitService();
    }

    @Test
    void anOldDiskTakesNoSeatInAnEpochThatHasEnded() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        SimNode old = consortium.members().getLast();
        var image = old.disk().copy();
        consortium.runFor(ofSeconds(1));
        old.wipe();
        old.start();
        consortium.await("its new key", old::isVoting);
        consortium.runFor(ofSeconds(1));
        old.restore(image);
        consortium.network().drop(sent -> sent.isTo(old) && !sent.carries(RestartAnswer.class));

        old.start();

        assertFalse(consortium.runUntil(ofSeconds(2), old::isVoting), "it took its old seat");
    }

    @Test
    void aCertificateWithAForgottenSignatureFencesAKeyThatWasCleared() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        SimNode old = consortium.members().getLast();
        SimNode absent = consortium.members().getFirst();
        var image = old.disk().copy();
        absent.kill();
        consortium.runFor(ofSeconds(3));
        old.kill();
        old.restore(image);
        consortium.network().alter(envelope -> {
            if (!(envelope.message() instanceof RestartAnswer answer)) return List.of(envelope.message());
            ConsensusMessage forgetful = new RestartAnswer(answer.nonce(), answer.epoch(), List.of());
            return List.of(forgetful);
        });

        old.start();

        consortium.runFor(ofSeconds(2));
        assertEquals(1, old.fences());
    }
}
