package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import meridian.gateway.json.Invalid;
import org.jspecify.annotations.Nullable;

/// Writes one ISO 20022 document, with all text escaped: into a stream as it goes, or else into memory. A failure of
/// the stream, or a character that XML cannot carry, is an [UncheckedIOException].
final class XmlOutput {
    private static final byte[] DECLARATION = "<?xml version='1.0' encoding='UTF-8'?>".getBytes(UTF_8);

    /// So much is gathered for a stream.
    private static final int USUAL_BYTES = 8 << 10;

    /// Each thread's own while it writes nothing.
    private static final ThreadLocal<@Nullable XmlBuffer> SPARE = new ThreadLocal<>();

    /// The tags of some nested elements, encoded once.
    static final class Tags {
        private final byte[] starts;
        private final byte[] ends;

        Tags(String... path) {
            starts = ("<" + String.join("><", path) + ">").getBytes(UTF_8);
            ends = ("</" + String.join("></", List.of(path).reversed()) + ">").getBytes(UTF_8);
        }
    }

    private final XmlBuffer xml;
    private final @Nullable OutputStream out;
    private final int maxBytes;
    private final String limit;

    /// A name's bytes or [Tags] for each call of `open` that has not been closed.
    private Object[] open = new Object[8];

    private int depth;

    /// Whether the last start tag still lacks its `>`.
    private boolean isInTag;

    /// Opens the `Document` element of a message such as `pacs.002.001.10`.
    XmlOutput(OutputStream out, String messageType) {
        this(namespaceOf(messageType), out, USUAL_BYTES, "");
    }

    private XmlOutput(String namespace, @Nullable OutputStream out, int maxBytes, String limit) {
        XmlBuffer spare = SPARE.get();
        SPARE.set(null);
        xml = spare == null ? new XmlBuffer(2 * USUAL_BYTES) : spare;
        this.out = out;
        this.maxBytes = maxBytes;
        this.limit = limit;
        xml.add(DECLARATION);
        open("Document");
        if (!namespace.isEmpty()) declare(namespace);
    }

    static String namespaceOf(String messageType) {
        return "urn:iso:std:iso:20022:tech:xsd:" + messageType;
    }

    /// One that ends with [#toBytes].
    static XmlOutput inMemory(String namespace) {
        return inMemory(namespace, 1 << 30, "a document may have 1 GiB");
    }

    /// @param limit what the [Invalid] that refuses more bytes says
    static XmlOutput inMemory(String namespace, int maxBytes, String limit) {
        return new XmlOutput(namespace, null, maxBytes, limit);
    }

    XmlOutput open(String name) {
        endTag();
        byte[] encoded = ElementName.inUtf8(name);
        xml.addStartTag(encoded);
        isInTag = true;
        return push(encoded);
    }

    /// One [#close] closes them all.
    XmlOutput open(Tags tags) {
        endTag();
        xml.add(tags.starts);
        return push(tags);
    }

    private XmlOutput push(Object opened) {
        if (depth == open.length) open = Arrays.copyOf(open, 2 * depth);
        open[depth++] = opened;
        return this;
    }

    private void endTag() {
        if (isInTag) xml.add('>');
        isInTag = false;
    }

    XmlOutput close() {
        Object opened = open[--depth];
        if (opened instanceof Tags tags) xml.add(tags.ends);
        else if (isInTag) xml.add("/>");
        else xml.addEndTag((byte[]) opened);
        isInTag = false;
        if (xml.size > maxBytes) passOn();
        return this;
    }

    private XmlOutput characters(String text) {
        endTag();
        xml.addText(text);
        return this;
    }

    /// Writes nothing for empty text, which no element may have.
    XmlOutput text(String name, String text) {
        return text.isEmpty() ? this : open(name).characters(text).close();
    }

    XmlOutput text(Tags tags, String text) {
        if (text.isEmpty()) return this;
        endTag();
        xml.add(tags.starts);
        xml.addText(text);
        xml.add(tags.ends);
        return this;
    }

    /// Writes `text` inside the last of some nested elements.
    XmlOutput nested(String[] path, String text) {
        for (String name : path) open(name);
        characters(text);
        for (int i = 0; i < path.length; i++) close();
        return this;
    }

    XmlOutput amount(String currency, String amount) {
        return amount("Amt", currency, amount);
    }

    XmlOutput amount(String name, String currency, String amount) {
        open(name).attribute("Ccy", currency);
        return characters(amount).close();
    }

    /// @param around the namespace of the element that is open
    void copy(Element element, String around) {
        String namespace = element.namespace();
        open(element.name());
        if (!namespace.equals(around)) declare(namespace);
        if (!element.attributes().isEmpty()) copyAttributes(element.attributes());
        List<Object> content = element.content();
        for (int i = 0, parts = content.size(); i < parts; i++) {
            Object part = content.get(i);
            if (part instanceof Element child) copy(child, namespace);
            else characters((String) part);
        }
        close();
    }

    private void copyAttributes(Map<QName, String> attributes) {
        var declared = new ArrayList<String>();
        for (var attribute : attributes.entrySet()) {
            QName name = attribute.getKey();
            String prefix = name.getPrefix();
            if (!prefix.isEmpty() && !prefix.equals(XMLConstants.XML_NS_PREFIX) && !declared.contains(prefix)) {
                attribute("xmlns:" + prefix, name.getNamespaceURI());
                declared.add(prefix);
            }
            attribute(
                    prefix.isEmpty() ? name.getLocalPart() : prefix + ":" + name.getLocalPart(), attribute.getValue());
        }
    }

    private void declare(String namespace) {
        attribute(XMLConstants.XMLNS_ATTRIBUTE, namespace);
    }

    private void attribute(String name, String value) {
        xml.add(' ');
        xml.add(name);
        xml.add('=');
        xml.add('"');
        xml.addValue(value);
        xml.add('"');
    }

    /// Line ends between records let people and line-based tools find their way in a large file.
    XmlOutput newLine() {
        endTag();
        xml.add('\n');
        return this;
    }

    /// Closes all open elements, and flushes the stream. After a failure it is not called, so that a part is not
    /// well-formed.
    void finish() {
        closeAll();
        passOn();
        SPARE.set(xml);
    }

    /// The same for one in memory.
    byte[] toBytes() {
        closeAll();
        byte[] whole = Arrays.copyOf(xml.bytes, xml.size);
        xml.clear();
        SPARE.set(xml);
        return whole;
    }

    private void closeAll() {
        endTag();
        while (depth > 0) close();
    }

    private void passOn() {
        if (out == null) throw new Invalid(413, "too_large", limit);
        try {
            out.write(xml.bytes, 0, xml.size);
            if (depth == 0) out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        xml.clear();
    }
}
