package meridian.server.http;

import static meridian.server.http.Wire.head;
import static meridian.server.http.Wire.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Map;
import meridian.server.http.Routes.Handler;
import meridian.server.http.Wire.Answer;
import meridian.server.process.Resources;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A party's new work has filled its share of connections, and keeps them open.
@Timeout(60)
class ReplyConnectionsTest {
    private static final int SHARE = 8;
    private static final int FOR_REPLIES = 2;
    private static final Response OK = Response.text(200, "text/plain", "ok");
    private static final RepeatedRefusal SHED = new RepeatedRefusal(Response.text(429, "text/plain", "shed"));
    private static final Answer SERVED = new Answer(200, false, "ok");
    private static final String POLL = request("POST /POLL", "good", 0);
    private static final String MESSAGE = "POST /WRITE_OR_REPLY";

    @AutoClose
    private final Resources resources = new Resources();

    private final HttpServer server;

    ReplyConnectionsTest() throws IOException {
        var routes = new Routes(Map.of(Token.of("good"), "B01"));
        routes.add("POST", "/{work}", head -> {
            head.countAs(Work.valueOf(head.pathParameter("work")));
            return Handler.immediate(whole -> whole.isOverloaded() && isNewWork(whole.body())
                    ? whole.refuse(SHED, ReplyConnectionsTest::isNewWork)
                    : OK);
        });
        var threads = resources.add(new IoThreads("http", 1));
        server = resources.add(HttpServer.onLoopback(threads, new HttpLimits(1 << 20, 0, SHARE, 60_000), routes));
        for (int i = 0; i < SHARE; i++) assertEquals(SERVED, connect().call(request(MESSAGE, "good", 1)));
    }

    private static boolean isNewWork(byte[] body) {
        return body.length > 0 && body[0] == 'x';
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 10_000})
    void pollsAndRepliesStillGetConnectionsAndKeepThem(int bytes) throws IOException {
        String reply = head(MESSAGE, "good", bytes) + "r".repeat(bytes);
        Wire polling = connect();
        Wire replying = connect();
        for (int i = 0; i < 3; i++) {
            assertEquals(SERVED, polling.call(POLL));
            assertEquals(SERVED, replying.call(reply));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 10_000})
    void newWorkCannotKeepOne(int bytes) throws IOException {
        Wire wire = connect();
        assertEquals(SERVED, wire.call(POLL));

        assertEquals(new Answer(429, true, "shed"), wire.call(request(MESSAGE, "good", bytes) + POLL));
        assertTrue(wire.ends());
    }

    @Test
    void theyAreFewAndServeNoOtherCall() throws IOException {
        assertEquals(429, connect().call(request("POST /WRITE", "good", 0)).status());
        Wire first = connect();
        assertEquals(SERVED, first.call(POLL));
        for (int i = 1; i < FOR_REPLIES; i++) assertEquals(SERVED, connect().call(POLL));
        assertEquals(429, connect().call(POLL).status());

        assertEquals(429, first.call(request("POST /WRITE", "good", 0)).status());
        assertTrue(first.ends());
        while (connect().call(POLL).status() != 200) Thread.onSpinWait();
    }

    private Wire connect() throws IOException {
        return resources.add(new Wire(server));
    }
}
