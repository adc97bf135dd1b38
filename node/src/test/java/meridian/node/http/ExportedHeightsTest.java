package meridian.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import meridian.replica.storage.HeightRange;
import meridian.server.http.HttpError;
import org.junit.jupiter.api.Test;

class ExportedHeightsTest {
    @Test
    void anExportWithNoFirstHeightBeginsAtTheOldestBlockAndPassesOverNoGap() {
        var recent = new HeightRange(50, 90);
        assertEquals(List.of(recent), Exports.unbroken(List.of(recent), -1, 90));
        assertThrows(HttpError.class, () -> Exports.unbroken(List.of(new HeightRange(1, 9), recent), -1, 90));
        assertThrows(HttpError.class, () -> Exports.unbroken(List.of(recent), 1, 90));
    }
}
