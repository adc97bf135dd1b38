package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/// A pacs.008 of `scripts/record-messages`, and the report that an earlier release gave on it.
record RecordedMessage(String name, String bank, String xml, String report) {
    /// Each pays it another amount, which names a culprit.
    static final String PAYEE = "B04-5";

    static List<RecordedMessage> allIn(Path archive) throws IOException {
        var messages = new ArrayList<RecordedMessage>();
        try (var files = Files.list(archive.resolve("messages"))) {
            for (Path file : files.sorted().toList()) {
                String name = file.getFileName().toString().replace(".xml", "");
                if (name.endsWith(".report")) continue;
                String bank = name.substring(name.indexOf('.') + 1);
                String report = Files.readString(file.resolveSibling(name + ".report.xml"));
                messages.add(new RecordedMessage(name, bank, Files.readString(file), report));
            }
        }
        // Since 4.0.0 an agent cannot move within a recording.
        assertEquals(Files.exists(archive.resolve("exchanges")) ? 18 : 21, messages.size());
        return messages;
    }

    /// On a ledger that has not switched to version 4 of the rules.
    static void assertAllAreRefused(Path archive, LiveCluster live) throws IOException, InterruptedException {
        for (RecordedMessage message : allIn(archive)) {
            String answer = live.postForText(message.bank, "/v1/pacs.008?timeout_ms=30000", message.xml);
            assertTrue(answer.contains("rules_not_switched"), message.name + ": " + answer);
        }
    }

    boolean isPaid() {
        return !report.contains("<TxSts>RJCT") && !report.contains("<TxSts>PDNG");
    }

    /// A hub gives a message another `MsgId`, and a relay tidies its spaces. With neither a UETR nor a `TxId`, the
    /// `MsgId` is part of the id.
    String relayed() {
        String copy = xml.replace("  ", " ");
        return copy.contains("<UETR>") || copy.contains("<TxId>") ? copy.replace("<MsgId>", "<MsgId>hub-") : copy;
    }

    /// A copy that the bank does not recognise is refused whole, once its agent has moved away.
    String answerTo(String copy, LiveCluster live, String route) throws IOException, InterruptedException {
        String answer = live.postForText(bank, route + "?timeout_ms=30000", copy);
        assertTrue(answer.contains("<TxSts>") || answer.contains("foreign_account"), name + ": " + answer);
        return answer;
    }
}
