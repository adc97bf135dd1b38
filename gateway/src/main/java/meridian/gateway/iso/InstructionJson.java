package meridian.gateway.iso;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import meridian.gateway.json.Bodies;
import meridian.gateway.json.Fields;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Orders;
import meridian.gateway.json.OutcomeJson;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/// An array of pacs.008 transactions that the caller has already put into the ledger's terms, as `submit` does
/// with a file that is too large for one request or has several banks' payments.
public final class InstructionJson {
    private static final List<String> FIELDS = List.of(
            "id",
            "content",
            "from",
            "to",
            "amount",
            "deadline_ms",
            "obstacle",
            "first_twin",
            "identifiers",
            "other_contents",
            "version",
            "listed",
            "uetr",
            "agent_bic",
            "agent_member_id",
            "agent_other_id");

    /// Four identifiers of 35 characters and a line feed. Form NFKC makes up to 18 characters of one.
    private static final int MAX_IDENTIFIERS_LENGTH = 4 * (35 * 18 + 1);

    private InstructionJson() {}

    /// Reads a body, and throws [Invalid] if any element is wrong.
    public static List<Instruction> read(byte[] body, Vocabulary words) {
        try (JsonParser parser = Bodies.parser(body)) {
            if (parser.nextToken() != JsonToken.START_ARRAY) throw new Invalid("malformed_json", "expected an array");
            var instructions = new ArrayList<Instruction>();
            var fields = new Fields(FIELDS).allowing("identifiers", MAX_IDENTIFIERS_LENGTH);
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                if (instructions.size() == Orders.MAX_ELEMENTS) {
                    throw new Invalid(413, "too_many_elements", "at most " + Orders.MAX_ELEMENTS + " elements");
                }
                fields.read(parser);
                fields.requireWellFormed();
                instructions.add(instruction(fields, words));
            }
            if (parser.nextToken() != null) throw new Invalid("malformed_json", "there is more after the JSON value");
            return instructions;
        } catch (JacksonException e) {
            throw new Invalid("malformed_json", "the body is not JSON: " + e.getOriginalMessage());
        }
    }

    /// An ordinary outcome for each, with its `salt` if it has one, and the stored accounts if they differ.
    public static void writeOutcomes(
            JsonGenerator json, List<Instruction> instructions, List<Settlement> settlements, Roster roster) {
        json.writeStartArray();
        for (int i = 0; i < settlements.size(); i++) {
            Settlement settlement = settlements.get(i);
            json.writeStartObject();
            OutcomeJson.writeFields(json, instructions.get(i).id().toString(), settlement.answer());
            if (!settlement.salt().isEmpty()) json.writeStringProperty("salt", settlement.salt());
            if (settlement.stored() != null) {
                json.writeStringProperty("from", nameOf(settlement.stored().from(), roster));
                json.writeStringProperty("to", nameOf(settlement.stored().to(), roster));
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    /// A declined transfer may name a bank that does not exist.
    private static String nameOf(AccountId account, Roster roster) {
        return account.format(
                roster.hasBank(account.bank()) ? roster.bank(account.bank()).name() : "?");
    }

    /// What [#writeOutcomes] adds to an ordinary outcome. Each is empty if it is absent.
    public record Extras(String salt, String from, String to) {}

    public static void readExtras(byte[] outcomes, Consumer<Extras> each) {
        try (JsonParser json = JsonMapper.shared().createParser(outcomes)) {
            var texts = new HashMap<String, String>();
            for (JsonToken token; (token = json.nextToken()) != null; ) {
                if (token == JsonToken.VALUE_STRING) texts.put(json.currentName(), json.getString());
                if (token != JsonToken.END_OBJECT) continue;
                each.accept(new Extras(
                        texts.getOrDefault("salt", ""), texts.getOrDefault("from", ""), texts.getOrDefault("to", "")));
                texts.clear();
            }
        }
    }

    public static void write(
            JsonGenerator json, Instruction instruction, Function<AccountId, String> names, int decimals) {
        json.writeStartObject();
        json.writeStringProperty("id", instruction.id().toString());
        json.writeStringProperty("content", instruction.content().toString());
        if (instruction.from() != null) json.writeStringProperty("from", names.apply(instruction.from()));
        if (instruction.to() != null) json.writeStringProperty("to", names.apply(instruction.to()));
        if (instruction.amount() > 0) json.writeStringProperty("amount", Amount.format(instruction.amount(), decimals));
        if (instruction.deadlineMs() != Operation.NO_DEADLINE) {
            json.writeNumberProperty("deadline_ms", instruction.deadlineMs());
        }
        if (instruction.obstacle() != null)
            json.writeStringProperty("obstacle", instruction.obstacle().label());
        if (instruction.firstTwin() != null) json.writeStringProperty("first_twin", "" + instruction.firstTwin());
        if (!instruction.identifiers().isEmpty()) json.writeStringProperty("identifiers", instruction.identifiers());
        write(json, instruction.variants());
        if (instruction.agent() instanceof Agent(String bic, String _, String memberId, String _, String otherId)) {
            json.writeStringProperty("agent_bic", bic);
            json.writeStringProperty("agent_member_id", memberId);
            json.writeStringProperty("agent_other_id", otherId);
        }
        json.writeEndObject();
    }

    private static void write(JsonGenerator json, Variants variants) {
        if (!variants.contents().isEmpty()) {
            json.writeStringProperty(
                    "other_contents",
                    variants.contents().stream().map(Hash::toString).collect(joining()));
        }
        if (variants.version() > 0) json.writeNumberProperty("version", variants.version());
        if (variants.isListed()) json.writeBooleanProperty("listed", true);
        if (variants.hasUetr()) json.writeBooleanProperty("uetr", true);
    }

    private static Variants variants(Fields fields) {
        String all = fields.has("other_contents") ? fields.text("other_contents") : "";
        var contents = new ArrayList<Hash>();
        for (int at = 0; at < all.length(); at += 2 * Hash.BYTES) {
            contents.add(content(all.substring(at, Math.min(all.length(), at + 2 * Hash.BYTES))));
        }
        long version = fields.has("version") ? fields.number("version") : 0;
        if (version > Versions.UNSTATED) throw new Invalid("wrong_type", "'version' is at most " + Versions.UNSTATED);
        return new Variants(contents, (int) version, fields.flag("listed"), fields.flag("uetr"));
    }

    private static Instruction instruction(Fields fields, Vocabulary words) {
        Obstacle obstacle = obstacle(fields);
        boolean isWhole = obstacle == null;
        AccountId from = isWhole || fields.has("from") ? words.ownAccount(fields.text("from")) : null;
        AccountId to = isWhole || fields.has("to") ? words.account(fields.text("to")) : null;
        return new Instruction(
                Vocabulary.newId(fields.text("id")),
                content(fields.text("content")),
                variants(fields),
                from,
                to,
                isWhole || fields.has("amount") ? words.amount(fields.text("amount")) : 0,
                fields.has("deadline_ms") ? fields.number("deadline_ms") : Operation.NO_DEADLINE,
                obstacle,
                fields.has("first_twin") ? Vocabulary.id(fields.text("first_twin")) : null,
                fields.has("identifiers") ? fields.text("identifiers") : "",
                agent(fields));
    }

    private static @Nullable Agent agent(Fields fields) {
        if (!fields.has("agent_bic") && !fields.has("agent_member_id") && !fields.has("agent_other_id")) return null;
        UnaryOperator<String> text = name -> fields.has(name) ? fields.text(name) : "";
        return new Agent(text.apply("agent_bic"), text.apply("agent_member_id"), text.apply("agent_other_id"));
    }

    private static Hash content(String hex) {
        try {
            return Hash.fromHex(hex);
        } catch (MalformedException _) {
            throw new Invalid("wrong_type", "a content is 32 bytes in hexadecimal");
        }
    }

    private static @Nullable Obstacle obstacle(Fields fields) {
        if (!fields.has("obstacle")) return null;
        String label = fields.text("obstacle");
        return Obstacle.labelled(label)
                .orElseThrow(() -> new Invalid("wrong_type", "'" + label + "' is not an obstacle"));
    }
}
