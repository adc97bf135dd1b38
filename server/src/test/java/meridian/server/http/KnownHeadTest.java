package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import meridian.server.http.Routes.Handler;
import meridian.server.http.Wire.Answer;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class KnownHeadTest {
    private final List<Head> admitted = new CopyOnWriteArrayList<>();
    private final Routes routes = new Routes(Map.of(Token.of("good"), "B01"));
    private volatile boolean isRevoked;

    @AutoClose
    private final IoThreads threads = new IoThreads("http", 1);

    @AutoClose
    private final Wire wire;

    KnownHeadTest() throws Exception {
        routes.add("POST", "/{word}", head -> {
            if (isRevoked) throw Token.unauthorized();
            admitted.add(head.head());
            return Handler.immediate(request -> Response.text(
                    200, "text/plain", request.pathParameter("word") + request.query("n") + request.body().length));
        });
        wire = new Wire(HttpServer.onLoopback(threads, new HttpLimits(1000, 1500, 16, 60_000), routes));
    }

    @Test
    void onlyAHeadThatSaysTheSameIsSparedItsDecoding() throws Exception {
        assertEquals("a15", call("/a?n=1", 5).body());
        assertEquals("a1999", call("/a?n=1", 999).body());
        assertEquals("a25", call("/a?n=2", 5).body());
        assertEquals("b20", call("/b?n=2", 0).body());

        assertSame(admitted.get(0), admitted.get(1));
        assertNotSame(admitted.get(1), admitted.get(2));
    }

    @Test
    void aRepeatedHeadMeetsItsGuardAndItsLimitsAgain() throws Exception {
        assertEquals(200, call("/a", 5).status());
        assertEquals(413, call("/a", 1001).status());
        assertEquals(200, call("/a", 5).status());
        isRevoked = true;
        assertEquals(401, call("/a", 5).status());
    }

    @Test
    void aRepeatedRequestMayComeInAnyPieces() throws Exception {
        String whole = Wire.request("POST /a?n=1", "good", 12);
        for (int cut = 1; cut < whole.length(); cut++) {
            assertEquals("a112", wire.call(whole + whole.substring(0, cut)).body());
            assertEquals("a112", wire.call(whole.substring(cut)).body());
        }
    }

    @Test
    void noHeaderOfAnAnswerCanBeginAnother() {
        Response plain = Response.text(200, "text/plain", "");
        assertThrows(IllegalArgumentException.class, () -> plain.withHeader("a", "b\r\nc: d"));
        assertThrows(IllegalArgumentException.class, () -> plain.withHeader("a: b\r\nc", "d"));
    }

    private Answer call(String target, int bodyBytes) throws Exception {
        return wire.call(Wire.request("POST " + target, "good", bodyBytes));
    }
}
