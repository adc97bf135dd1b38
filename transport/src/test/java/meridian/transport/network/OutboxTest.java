package meridian.transport.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.flow.Budget;
import meridian.protocol.message.Lane;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private static final int FRAME_BYTES = 256 << 10;

    private final EmbeddedChannel thread = new EmbeddedChannel();

    @Test
    void manyGatewaysTogetherQueueLittleForANodeThatTakesNothing() {
        var budget = new Budget(20L * FRAME_BYTES);
        Budget.Share paused = budget.newShare();

        List<Outbox> all =
                Stream.generate(() -> offeredAFrame(paused)).limit(100).toList();

        assertEquals(11, all.stream().filter(Outbox::hasFrames).count());
        Outbox toAnother = offeredAFrame(budget.newShare());
        assertTrue(toAnother.hasFrames());
        toAnother.detach();
        all.forEach(Outbox::detach);
        assertEquals(0, budget.heldBytes());
    }

    private Outbox offeredAFrame(Budget.Share node) {
        var outbox = new Outbox(thread.eventLoop(), Lane.DATA, new Traffic(), node.newClaim(), () -> {});
        outbox.offer(ByteBuffer.allocate(FRAME_BYTES));
        thread.runPendingTasks();
        return outbox;
    }
}
