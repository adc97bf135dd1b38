package meridian.gateway.iso;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.ctc.wstx.sr.BasicStreamReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import meridian.gateway.json.Invalid;

/// Keeps the messages that an [Envelope] walks through, so that what is passed on is what was read.
final class Recorder {
    private static final int MAX_ELEMENTS = 400_000;

    private final BasicStreamReader xml;

    /// What the open elements hold so far. Before that of each but the outermost stand its attributes.
    private Object[] parts = new Object[48];

    private int size;
    private int[] starts = new int[12];
    private int depth;
    private List<Object> outermost = List.of();
    private int elements;

    Recorder(BasicStreamReader xml) {
        this.xml = xml;
    }

    /// The element at whose start the reader stands. It is whole once the reader has passed its end.
    Element keep() {
        outermost = new ArrayList<>(2);
        beginElement();
        return element(attributes(), outermost);
    }

    /// The event that the reader has just reached.
    void take(int event) {
        if (depth == 0) return;
        if (event == START_ELEMENT) {
            add(attributes());
            beginElement();
        } else if (event == END_ELEMENT) {
            endElement();
        } else if (event == CHARACTERS || event == CDATA) {
            add(xml.getText());
        }
    }

    private void add(Object part) {
        if (size == parts.length) parts = Arrays.copyOf(parts, 2 * size);
        parts[size++] = part;
    }

    private void beginElement() {
        if (++elements > MAX_ELEMENTS)
            throw new Invalid(413, "too_many_elements", "the document has too many elements; split it");
        if (depth == starts.length) starts = Arrays.copyOf(starts, 2 * depth);
        starts[depth++] = size;
    }

    @SuppressWarnings("unchecked") // Its attributes were put there at its start.
    private void endElement() {
        int start = starts[--depth];
        int end = size - start > 1 ? dropLayout(start) : size;
        List<Object> content = switch (end - start) {
            case 0 -> List.of();
            case 1 -> List.of(parts[start]);
            case 2 -> List.of(parts[start], parts[start + 1]);
            default -> Arrays.asList(Arrays.copyOfRange(parts, start, end));
        };
        size = start;
        if (depth == 0) outermost.addAll(content);
        else parts[start - 1] = element((Map<QName, String>) parts[start - 1], content);
    }

    private Element element(Map<QName, String> attributes, List<Object> content) {
        String namespace = xml.getNamespaceURI();
        return new Element(namespace == null ? "" : namespace, xml.getLocalName(), attributes, content);
    }

    /// Returns where the parts end that are left.
    private int dropLayout(int start) {
        boolean hasText = false;
        for (int i = start; i < size; i++) {
            if (!(parts[i] instanceof String text)) continue;
            if (!text.isBlank()) return size;
            hasText = true;
        }
        if (!hasText) return size;
        int end = start;
        for (int i = start; i < size; i++) {
            if (parts[i] instanceof Element child) parts[end++] = child;
        }
        return end;
    }

    private Map<QName, String> attributes() {
        return xml.getAttributeCount() == 0 ? Map.of() : someAttributes();
    }

    /// Those of the schema instance name prefixes and files, which do not travel.
    private Map<QName, String> someAttributes() {
        var attributes = LinkedHashMap.<QName, String>newLinkedHashMap(xml.getAttributeCount());
        for (int i = 0; i < xml.getAttributeCount(); i++) {
            if (!XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI.equals(xml.getAttributeNamespace(i)))
                attributes.put(xml.getAttributeName(i), xml.getAttributeValue(i));
        }
        return attributes;
    }
}
