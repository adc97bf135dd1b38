package meridian.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LogQueueTest {
    private static final int LINE_BYTES = 1024;

    private final CompletableFuture<Void> readerResumes = new CompletableFuture<>();
    private final BlockingQueue<String> read = new LinkedBlockingQueue<>();
    private final LogQueue queue = LogQueue.writingTo(new Pipe(), count -> line("dropped " + count));

    private final class Pipe extends OutputStream {
        @Override
        public void write(int oneByte) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            readerResumes.join();
            read.add(new String(bytes, offset, length, UTF_8).strip());
        }
    }

    private static byte[] line(String text) {
        return (text + " ".repeat(LINE_BYTES - text.length())).getBytes(UTF_8);
    }

    @Test
    void aStalledReaderHoldsNobodyAndCostsOrdinaryLinesButNoAuditRecord() throws InterruptedException {
        int room = LogQueue.ORDINARY_BYTES / LINE_BYTES;
        var expected = new ArrayList<String>();
        for (int i = 0; i < room + 7; i++) {
            queue.add(line("line " + i));
            if (i < room) expected.add("line " + i);
        }
        for (int i = 0; queue.hasRoomForAudit(); i++) {
            queue.addAudit(line("asked " + i));
            expected.add("asked " + i);
        }
        queue.addAudit(line("answered"));
        expected.addAll(List.of("answered", "dropped 7"));
        queue.flush();
        assertEquals(7, queue.dropped());
        assertTrue(read.isEmpty());

        readerResumes.complete(null);
        for (String line : expected) assertEquals(line, read.take());
        assertTrue(queue.hasRoomForAudit());
    }

    @Test
    void theReasonForStoppingIsTheLastLineAndDoesNotKeepTheProcessAlive() throws InterruptedException {
        queue.add(line("first"));
        queue.addLast(line("stopping"));
        queue.add(line("from another thread"));

        readerResumes.complete(null);
        assertEquals(List.of("first", "stopping"), List.of(read.take(), read.take()));
        queue.flush();
        assertFalse(read.contains("from another thread"));
    }
}
