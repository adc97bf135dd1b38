package meridian.gateway.iso;

import com.ctc.wstx.stax.WstxOutputFactory;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import javax.xml.XMLConstants;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.codehaus.stax2.XMLStreamWriter2;

/// Writes one ISO 20022 document as it goes, with all text escaped. A failure of the stream is an
/// [UncheckedIOException].
final class XmlOutput {
    private static final XMLOutputFactory WRITERS = new WstxOutputFactory();

    private final XMLStreamWriter2 xml;

    /// Opens the `Document` element of a message such as `pacs.002.001.10`.
    XmlOutput(OutputStream out, String messageType) {
        this(namespaceOf(messageType), out);
    }

    private XmlOutput(String namespace, OutputStream out) {
        try {
            xml = (XMLStreamWriter2) WRITERS.createXMLStreamWriter(CloseShieldOutputStream.wrap(out), "UTF-8");
            xml.writeStartDocument("UTF-8", "1.0");
            xml.writeStartElement("Document");
            if (!namespace.isEmpty()) xml.writeDefaultNamespace(namespace);
        } catch (XMLStreamException e) {
            throw failure(e);
        }
    }

    static String namespaceOf(String messageType) {
        return "urn:iso:std:iso:20022:tech:xsd:" + messageType;
    }

    static XmlOutput inNamespace(OutputStream out, String namespace) {
        return new XmlOutput(namespace, out);
    }

    @FunctionalInterface
    private interface Step {
        void run() throws XMLStreamException;
    }

    // These three run for every element, so they make no step.
    XmlOutput open(String name) {
        try {
            xml.writeStartElement(name);
            return this;
        } catch (XMLStreamException e) {
            throw failure(e);
        }
    }

    XmlOutput close() {
        try {
            xml.writeEndElement();
            return this;
        } catch (XMLStreamException e) {
            throw failure(e);
        }
    }

    private XmlOutput characters(String text) {
        try {
            xml.writeCharacters(text);
            return this;
        } catch (XMLStreamException e) {
            throw failure(e);
        }
    }

    /// Writes nothing for empty text, which no element may have.
    XmlOutput text(String name, String text) {
        return text.isEmpty() ? this : open(name).characters(text).close();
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
        return open(name)
                .write(() -> {
                    xml.writeAttribute("Ccy", currency);
                    xml.writeCharacters(amount);
                })
                .close();
    }

    /// @param around the namespace of the element that is open
    void copy(Element element, String around) {
        open(element.name());
        if (!element.namespace().equals(around)) write(() -> xml.writeDefaultNamespace(element.namespace()));
        if (!element.attributes().isEmpty()) write(() -> copyAttributes(element));
        List<Object> content = element.content();
        for (int i = 0; i < content.size(); i++) {
            if (content.get(i) instanceof Element child) copy(child, element.namespace());
            else characters(content.get(i).toString());
        }
        close();
    }

    private void copyAttributes(Element element) throws XMLStreamException {
        var declared = new ArrayList<>(List.of("", XMLConstants.XML_NS_PREFIX));
        for (var attribute : element.attributes().entrySet()) {
            var name = attribute.getKey();
            if (!declared.contains(name.getPrefix())) xml.writeNamespace(name.getPrefix(), name.getNamespaceURI());
            declared.add(name.getPrefix());
            xml.writeAttribute(name.getPrefix(), name.getNamespaceURI(), name.getLocalPart(), attribute.getValue());
        }
    }

    /// Line ends between records let people and line-based tools find their way in a large file.
    XmlOutput newLine() {
        return characters("\n");
    }

    /// Closes all open elements, but not the stream. After a failure it is not called, so that a part is not
    /// well-formed.
    void finish() {
        write(() -> {
            xml.writeEndDocument();
            // Only so does the next document get its buffer.
            xml.closeCompletely();
        });
    }

    private XmlOutput write(Step step) {
        try {
            step.run();
            return this;
        } catch (XMLStreamException e) {
            throw failure(e);
        }
    }

    private static UncheckedIOException failure(XMLStreamException e) {
        return new UncheckedIOException(e.getCause() instanceof IOException cause ? cause : new IOException(e));
    }
}
