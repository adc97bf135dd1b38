package meridian.gateway.iso;

import javax.xml.stream.XMLStreamException;
import org.codehaus.stax2.XMLStreamReader2;
import org.codehaus.stax2.util.StreamReader2Delegate;

/// Refuses a namespace with a long name. It is declared once, but every element in it is compared and passed on with
/// that name.
class ShortNamespaces extends StreamReader2Delegate {
    private static final int MAX_LENGTH = 512;

    ShortNamespaces(XMLStreamReader2 xml) {
        super(xml);
    }

    @Override
    public int next() throws XMLStreamException {
        int event = super.next();
        for (int i = 0; event == START_ELEMENT && i < getNamespaceCount(); i++) {
            if (getNamespaceURI(i).length() > MAX_LENGTH)
                throw Pacs008.malformed(getLocation(), "a namespace's name has over " + MAX_LENGTH + " characters");
        }
        return event;
    }

    /// The parser's own way would not go through [#next].
    @Override
    public void skipElement() throws XMLStreamException {
        for (int depth = 1; depth > 0; ) {
            int event = next();
            if (event == START_ELEMENT) depth++;
            else if (event == END_ELEMENT) depth--;
        }
    }
}
