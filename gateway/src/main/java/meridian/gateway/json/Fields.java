package meridian.gateway.json;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/// The fields of one flat JSON object, read straight from the token stream and reused for the next object.
/// A field that is unknown, repeated or of the wrong type makes the object [Invalid]: it is never ignored.
public final class Fields {
    private static final int MAX_TEXT_LENGTH = 256;
    private static final int MAX_DIGITS = 18;
    private static final String LINKED = "linked";
    private static final List<String> FLAGS = List.of(LINKED, "listed");

    private final List<String> names;
    private final @Nullable JsonToken[] kinds;
    private final @Nullable String[] texts;
    private final int[] maxLengths;
    private @Nullable Invalid fault;
    private boolean metOnlyKnownNames = true;

    public Fields(List<String> names) {
        this.names = names;
        this.kinds = new JsonToken[names.size()];
        this.texts = new String[names.size()];
        this.maxLengths = new int[names.size()];
        Arrays.fill(maxLengths, MAX_TEXT_LENGTH);
    }

    /// Lets one field have a longer text than the others.
    public Fields allowing(String name, int maxLength) {
        maxLengths[names.indexOf(name)] = maxLength;
        return this;
    }

    /// Consumes the value at which the parser stands, whatever it is.
    public void read(JsonParser parser) {
        Arrays.fill(kinds, null);
        Arrays.fill(texts, null);
        fault = null;
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            fault = new Invalid("not_an_object", "expected a JSON object with the fields " + names);
            metOnlyKnownNames = false;
            parser.skipChildren();
            return;
        }
        boolean mayBeLinked = false;
        for (String name; (name = parser.nextName()) != null; parser.skipChildren()) {
            JsonToken kind = parser.nextToken();
            int slot = names.indexOf(name);
            if (slot < 0 || kind.isStructStart()) metOnlyKnownNames = false;
            if (slot < 0) fail("unknown_field", "the only fields are " + names);
            else if (kinds[slot] != null) fail("repeated_field", "'" + name + "' is given twice");
            else keep(slot, kind, parser);
            if (fault != null) mayBeLinked |= (slot < 0 || name.equals(LINKED)) && readsAsALink(name, kind);
        }
        if (mayBeLinked && names.contains(LINKED)) kinds[names.indexOf(LINKED)] = JsonToken.VALUE_TRUE;
    }

    /// A link that is misspelt or repeated must still stop the rest of its group.
    private static boolean readsAsALink(String name, JsonToken kind) {
        return kind == JsonToken.VALUE_TRUE
                || (name.toLowerCase(Locale.ROOT).contains("link")
                        && kind != JsonToken.VALUE_FALSE
                        && kind != JsonToken.VALUE_NULL);
    }

    private void keep(int slot, JsonToken kind, JsonParser parser) {
        kinds[slot] = kind;
        boolean hasText = kind == JsonToken.VALUE_STRING || kind == JsonToken.VALUE_NUMBER_INT;
        if (hasText && parser.getStringLength() <= maxLengths[slot]) {
            texts[slot] = parser.getString();
        }
    }

    private void fail(String reason, String message) {
        if (fault == null) fault = new Invalid(reason, message);
    }

    /// In all the values that it has read, at any depth.
    boolean metOnlyKnownNames() {
        return metOnlyKnownNames;
    }

    public void requireWellFormed() {
        if (fault != null) throw fault;
    }

    /// The string, or null if the field is anything else.
    @Nullable
    String textIfAny(String name) {
        int slot = names.indexOf(name);
        return slot >= 0 && kinds[slot] == JsonToken.VALUE_STRING ? texts[slot] : null;
    }

    /// Whether the field is there, and is not `null`. A flag that is `false` counts as absent.
    public boolean has(String name) {
        int slot = names.indexOf(name);
        JsonToken kind = slot < 0 ? null : kinds[slot];
        return kind != null && kind != JsonToken.VALUE_NULL && !(kind == JsonToken.VALUE_FALSE && FLAGS.contains(name));
    }

    public String text(String name) {
        String text = textIfAny(name);
        if (text != null) return text;
        if (!has(name)) throw new Invalid("missing_field", "'" + name + "' is missing");
        throw new Invalid(
                "wrong_type",
                "'" + name + "' must be a string of at most " + maxLengths[names.indexOf(name)] + " characters");
    }

    /// A whole number of up to 18 digits, without a sign.
    public long number(String name) {
        if (!has(name)) throw new Invalid("missing_field", "'" + name + "' is missing");
        int slot = names.indexOf(name);
        String digits = kinds[slot] == JsonToken.VALUE_NUMBER_INT ? texts[slot] : null;
        if (digits != null && digits.length() <= MAX_DIGITS && !digits.startsWith("-")) return Long.parseLong(digits);
        throw new Invalid("wrong_type", "'" + name + "' must be a whole number, and not negative");
    }

    /// False when absent.
    public boolean flag(String name) {
        if (!has(name)) return false;
        if (kinds[names.indexOf(name)] == JsonToken.VALUE_TRUE) return true;
        throw new Invalid("wrong_type", "'" + name + "' must be true or false");
    }
}
