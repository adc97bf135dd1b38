package meridian.testkit.formats;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// This build speaks as the previous release did, so that the two can run one ledger. [RecordEncodings] took the
/// samples
/// from that release.
class EncodingsTest {
    private static final Path RECORDED = Path.of("src/test/fixtures/5.0.0-encodings.txt");
    private static final Path EARLIER = Path.of("src/test/fixtures/4.0.0-encodings.txt");
    private static final Map<String, Codec> CODECS = Codec.all();
    private static final String KEEP_IT =
            "A released layout never changes. Put it back, and give the new form a new tag.";

    private record Pin(String name, String content) {
        String form() {
            Codec codec = CODECS.get(name);
            return codec == null || codec.tags().isEmpty() ? name : name + " " + Integer.parseInt(content, 0, 2, 16);
        }
    }

    /// The earlier one has samples that the previous one lacks.
    @Test
    void everySampleOfTheLastTwoReleasesIsReadAndWrittenAgainByteForByte() throws IOException {
        Set<String> listed = Gated.listed();
        assertAll(Stream.concat(pins("sample").stream(), pinsIn(EARLIER, "sample").stream())
                .filter(sample -> !listed.contains("dropped " + sample.form()))
                .map(sample -> () -> assertRoundTrip(sample)));
    }

    private static void assertRoundTrip(Pin sample) {
        Codec codec = CODECS.get(sample.name());
        assertNotNull(
                codec, "Nothing reads " + sample.name() + " any more. If it was renamed, rename it in " + RECORDED);
        String advice = sample.form() + " has changed. " + KEEP_IT;
        Object value = assertDoesNotThrow(() -> codec.decode(HexFormat.of().parseHex(sample.content())), advice);
        assertEquals(sample.content(), HexFormat.of().formatHex(codec.write().apply(value)), advice);
    }

    @Test
    void everyFormThatThePreviousReleaseLacksIsListedAsGated() throws IOException {
        var forms = new TreeSet<>(Product.names());
        CODECS.forEach((name, codec) -> codec.tags().forEach(tag -> forms.add(name + " " + tag)));
        for (Pin pin : pins("enum")) {
            for (String constant : constantsOf(pin)) {
                if (!List.of(pin.content().split(",", -1)).contains(constant)) forms.add(pin.name() + "." + constant);
            }
        }
        pins("name").forEach(pin -> forms.remove(pin.name()));
        pins("sample").forEach(pin -> forms.remove(pin.form()));
        Gated.assertListed(forms);
    }

    @Test
    void constantsThatAreWrittenByPositionKeepTheirPlaces() throws IOException {
        for (Pin pin : pins("enum")) {
            List<String> released = List.of(pin.content().split(",", -1));
            List<String> present =
                    constantsOf(pin).stream().limit(released.size()).toList();
            assertEquals(released, present, pin.name() + " has changed. New constants go last.");
        }
    }

    private static List<String> constantsOf(Pin pin) {
        return Product.CLASSES.stream()
                .filter(type -> type.isEnum() && Product.nameOf(type).equals(pin.name()))
                .map(Product::constantsOf)
                .findFirst()
                .orElse(List.of());
    }

    private static List<Pin> pins(String kind) throws IOException {
        return pinsIn(RECORDED, kind);
    }

    private static List<Pin> pinsIn(Path file, String kind) throws IOException {
        var pins = new ArrayList<Pin>();
        for (String line : Files.readAllLines(file)) {
            String[] words = line.split(" ", -1);
            if (words[0].equals(kind)) pins.add(new Pin(requireNonNull(words[1]), words.length > 2 ? words[2] : ""));
        }
        return pins;
    }
}
