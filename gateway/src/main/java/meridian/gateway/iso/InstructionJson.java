package meridian.gateway.iso;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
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
    /// Release 3.0.0 had other fields.
    public static final String OF_ANOTHER_RELEASE =
            "'submit' and the gateway may be of different releases, so use the gateway's, or post the file to /v1/pacs.008";

    private static final List<String> AGENT_FIELDS = List.of("bic", "system", "member_id", "other_scheme", "other_id");
    private static final String DEBTOR_AGENT = "agent_";
    private static final String INSTRUCTING_AGENT = "instructing_";

    private static final List<String> FIELDS = Stream.concat(
                    Stream.of(
                            "id",
                            "identifiers",
                            "place",
                            "date",
                            "hidden_date",
                            "created",
                            "duplicate",
                            "twin",
                            "former_twin",
                            "crowd",
                            "content",
                            "former_content",
                            "other_contents",
                            "version",
                            "listed",
                            "from",
                            "to",
                            "amount",
                            "deadline_ms",
                            "obstacle"),
                    Stream.of(DEBTOR_AGENT, INSTRUCTING_AGENT)
                            .flatMap(prefix -> AGENT_FIELDS.stream().map(prefix::concat)))
            .toList();

    /// Four identifiers of 35 characters and a line feed. Form NFKC makes up to 18 characters of one.
    private static final int MAX_IDENTIFIERS_LENGTH = 4 * (35 * 18 + 1);

    /// In each era: its content, its former content, and that bound to its twins.
    private static final int MAX_CONTENTS_LENGTH = 3 * Versions.ERAS.size() * 2 * Hash.BYTES;

    /// A [Meaning] goes among the other contents, after these 16 bytes. A gateway of 5.0.0 refuses any new field, and
    /// takes this for a content that no seal has.
    private static final String MEANING = "00".repeat(2 * Long.BYTES);

    private InstructionJson() {}

    /// Reads a body, and throws [Invalid] if any element is wrong.
    public static List<Instruction> read(byte[] body, Vocabulary words) {
        try (JsonParser parser = Bodies.parser(body)) {
            if (parser.nextToken() != JsonToken.START_ARRAY) throw new Invalid("malformed_json", "expected an array");
            var instructions = new ArrayList<Instruction>();
            var fields = new Fields(FIELDS)
                    .allowing("identifiers", MAX_IDENTIFIERS_LENGTH)
                    .allowing("other_contents", MAX_CONTENTS_LENGTH);
            boolean statesCrowds = false;
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                if (instructions.size() == Orders.MAX_ELEMENTS) {
                    throw new Invalid(413, "too_many_elements", "at most " + Orders.MAX_ELEMENTS + " elements");
                }
                fields.read(parser);
                if (!fields.has("date") && fields.has("content"))
                    throw new Invalid("missing_field", "'date' is missing; " + OF_ANOTHER_RELEASE);
                fields.requireWellFormed();
                instructions.add(instruction(fields, words));
                statesCrowds |= fields.has("crowd");
            }
            if (parser.nextToken() != null) throw new Invalid("malformed_json", "there is more after the JSON value");
            if (statesCrowds) return instructions;
            ToLongFunction<Instruction> crowds = Crowds.among(instructions);
            return instructions.stream()
                    .map(each -> each.inCrowd(crowds.applyAsLong(each)))
                    .toList();
        } catch (JacksonException e) {
            throw new Invalid("malformed_json", "the body is not JSON: " + e.getOriginalMessage());
        }
    }

    /// An ordinary outcome for each, with its `salt`, `applied_at` and `similar_at` if it has them, and the stored
    /// accounts if they differ.
    public static void writeOutcomes(JsonGenerator json, List<Settlement> settlements, Roster roster) {
        json.writeStartArray();
        for (Settlement settlement : settlements) {
            json.writeStartObject();
            OutcomeJson.writeFields(json, settlement.id().toString(), settlement.answer());
            writeUnlessEmpty(json, "salt", settlement.salt());
            writeUnlessEmpty(json, "applied_at", settlement.appliedAt());
            writeUnlessEmpty(json, "similar_at", settlement.similarAt());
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

    /// What [#writeOutcomes] adds to an ordinary outcome, and its id. Each text is empty if it is absent.
    public record Extras(UUID id, String salt, String appliedAt, String similarAt, String from, String to) {}

    public static void readExtras(byte[] outcomes, Consumer<Extras> each) {
        try (JsonParser json = JsonMapper.shared().createParser(outcomes)) {
            var texts = new HashMap<String, String>();
            for (JsonToken token; (token = json.nextToken()) != null; ) {
                if (token == JsonToken.VALUE_STRING) texts.put(json.currentName(), json.getString());
                if (token != JsonToken.END_OBJECT) continue;
                each.accept(new Extras(
                        Vocabulary.id(texts.getOrDefault("id", "")),
                        texts.getOrDefault("salt", ""),
                        texts.getOrDefault("applied_at", ""),
                        texts.getOrDefault("similar_at", ""),
                        texts.getOrDefault("from", ""),
                        texts.getOrDefault("to", "")));
                texts.clear();
            }
        }
    }

    public static void write(
            JsonGenerator json, List<Instruction> instructions, Function<AccountId, String> names, int decimals) {
        // A gateway of 4.0.0 refuses the field, so it is left out unless the reader would find other crowds.
        ToLongFunction<Instruction> found = Crowds.among(instructions);
        boolean statesCrowds = instructions.stream()
                .anyMatch(each -> found.applyAsLong(each) != each.twins().crowd());
        json.writeStartArray();
        for (Instruction each : instructions) write(json, each, statesCrowds, names, decimals);
        json.writeEndArray();
    }

    private static void write(
            JsonGenerator json,
            Instruction instruction,
            boolean statesCrowd,
            Function<AccountId, String> names,
            int decimals) {
        json.writeStartObject();
        write(json, instruction.identity());
        if (instruction.twins().byId()) json.writeBooleanProperty("twin", true);
        if (instruction.twins().byTidyId()) json.writeBooleanProperty("former_twin", true);
        if (statesCrowd) json.writeNumberProperty("crowd", instruction.twins().crowd());
        json.writeStringProperty("content", instruction.content().toString());
        if (!instruction.formerContent().equals(instruction.content()))
            json.writeStringProperty(
                    "former_content", instruction.formerContent().toString());
        if (instruction.from() != null) json.writeStringProperty("from", names.apply(instruction.from()));
        if (instruction.to() != null) json.writeStringProperty("to", names.apply(instruction.to()));
        if (instruction.amount() > 0) json.writeStringProperty("amount", Amount.format(instruction.amount(), decimals));
        if (instruction.deadlineMs() != Operation.NO_DEADLINE) {
            json.writeNumberProperty("deadline_ms", instruction.deadlineMs());
        }
        if (instruction.obstacle() != null)
            json.writeStringProperty("obstacle", instruction.obstacle().label());
        write(json, instruction.variants());
        json.writeEndObject();
    }

    private static void write(JsonGenerator json, Identity identity) {
        if (identity.uetr() != null)
            json.writeStringProperty("id", identity.uetr().toString());
        writeUnlessEmpty(json, "identifiers", identity.identifiers());
        if (identity.place() > 1) json.writeNumberProperty("place", identity.place());
        json.writeStringProperty("date", identity.date());
        // A gateway of 5.0.0 refuses the field, and might pay such a transaction again.
        writeUnlessEmpty(json, "hidden_date", identity.hiddenDate());
        json.writeStringProperty("created", identity.created());
        if (identity.isFlagged()) json.writeBooleanProperty("duplicate", true);
        write(json, DEBTOR_AGENT, identity.debtorAgent());
        if (!identity.payerAgent().equals(identity.debtorAgent()))
            write(json, INSTRUCTING_AGENT, identity.payerAgent());
    }

    /// The BIC is written even if it is empty, to show that the agent is given.
    private static void write(JsonGenerator json, String prefix, Agent agent) {
        List<String> texts =
                List.of(agent.bic(), agent.system(), agent.memberId(), agent.otherScheme(), agent.otherId());
        json.writeStringProperty(prefix + AGENT_FIELDS.getFirst(), texts.getFirst());
        for (int i = 1; i < texts.size(); i++) writeUnlessEmpty(json, prefix + AGENT_FIELDS.get(i), texts.get(i));
    }

    private static void writeUnlessEmpty(JsonGenerator json, String name, String text) {
        if (!text.isEmpty()) json.writeStringProperty(name, text);
    }

    private static void write(JsonGenerator json, Variants variants) {
        HexFormat hex = HexFormat.of();
        String others = Stream.concat(
                        variants.meanings().stream()
                                .map(each -> MEANING + hex.toHexDigits(each.outline()) + hex.toHexDigits(each.times())),
                        variants.contents().stream().map(Hash::toString))
                .limit(MAX_CONTENTS_LENGTH / (2 * Hash.BYTES))
                .collect(joining());
        writeUnlessEmpty(json, "other_contents", others);
        if (variants.version() > 0) json.writeNumberProperty("version", variants.version());
        if (variants.isListed()) json.writeBooleanProperty("listed", true);
    }

    private static Variants variants(Fields fields) {
        String all = fields.has("other_contents") ? fields.text("other_contents") : "";
        var contents = new ArrayList<Hash>();
        var meanings = new ArrayList<Meaning>();
        for (int at = 0; at < all.length(); at += 2 * Hash.BYTES) {
            Hash other = content(all.substring(at, Math.min(all.length(), at + 2 * Hash.BYTES)));
            if (all.startsWith(MEANING, at)) meanings.add(new Meaning(other.c(), other.d()));
            else contents.add(other);
        }
        long version = fields.has("version") ? fields.number("version") : 0;
        if (version > Versions.UNSTATED) throw new Invalid("wrong_type", "'version' is at most " + Versions.UNSTATED);
        return new Variants(contents, (int) version, fields.flag("listed"), meanings, null);
    }

    private static Instruction instruction(Fields fields, Vocabulary words) {
        Obstacle obstacle = obstacle(fields);
        boolean isWhole = obstacle == null;
        AccountId from = isWhole || fields.has("from") ? words.ownAccount(fields.text("from")) : null;
        AccountId to = isWhole || fields.has("to") ? words.account(fields.text("to")) : null;
        long crowd = fields.has("crowd") ? fields.number("crowd") : 0;
        return new Instruction(
                identity(fields),
                new Instruction.Twins(fields.flag("twin"), fields.flag("former_twin"), crowd),
                content(fields.text("content")),
                content(fields.text(fields.has("former_content") ? "former_content" : "content")),
                variants(fields),
                from,
                to,
                isWhole || fields.has("amount") ? words.amount(fields.text("amount")) : 0,
                fields.has("deadline_ms") ? fields.number("deadline_ms") : Operation.NO_DEADLINE,
                obstacle);
    }

    /// The gateway works out the id and the payer itself, so no caller can have two banks pay one transaction.
    private static Identity identity(Fields fields) {
        if (!fields.has("id") && !fields.has("identifiers"))
            throw new Invalid("missing_field", "give the UETR as 'id', or else 'identifiers'");
        String identifiers = fields.has("identifiers") ? fields.text("identifiers") : "";
        if (fields.has("identifiers")
                && identifiers.chars().filter(c -> c == '\n').count() != 3)
            throw new Invalid("wrong_type", "'identifiers' has four lines: MsgId, InstrId, EndToEndId and TxId");
        long place = fields.has("place") ? fields.number("place") : 1;
        if (place < 1 || place > Integer.MAX_VALUE) throw new Invalid("wrong_type", "'place' counts from 1");
        Agent debtor = agent(fields, DEBTOR_AGENT);
        if (debtor == null) throw new Invalid("missing_field", "the debtor's agent is missing, such as 'agent_bic'");
        return new Identity(
                fields.has("id") ? Vocabulary.newId(fields.text("id")) : null,
                identifiers,
                fields.has("id") ? 0 : (int) place,
                debtor,
                Objects.requireNonNullElse(agent(fields, INSTRUCTING_AGENT), debtor),
                fields.text("date"),
                fields.has("hidden_date") ? fields.text("hidden_date") : "",
                fields.text("created"),
                fields.flag("duplicate"));
    }

    private static @Nullable Agent agent(Fields fields, String prefix) {
        if (AGENT_FIELDS.stream().map(prefix::concat).noneMatch(fields::has)) return null;
        List<String> texts = AGENT_FIELDS.stream()
                .map(prefix::concat)
                .map(name -> fields.has(name) ? fields.text(name) : "")
                .toList();
        return new Agent(texts.get(0), texts.get(1), texts.get(2), texts.get(3), texts.get(4));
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
