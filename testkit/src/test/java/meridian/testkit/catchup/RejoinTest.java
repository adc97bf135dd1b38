package meridian.testkit.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.plan;
import static meridian.testkit.catchup.Stories.watch;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

class RejoinTest {
    /// It signs only what its own ordering decides, so blocks from a peer must not keep getting there first.
    @Test
    void aMemberWhoseBatchesComeLateSignsResultsAgainAfterCatchingUp() {
        Consortium consortium = plan(15).start();
        consortium.startTraffic(60);
        SimNode leader = consortium.leader();
        SimNode member = consortium.voters().getLast();
        member.kill();
        consortium.runFor(ofSeconds(2));
        consortium
                .network()
                .delay(
                        sent -> sent.isTo(member) && (sent.carries(Submit.class) || sent.carries(RelayedBatch.class)),
                        ofMillis(80));
        member.start();
        consortium.runFor(ofSeconds(2));

        long height = consortium.height();
        var signed = watch(consortium, Committed.class, sent -> sent.isFrom(member) && sent.isTo(leader));
        consortium.runFor(ofSeconds(2));
        long blocks = consortium.height() - height;
        assertTrue(signed.size() > blocks * 9 / 10, signed.size() + " COMMITs for " + blocks + " blocks");
    }
}
