package meridian.testkit.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.client.UnavailableException;
import meridian.gateway.sdk.Messages;
import org.junit.jupiter.api.Test;

class PayeeSystemTest {
    private static final String PAGE = """
            {"ack": 7, "messages": [{"type": "pacs.008", "from": "B03", "ref": "R", "ticket": "T", "deadline": "soon",
             "amount": "1.00", "account": "B02-1"}]}""";

    @Test
    void itOutlivesAFailedPollAndAFailedVerdictAndAcknowledgesNeither() throws Exception {
        var calls = new LinkedBlockingQueue<String>();
        var polls = new AtomicInteger();
        Messages.Routes failing = (path, body) -> {
            calls.add(path.replaceFirst("&.*", ""));
            if (body != null || polls.getAndIncrement() == 0) throw new UnavailableException("it is late");
            return PAGE.getBytes(UTF_8);
        };

        var seen = new ArrayList<String>();
        try (var _ = new PayeeSystem(new Messages(failing), "B02", "B02-2")) {
            for (int i = 0; i < 5; i++) seen.add(String.valueOf(calls.poll(1, TimeUnit.MINUTES)));
        }

        String poll = "/v1/inbox?ack=0";
        assertEquals(List.of(poll, poll, "/v1/messages", poll, "/v1/messages"), seen);
    }
}
