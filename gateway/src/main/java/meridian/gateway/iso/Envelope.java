package meridian.gateway.iso;

import static meridian.gateway.iso.Pacs008.NAME;

import com.ctc.wstx.sr.BasicStreamReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import meridian.gateway.iso.Document.Unhandled;
import org.jspecify.annotations.Nullable;

/// Walks through whatever surrounds a document's messages. It reads each pacs.008, and notes each other message.
final class Envelope {
    private static final String NO_ID = "NOTPROVIDED";
    private static final String DOCUMENT = "Document";
    private static final int MAX_ID_LENGTH = 35;

    /// The messages that travel with payments, for a file that gives them no namespace of their own.
    private static final Map<String, String> TYPES_BY_ELEMENT = Map.of(
            "FIToFIPmtStsRpt", "pacs.002",
            "FIToFICstmrDrctDbt", "pacs.003",
            "PmtRtr", "pacs.004",
            "FIToFIPmtRvsl", "pacs.007",
            "FICdtTrf", "pacs.009",
            "FIToFIPmtStsReq", "pacs.028",
            "CstmrCdtTrfInitn", "pain.001",
            "RsltnOfInvstgtn", "camt.029",
            "LqdtyCdtTrf", "camt.050",
            "FIToFIPmtCxlReq", "camt.056");

    private static final Set<String> IDS = Set.of("MsgId", "Id");

    /// With which the standard's messages begin.
    private static final Set<String> HEADERS = Set.of("GrpHdr", "MsgHdr", "Assgnmt");

    private final XmlInput xml;
    private final List<Message> messages = new ArrayList<>();
    private final List<Unhandled> unhandled = new ArrayList<>();
    private final List<Element> keptPayments = new ArrayList<>();
    private final List<Posted.Other> keptOthers = new ArrayList<>();
    private final Map<@Nullable String, String> typesByNamespace = new HashMap<>(4);
    private final Reading reading;
    private int room;
    private int passedOver;

    /// What the business header before the next message says of it.
    private boolean isPossibleDuplicate;

    Envelope(BasicStreamReader parser, Reading reading, int maxTransactions) {
        this.reading = reading;
        xml = new XmlInput(parser, reading.keepsElements());
        room = maxTransactions;
    }

    static boolean isMessage(String element) {
        return element.equals(Kind.PAYMENT.root) || TYPES_BY_ELEMENT.containsKey(element);
    }

    Posted read() throws XMLStreamException {
        while (xml.parser.hasNext()) {
            int event = xml.next();
            if (event == XMLStreamConstants.DTD) throw xml.malformed("a DOCTYPE is not allowed");
            if (event == XMLStreamConstants.START_ELEMENT) readElement("");
        }
        return new Posted(new Document(messages, unhandled), keptPayments, keptOthers);
    }

    private void readElement(String parent) throws XMLStreamException {
        String name = xml.name();
        String type = typeOfElement();
        if (name.equals("AppHdr")) {
            readBusinessHeader();
        } else if (!type.startsWith(NAME)) {
            if (xml.recorder != null) keptOthers.add(new Posted.Other(type, xml.recorder.keep(), isPossibleDuplicate));
            note(type, skip(1));
        } else if (name.equals("FIToFICstmrCdtTrf")) {
            if (xml.recorder != null) keptPayments.add(xml.recorder.keep());
            readPayment();
        } else if (name.equals("CdtTrfTxInf")) {
            throw xml.malformed("this CdtTrfTxInf is in no pacs.008 (FIToFICstmrCdtTrf)");
        } else {
            readChildren(name, parent);
        }
        if (name.equals(DOCUMENT)) isPossibleDuplicate = false;
    }

    private void readPayment() throws XMLStreamException {
        if (reading != Reading.ELEMENTS) {
            messages.add(new MessageReader(xml, reading, room, isPossibleDuplicate).read());
            room -= messages.getLast().transactions().size();
        } else {
            xml.skipElement();
            passedOver++;
        }
    }

    private int found() {
        return messages.size() + unhandled.size() + passedOver;
    }

    /// An element that nothing names as a message is one if a `Document` holds it and it begins like one. Anywhere else
    /// it may be an envelope, and so is one only if there is no other in it.
    private void readChildren(String name, String parent) throws XMLStreamException {
        int foundBefore = found();
        String first = "";
        String id = NO_ID;
        while (xml.nextChild()) {
            boolean isHeader = first.isEmpty() && HEADERS.contains(xml.name());
            if (first.isEmpty()) first = xml.name();
            if (isHeader && (first.equals("Assgnmt") || parent.equals(DOCUMENT))) {
                note(name, skip(2));
                return;
            }
            if (isHeader && first.equals("GrpHdr")) id = skip(1);
            else readElement(name);
        }
        if (found() > foundBefore) return;
        if (first.equals("GrpHdr")) note(name, id);
        else if (name.equals(DOCUMENT) && !first.isEmpty()) note(first, NO_ID);
    }

    private void readBusinessHeader() throws XMLStreamException {
        isPossibleDuplicate = false;
        while (xml.nextChild()) {
            switch (xml.name()) {
                case "PssblDplct" -> isPossibleDuplicate |= text().matches("(?i)true|1");
                case "CpyDplct" -> isPossibleDuplicate |= text().matches("(?i)DUPL|CODU|COPY");
                default -> xml.skipElement();
            }
        }
    }

    /// Of the element at whose start the reader stands, less any elements in it.
    private String text() throws XMLStreamException {
        var text = new StringBuilder();
        for (int event = xml.next(); event != XMLStreamConstants.END_ELEMENT; event = xml.next()) {
            if (event == XMLStreamConstants.START_ELEMENT) xml.skipElement();
            else if (event == XMLStreamConstants.CHARACTERS || event == XMLStreamConstants.CDATA)
                text.append(xml.parser.getText());
        }
        return text.toString().strip();
    }

    private void note(String type, String id) {
        if (room-- == 0) throw Pacs008.tooMany();
        unhandled.add(new Unhandled(fits(type) ? type : NO_ID, id));
    }

    /// Leaves that many open elements, and returns the first id in them. A recall or a rejection may quote the payment
    /// that it is about, so nothing else inside another message is read.
    private String skip(int open) throws XMLStreamException {
        String id = "";
        boolean isInId = false;
        for (int depth = open; depth > 0; ) {
            int event = xml.next();
            if (event == XMLStreamConstants.START_ELEMENT) depth++;
            else if (event == XMLStreamConstants.END_ELEMENT) depth--;
            else if (event == XMLStreamConstants.CHARACTERS && isInId)
                id = xml.parser.getText().strip();
            isInId = id.isEmpty() && event == XMLStreamConstants.START_ELEMENT && IDS.contains(xml.name());
        }
        return fits(id) ? id : NO_ID;
    }

    private static boolean fits(String id) {
        return !id.isEmpty() && id.codePointCount(0, id.length()) <= MAX_ID_LENGTH && !Element.hasControls(id);
    }

    /// An envelope's elements count as pacs.008, so that the search goes on inside them.
    private String typeOfElement() {
        String type = typeIn(xml.parser.getNamespaceURI());
        String byName = TYPES_BY_ELEMENT.get(xml.name());
        if (byName == null || !type.startsWith(NAME)) return type;
        String ofChildren = typeIn(xml.parser.getNamespaceURI(""));
        return ofChildren.startsWith(byName) ? ofChildren : byName;
    }

    private String typeIn(@Nullable String namespace) {
        return typesByNamespace.computeIfAbsent(namespace, Pacs008::typeIn);
    }
}
