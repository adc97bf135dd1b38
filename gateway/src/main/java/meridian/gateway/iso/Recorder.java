package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamException;
import meridian.gateway.json.Invalid;
import org.codehaus.stax2.XMLStreamReader2;

/// Keeps the messages that an [Envelope] walks through, so that what is passed on is what was read.
final class Recorder extends ShortNamespaces {
    private static final int MAX_ELEMENTS = 400_000;

    /// What the open elements hold so far. Before that of each but the outermost stand its attributes.
    private final List<Object> parts = new ArrayList<>(32);

    private int[] starts = new int[8];
    private int depth;
    private List<Object> outermost = List.of();
    private int elements;

    Recorder(XMLStreamReader2 xml) {
        super(xml);
    }

    /// The element at whose start the reader stands. It is whole once the reader has passed its end.
    Element keep() {
        outermost = new ArrayList<>(2);
        beginElement();
        return element(attributes(), outermost);
    }

    @Override
    public int next() throws XMLStreamException {
        int event = super.next();
        if (depth == 0) return event;
        switch (event) {
            case START_ELEMENT -> {
                parts.add(attributes());
                beginElement();
            }
            case END_ELEMENT -> endElement();
            case CHARACTERS, CDATA -> parts.add(getText());
            default -> {}
        }
        return event;
    }

    private void beginElement() {
        if (++elements > MAX_ELEMENTS)
            throw new Invalid(413, "too_many_elements", "the document has too many elements; split it");
        if (depth == starts.length) starts = Arrays.copyOf(starts, 2 * depth);
        starts[depth++] = parts.size();
    }

    @SuppressWarnings("unchecked") // Its attributes were put there at its start.
    private void endElement() {
        int start = starts[--depth];
        dropLayout(start);
        List<Object> content = switch (parts.size() - start) {
            case 0 -> List.of();
            case 1 -> List.of(parts.get(start));
            case 2 -> List.of(parts.get(start), parts.get(start + 1));
            default -> Arrays.asList(parts.subList(start, parts.size()).toArray());
        };
        dropFrom(start);
        if (depth == 0) outermost.addAll(content);
        else parts.set(start - 1, element((Map<QName, String>) parts.get(start - 1), content));
    }

    private Element element(Map<QName, String> attributes, List<Object> content) {
        return new Element(Objects.requireNonNullElse(getNamespaceURI(), ""), getLocalName(), attributes, content);
    }

    private void dropLayout(int start) {
        if (parts.size() - start <= 1) return;
        for (int i = start; i < parts.size(); i++) {
            if (parts.get(i) instanceof String text && !text.isBlank()) return;
        }
        int end = start;
        for (int i = start; i < parts.size(); i++) {
            if (parts.get(i) instanceof Element child) parts.set(end++, child);
        }
        dropFrom(end);
    }

    private void dropFrom(int start) {
        while (parts.size() > start) parts.removeLast();
    }

    /// Those of the schema instance name prefixes and files, which do not travel.
    private Map<QName, String> attributes() {
        if (getAttributeCount() == 0) return Map.of();
        var attributes = new LinkedHashMap<QName, String>();
        for (int i = 0; i < getAttributeCount(); i++) {
            if (!XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI.equals(getAttributeNamespace(i)))
                attributes.put(getAttributeName(i), getAttributeValue(i));
        }
        return attributes;
    }
}
