package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// CSV does not show its own end, HTTP/1.0 has no chunks, and a relay of TCP can hide a reset. Only a length is left.
class CsvOverHttp10Test {
    @TempDir
    private static Path dir;

    private static SmallLedger ledger;
    private static String height;

    @BeforeAll
    static void start() throws Exception {
        ledger = new SmallLedger(dir);
        ledger.awaitServing(GATEWAY);
        height = ledger.asBank("B01", "/v1/transfers?timeout_ms=60000", transfer(randomUUID(), "B01-1", "B02-1", "1"))
                .field("height");
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    @ParameterizedTest
    @CsvSource({
        GATEWAY + ", B01, /v1/report?min_height=",
        GATEWAY + ", B01, /v1/report?account=B01-2&min_height=",
        "core-1, core-1, /v1/exports/balances?limits=true&min_height=",
        "core-1, core-1, /v1/exports/transfers?to="
    })
    void itHasALengthAndTheSameRows(String process, String holder, String path) throws Exception {
        String token = Files.readString(dir.resolve(holder + ".token")).strip();
        String rows = ledger.call(process, token, path + height, null).text();
        assertTrue(rows.lines().count() > 1, rows);

        URI address = URI.create(ledger.url(process));
        try (var socket = new Socket(address.getHost(), address.getPort())) {
            socket.setSoTimeout(60_000);
            String request = "GET " + path + height + " HTTP/1.0\r\nAuthorization: Bearer " + token + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(UTF_8));
            String[] answer = new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n", 2);

            assertEquals(rows, answer[1]);
            assertTrue(answer[0].lines().anyMatch(("content-length: " + rows.length())::equals), answer[0]);
        }
    }
}
