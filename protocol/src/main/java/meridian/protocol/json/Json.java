package meridian.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.protocol.wire.MalformedException.require;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Reads JSON that may be hostile. Repeated fields, trailing text and values of the wrong type are refused with a
/// [MalformedException] that names the field, so that a file never shows one thing and means another.
public final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder(anyLength())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private Json() {}

    /// A proof or a restart plan is one string of hexadecimal digits, which only the length of its file bounds.
    private static JsonFactory anyLength() {
        return JsonFactory.builder()
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(Integer.MAX_VALUE)
                        .build())
                .build();
    }

    /// Parses one JSON object. The caller bounds the length.
    public static JsonNode parse(byte[] bytes) {
        try {
            JsonNode root = MAPPER.readTree(bytes);
            require(root.isObject(), "expected a JSON object");
            return root;
        } catch (JacksonException e) {
            String where =
                    e.getLocation() == null ? "" : " in line " + e.getLocation().getLineNr();
            throw new MalformedException("not valid JSON" + where + ": "
                    + e.getOriginalMessage().lines().findFirst().orElse(""));
        }
    }

    public static ObjectNode object() {
        return MAPPER.createObjectNode();
    }

    /// Indented UTF-8 with a final newline, for files that people read.
    public static byte[] toBytes(JsonNode value) {
        return (MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n").getBytes(UTF_8);
    }

    /// Refuses any field but these, since nothing would check it.
    public static void allowOnly(JsonNode object, String... fields) {
        for (String present : object.propertyNames()) {
            if (!List.of(fields).contains(present)) throw new MalformedException("unknown field '" + present + "'");
        }
    }

    /// Checks the `format` field, which names a file's kind and version, such as `meridian-genesis/1`.
    public static void requireFormat(JsonNode object, String format) {
        String named = object.path("format").stringValue("");
        if (named.equals(format)) return;
        boolean sameKind = named.startsWith(format.substring(0, format.indexOf('/') + 1));
        throw new MalformedException(
                sameKind
                        ? "its version is unknown: this release reads " + format
                        : "not a file of the format " + format);
    }

    public static String text(JsonNode object, String field) {
        return field(object, field, JsonNode::isString, "a string").stringValue();
    }

    public static long integer(JsonNode object, String field) {
        return field(object, field, v -> v.isIntegralNumber() && v.canConvertToLong(), "a whole number")
                .longValue();
    }

    public static int integer(JsonNode object, String field, int min, int max) {
        long value = integer(object, field);
        require(value >= min && value <= max, "'" + field + "' must be from " + min + " to " + max);
        return (int) value;
    }

    public static boolean bool(JsonNode object, String field) {
        return field(object, field, JsonNode::isBoolean, "true or false").booleanValue();
    }

    public static byte[] hex(JsonNode object, String field) {
        return parsed(object, field, hex -> Bytes.fromHex(hex, hex.length() / 2).array());
    }

    /// A string field read by a parser such as `Hash::fromHex`, whose refusal gains the field's name.
    public static <T> T parsed(JsonNode object, String field, Function<String, T> parser) {
        String text = text(object, field);
        try {
            return parser.apply(text);
        } catch (MalformedException e) {
            throw new MalformedException("'" + field + "': " + e.getMessage());
        }
    }

    /// Like [#parsed], for a field that may be left out.
    public static <T> @Nullable T optional(JsonNode object, String field, Function<String, T> parser) {
        return object.has(field) ? parsed(object, field, parser) : null;
    }

    /// The constant whose name, in lower case, the field holds.
    public static <E extends Enum<E>> E oneOf(JsonNode object, String field, E[] constants) {
        String text = text(object, field);
        return Arrays.stream(constants)
                .filter(constant -> nameOf(constant).equals(text))
                .findFirst()
                .orElseThrow(() -> new MalformedException("'" + field + "' cannot be '" + text + "'"));
    }

    public static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static JsonNode child(JsonNode object, String field) {
        return field(object, field, JsonNode::isObject, "an object");
    }

    public static <T> List<T> list(JsonNode object, String field, int maxSize, Function<JsonNode, T> element) {
        JsonNode array = field(object, field, JsonNode::isArray, "an array");
        require(array.size() <= maxSize, "'" + field + "' has more than " + maxSize + " elements");
        return array.valueStream().map(element).toList();
    }

    /// An array of strings, each read by the parser.
    public static <T> List<T> texts(JsonNode object, String field, int maxSize, Function<String, T> parser) {
        return list(object, field, maxSize, element -> {
            require(element.isString(), "'" + field + "' must hold strings");
            return parser.apply(element.stringValue());
        });
    }

    private static JsonNode field(JsonNode object, String field, Predicate<JsonNode> hasType, String type) {
        JsonNode value = object.get(field);
        if (value == null) throw new MalformedException("'" + field + "' is missing");
        if (!hasType.test(value)) throw new MalformedException("'" + field + "' must be " + type);
        return value;
    }
}
