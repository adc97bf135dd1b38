package meridian.client.core.failover;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import meridian.client.core.StoppedLoop;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;

class LineTest {
    private final Random random = new Random(1);
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Loop loop = new StoppedLoop(tasks);

    @Test
    void messagesOfAnySizeArriveOnceAndInOrderThoughFramesAreLostRepeatedAndShuffled() {
        var forth = new ArrayList<Line.Frame>();
        var back = new ArrayList<Line.Frame>();
        var sender = new Line(loop, forth::add);
        var receiver = new Line(loop, back::add);
        var sent = new ArrayList<byte[]>();
        for (int size : List.of(1, 128 << 10, 5, (128 << 10) + 1, 5 << 20, 100)) {
            sent.add(new byte[size]);
            random.nextBytes(sent.getLast());
            sender.send(sent.getLast());
        }
        assertFalse(sender.hasRoom());

        var received = new ArrayList<byte[]>();
        for (int round = 0; round < 100; round++) {
            while (!tasks.isEmpty()) tasks.remove().run();
            forth.add(sender.repeat());
            back.add(receiver.repeat());
            mishandle(forth).forEach(frame -> received.addAll(receiver.receive(frame)));
            mishandle(back).forEach(sender::receive);
        }

        assertEquals(sent.size(), received.size());
        for (int i = 0; i < sent.size(); i++) assertArrayEquals(sent.get(i), received.get(i));
        assertFalse(sender.hasLoss(1) || receiver.hasLoss(1));
    }

    /// Empties the list.
    private List<Line.Frame> mishandle(List<Line.Frame> frames) {
        var arriving = new ArrayList<Line.Frame>();
        for (Line.Frame frame : frames) {
            for (int copies = random.nextInt(3); copies > 0; copies--)
                arriving.add(Reader.decode(frame.encoded(), Line.Frame::read));
        }
        frames.clear();
        Collections.shuffle(arriving, random);
        return arriving;
    }
}
