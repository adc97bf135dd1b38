package meridian.testkit.load.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.InputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/// What a payee reads of one message of its inbox. What is absent is empty, or zero.
final class InboxMessage {
    static final String OFFER = "pacs.008";
    static final String OUTCOME = "pacs.002";

    String type = "";
    String from = "";
    String id = "";
    String ref = "";
    String amount = "";
    String account = "";
    String ticket = "";
    String status = "";
    String code = "";
    String reason = "";
    String xml = "";
    long height;
    int index;

    /// Passes on each message of a page, and returns the page's `ack`.
    static long readPage(ByteBuf page, Consumer<InboxMessage> messages) {
        long ack = 0;
        try (JsonParser json = open(page)) {
            for (String name; (name = json.nextName()) != null; ) {
                json.nextToken();
                switch (name) {
                    case "ack" -> ack = json.getLongValue();
                    case "messages" -> {
                        while (json.nextToken() == JsonToken.START_OBJECT) messages.accept(read(json));
                    }
                    default -> json.skipChildren();
                }
            }
        }
        return ack;
    }

    static InboxMessage read(ByteBuf object) {
        try (JsonParser json = open(object)) {
            return read(json);
        }
    }

    private static JsonParser open(ByteBuf object) {
        InputStream content = new ByteBufInputStream(object);
        JsonParser json = JsonMapper.shared().createParser(content);
        json.nextToken();
        return json;
    }

    private static InboxMessage read(JsonParser json) {
        var message = new InboxMessage();
        for (String name; (name = json.nextName()) != null; ) {
            json.nextToken();
            switch (name) {
                case "type" -> message.type = json.getString();
                case "from" -> message.from = json.getString();
                case "id" -> message.id = json.getString();
                case "ref" -> message.ref = json.getString();
                case "amount" -> message.amount = json.getString();
                case "account" -> message.account = json.getString();
                case "ticket" -> message.ticket = json.getString();
                case "status" -> message.status = json.getString();
                case "code" -> message.code = json.getString();
                case "reason" -> message.reason = json.getString();
                case "height" -> message.height = json.getLongValue();
                case "index" -> message.index = json.getIntValue();
                case "xml" -> message.xml = message.type.equals(OUTCOME) ? "" : json.getString();
                default -> json.skipChildren();
            }
        }
        return message;
    }

    @Override
    public String toString() {
        return String.join(" ", type, status, code, reason, "from", from, "id", id, "ref", ref, amount, account)
                + " at " + height + "/" + index;
    }
}
