package meridian.gateway.iso;

import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.ctc.wstx.sr.BasicStreamReader;
import javax.xml.stream.XMLStreamException;
import meridian.gateway.json.Invalid;
import org.jspecify.annotations.Nullable;

/// Moves the parser through a document. Nothing else may, since each event is checked here and may be recorded.
final class XmlInput {
    /// A namespace is declared once, but every element in it is compared and passed on with its name.
    private static final int MAX_NAMESPACE_LENGTH = 512;

    /// Tells of the event at which it stands. Calls to the class are direct, where those to its interface are not.
    final BasicStreamReader parser;

    final @Nullable Recorder recorder;

    XmlInput(BasicStreamReader parser, boolean records) {
        this.parser = parser;
        recorder = records ? new Recorder(parser) : null;
    }

    int next() throws XMLStreamException {
        int event = parser.next();
        if (event == START_ELEMENT && parser.getNamespaceCount() > 0) requireShortNamespaces();
        if (recorder != null) recorder.take(event);
        return event;
    }

    private void requireShortNamespaces() {
        for (int i = 0; i < parser.getNamespaceCount(); i++) {
            if (parser.getNamespaceURI(i).length() > MAX_NAMESPACE_LENGTH)
                throw malformed("a namespace's name has over " + MAX_NAMESPACE_LENGTH + " characters");
        }
    }

    /// Goes to the start of the open element's next child, or else to its own end.
    boolean nextChild() throws XMLStreamException {
        for (int event = next(); event != END_ELEMENT; event = next()) {
            if (event == START_ELEMENT) return true;
        }
        return false;
    }

    /// Goes from an element's start to its end.
    void skipElement() throws XMLStreamException {
        for (int depth = 1; depth > 0; ) {
            int event = next();
            if (event == START_ELEMENT) depth++;
            else if (event == END_ELEMENT) depth--;
        }
    }

    String name() {
        return parser.getLocalName();
    }

    Invalid malformed(String cause) {
        return Pacs008.malformed(parser.getLocation(), cause);
    }
}
