package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static meridian.testkit.live.UnsealedTransfersTest.twin;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// `submit` splits a message in which release 1.0.0 has paid a twin, and that twin is still in its place.
class SplitTwinsTest extends LiveMessages {
    @Override
    LiveCluster open() throws Exception {
        return LiveCluster.reopen(unpack(Path.of("src/test/fixtures/1.0.0-twins.zip")));
    }

    @Test
    void theTwinsOfOtherAmountsJustBeforeItArePaid() throws Exception {
        submitApart("whole", 60, Collections.nCopies(39, twin("B01-5", "1")), List.of(twin("B01-5", "7")));

        assertEquals("99954.00", cluster.balance("B01-5"));
    }

    @Test
    @KnownBug("it stays pending")
    void soIsAnEqualWhoseRequestHasNoRoomToShowIt() throws Exception {
        String equal = twin("B01-7", "7");
        submitApart("two requests", 10, List.of(equal), Collections.nCopies(11_999, equal));

        assertEquals("16000.00", cluster.balance("B01-7"), "it stays pending");
    }

    @Test
    @KnownBug("it is rejected")
    void anUnpaidEqualIsNotRejectedOnceThePaidOnesPayeeHasMoved() throws Exception {
        list("account,moved,B02-9\naccount,other,B02-8");
        var twins = new ArrayList<>(Collections.nCopies(38, twin("B01-9", "0.01")));
        twins.addFirst(twin("B01-8", "7").replace("B02-3", "other"));
        twins.add(twin("B01-6", "7").replace("B02-3", "moved"));

        String report = reportOn(pacs008("listed", twins.toArray(String[]::new)));
        assertNotEquals("RJCT AM05", statuses(report).getFirst(), "it is rejected");
    }

    private void submitApart(String messageId, int seconds, List<String> early, List<String> late) throws Exception {
        var all = new ArrayList<>(early);
        for (int i = 0; i < 10_100; i++) all.add(transaction(randomUUID(), "B01-9", "B02-3", "0.01"));
        all.addAll(late);
        Path file = Files.writeString(dir.resolve("message.xml"), pacs008(messageId, all.toArray(String[]::new)));
        Path report = dir.resolve(randomUUID() + ".xml");
        cluster.run("submit --timeout " + seconds + " --report", report, file);
        assertFalse(Files.readString(report).contains("RJCT"), "a twin that was never paid is rejected");
    }
}
