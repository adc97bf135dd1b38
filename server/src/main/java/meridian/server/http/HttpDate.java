package meridian.server.http;

import io.netty.handler.codec.DateFormatter;
import java.time.Instant;
import java.util.Date;

/// The value of the `Date` header, formatted once a second.
record HttpDate(long second, String text) {
    private static volatile HttpDate latest = new HttpDate(-1, "");

    static String now() {
        long second = System.currentTimeMillis() / 1000;
        HttpDate known = latest;
        if (known.second == second) return known.text;
        var text = DateFormatter.format(Date.from(Instant.ofEpochSecond(second)));
        latest = new HttpDate(second, text);
        return text;
    }
}
