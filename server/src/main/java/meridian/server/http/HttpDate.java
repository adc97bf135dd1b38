package meridian.server.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/// The value of the `Date` header, formatted once a second.
record HttpDate(long second, AsciiString text) {
    private static volatile HttpDate latest = new HttpDate(-1, AsciiString.EMPTY_STRING);

    static AsciiString now() {
        long second = System.currentTimeMillis() / 1000;
        HttpDate known = latest;
        if (known.second == second) return known.text;
        var text = new AsciiString(DateFormatter.format(Date.from(Instant.ofEpochSecond(second))));
        latest = new HttpDate(second, text);
        return text;
    }
}
