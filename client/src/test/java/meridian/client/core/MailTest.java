package meridian.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ClientMessage.Executed.Push;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;

class MailTest {
    @Test
    void anOutcomeIsReadBeforeTheOlderCommitsInItsFrame() {
        var tasks = new ArrayDeque<Runnable>();
        var read = new ArrayList<ClientMessage>();
        var mail = new Mail(new StoppedLoop(tasks), _ -> false, (_, message) -> read.add(message));
        Push outcome = push(new Outcome(Outcome.Grade.VOTED, 1, Hash.ZERO, commit(9)));

        mail.offer(new Peer.Node("core-1"), new Executed(List.of(push(commit(4)), push(commit(5)), outcome)));
        while (!tasks.isEmpty()) tasks.remove().run();

        assertEquals(
                List.of(new Executed(List.of(outcome)), new Executed(List.of(push(commit(4)), push(commit(5))))), read);
    }

    private static Commit commit(long height) {
        return new Commit(1, height, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
    }

    private static Push push(Result result) {
        return Push.of(new Signed<>(result, 0, new Signature(new Bytes(new byte[Signature.BYTES]))), List.of());
    }
}
