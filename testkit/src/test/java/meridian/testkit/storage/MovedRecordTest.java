package meridian.testkit.storage;

import static meridian.protocol.crypto.Ed25519.SCHEME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.wire.Bytes;
import meridian.replica.port.Disk;
import meridian.replica.signing.SigningRecord;
import meridian.replica.storage.RecordLog;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovedRecordTest {
    private static final int TRIES_PER_STEP = 20;

    private static final class PowerCut extends RuntimeException {}

    private final Dice dice = new Dice(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void powerLossAtAnyStepLeavesTheKeyInOnePlaceAtMostAndWithItsWholeRecord(boolean countsAtSource) {
        boolean hasMoved = false;
        for (int attempt = 0; !hasMoved; attempt++) {
            var from = new Volume(dice.fork());
            Volume to = withAKey();
            PublicKey key = SigningRecord.create(from.disk(), SCHEME, dice);
            try (var log = RecordLog.open(journalOn(from), 500, dice)) {
                for (int i = 0; i < 5; i++) log.append(dice.bytes(300));
                log.sync();
            }
            from.loseAllUnsynced();
            List<Bytes> record = recordOn(from);

            (countsAtSource ? from : to).interruptAfter(attempt / TRIES_PER_STEP, () -> {
                throw new PowerCut();
            });
            try {
                SigningRecord.move(from.disk(), to.disk());
                hasMoved = true;
            } catch (PowerCut _) {
                hasMoved = false;
            }
            from.losePower();
            to.losePower();

            List<Volume> holders = Stream.of(from, to)
                    .filter(each -> key.equals(SigningRecord.keyIn(each.copy().disk(), SCHEME)))
                    .toList();
            assertTrue(holders.size() <= 1, "both have the key");
            holders.forEach(holder -> assertEquals(record, recordOn(holder.copy())));
            if (hasMoved) assertEquals(List.of(to), holders);
        }
    }

    private Volume withAKey() {
        var volume = new Volume(dice.fork());
        SigningRecord.create(volume.disk(), SCHEME, dice);
        return volume;
    }

    private static Disk journalOn(Volume volume) {
        return volume.disk().folder(SigningRecord.FOLDER).folder("journal");
    }

    private static List<Bytes> recordOn(Volume volume) {
        Disk journal = journalOn(volume);
        return journal.list().stream().map(name -> read(journal, name)).toList();
    }

    private static Bytes read(Disk folder, String name) {
        try (var file = folder.open(name)) {
            var content = ByteBuffer.allocate((int) file.size());
            file.read(0, content);
            return new Bytes(content.array());
        }
    }
}
