package meridian.client.day;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.FeedEntry.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunTest {
    @Test
    void theLongestSealIsReadBack(@TempDir Path dir) throws IOException {
        var seal = new byte[SealNames.LONGEST_SEAL_BYTES];
        seal[Reference.MAX_BYTES] = SealNames.countByte(SealNames.MOST);
        var account = new AccountId(0, 1);
        var entry = new FeedEntry(
                1, 0, Event.TRANSFER, true, new UUID(1, 2), account, account, 5, 11, 0, Reference.of(seal), 7);
        try (var file = FileChannel.open(dir.resolve("sort"), CREATE, READ, WRITE)) {
            Run run = Run.append(file, List.of(entry));
            assertEquals(entry.reference(), run.open(file, 0).nextEntry().reference());
        }
    }

    @Test
    void damageThatLeavesTheSumsRightIsNoticed(@TempDir Path dir) throws IOException {
        var account = new AccountId(0, 1);
        var entry = new FeedEntry(
                1, 0, Event.TRANSFER, true, new UUID(1, 2), account, account, 5, 11, 0, Reference.NONE, 7);
        try (var file = FileChannel.open(dir.resolve("sort"), CREATE, READ, WRITE)) {
            Run run = Run.append(file, List.of(entry));
            assertEquals(entry.id(), run.open(file, 0).nextEntry().id());

            file.write(ByteBuffer.wrap(new byte[] {77}), 45);
            assertThrows(IOException.class, () -> run.open(file, 0).nextEntry());
        }
    }
}
