package meridian.gateway.iso;

import java.util.ArrayDeque;
import java.util.ArrayList;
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

    private final ArrayDeque<Element> open = new ArrayDeque<>();
    private int elements;

    Recorder(XMLStreamReader2 xml) {
        super(xml);
    }

    /// The element at whose start the reader stands. It is whole once the reader has passed its end.
    Element keep() {
        if (++elements > MAX_ELEMENTS)
            throw new Invalid(413, "too_many_elements", "the document has too many elements; split it");
        var element = new Element(
                Objects.requireNonNullElse(getNamespaceURI(), ""), getLocalName(), attributes(), new ArrayList<>(1));
        if (!open.isEmpty()) open.element().content().add(element);
        open.push(element);
        return element;
    }

    @Override
    public int next() throws XMLStreamException {
        int event = super.next();
        if (open.isEmpty()) return event;
        switch (event) {
            case START_ELEMENT -> keep();
            case END_ELEMENT -> dropLayout(open.pop().content());
            case CHARACTERS, CDATA -> open.element().content().add(getText());
            default -> {}
        }
        return event;
    }

    private static void dropLayout(List<Object> content) {
        for (Object part : content) {
            if (part instanceof String text && !text.isBlank()) return;
        }
        if (content.size() > 1) content.removeIf(String.class::isInstance);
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
