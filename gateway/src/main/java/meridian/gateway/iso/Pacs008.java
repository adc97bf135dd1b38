package meridian.gateway.iso;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import com.ctc.wstx.util.SymbolTable;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.Location;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import meridian.gateway.iso.Document.Unhandled;
import meridian.gateway.json.Invalid;
import org.codehaus.stax2.XMLStreamReader2;
import org.jspecify.annotations.Nullable;

/// Finds every pacs.008 in a document, whatever its version and envelope, in one streaming pass.
public final class Pacs008 {
    private static final String MALFORMED = "malformed_message";
    private static final String NAME = "pacs.008";
    private static final Pattern MESSAGE_TYPE = Pattern.compile("[a-z]{4}\\.[0-9]{3}\\.[0-9]{3}\\.[0-9]{2}");
    private static final Pattern CHARSET =
            Pattern.compile(";\\s*charset\\s*=\\s*\"?([^\\s\";]+)", Pattern.CASE_INSENSITIVE);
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
            "FIToFIPmtCxlReq", "camt.056");

    private static final XMLInputFactory PARSERS = parsers();

    private Pacs008() {}

    /// Reads to the end before it returns anything, so a document that is cut short pays nothing.
    ///
    /// @throws Invalid naming the line and the cause
    public static Document read(InputStream document, int maxTransactions) {
        return read(document, null, new byte[0], maxTransactions);
    }

    /// The same for the body of a request.
    public static Document read(byte[] body, @Nullable String contentType, int maxTransactions) {
        Matcher charset = CHARSET.matcher(Objects.requireNonNullElse(contentType, ""));
        return read(new ByteArrayInputStream(body), charset.find() ? charset.group(1) : null, body, maxTransactions);
    }

    private static Document read(InputStream document, @Nullable String charset, byte[] whole, int maxTransactions) {
        try {
            var bytes = new Encoding(document);
            var xml = (XMLStreamReader2) PARSERS.createXMLStreamReader(bytes);
            try {
                String declared = xml.getEncoding();
                Document read = readEnvelope(xml, maxTransactions);
                bytes.requireClear(declared, charset, whole);
                return read;
            } finally {
                xml.close();
            }
        } catch (XMLStreamException e) {
            String cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
            if (cause.contains("multiple roots")) cause = "it needs one root element around its headers and documents";
            throw malformed(e.getLocation(), "this is not well-formed XML: " + cause);
        }
    }

    private static Document readEnvelope(XMLStreamReader2 xml, int maxTransactions) throws XMLStreamException {
        var messages = new ArrayList<Message>();
        var unhandled = new ArrayList<Unhandled>();
        int room = maxTransactions;
        while (xml.hasNext()) {
            int event = xml.next();
            if (event == XMLStreamConstants.DTD) throw malformed(xml.getLocation(), "a DOCTYPE is not allowed");
            if (event != XMLStreamConstants.START_ELEMENT) continue;
            String type = typeOf(xml);
            if (xml.getLocalName().equals("AppHdr")) xml.skipElement();
            else if (!type.startsWith(NAME)) {
                if (room-- == 0) throw tooMany();
                unhandled.add(new Unhandled(type, skipMessage(xml)));
            } else if (xml.getLocalName().equals("FIToFICstmrCdtTrf")) {
                messages.add(new MessageReader(xml, room).read());
                room -= messages.getLast().transactions().size();
            } else if (xml.getLocalName().equals("CdtTrfTxInf")) {
                throw malformed(xml.getLocation(), "this CdtTrfTxInf is in no pacs.008 (FIToFICstmrCdtTrf)");
            }
        }
        if (!messages.isEmpty()) return new Document(messages, unhandled);
        if (unhandled.isEmpty()) throw malformed(null, "the document holds no pacs.008 (FIToFICstmrCdtTrf)");
        throw malformed(null, "this is a " + unhandled.getFirst().type() + ", not a pacs.008");
    }

    /// A recall or a rejection may quote the payment that it is about, so nothing inside another message is read but
    /// its id.
    private static String skipMessage(XMLStreamReader2 xml) throws XMLStreamException {
        String id = "";
        boolean isInId = false;
        for (int depth = 1; depth > 0; ) {
            int event = xml.next();
            if (event == XMLStreamConstants.START_ELEMENT) depth++;
            else if (event == XMLStreamConstants.END_ELEMENT) depth--;
            else if (event == XMLStreamConstants.CHARACTERS && isInId)
                id = xml.getText().strip();
            isInId = id.isEmpty() && xml.isStartElement() && xml.getLocalName().matches("MsgId|Id");
        }
        boolean fits =
                id.codePointCount(0, id.length()) <= MAX_ID_LENGTH && id.chars().noneMatch(Character::isISOControl);
        return fits && !id.isEmpty() ? id : "NOTPROVIDED";
    }

    /// Of an element inside a pacs.008.
    static String versionOf(XMLStreamReader2 xml) {
        String type = typeIn(xml.getNamespaceURI());
        if (type.startsWith(NAME)) return type;
        throw malformed(xml.getLocation(), "this is a " + type + ", not a pacs.008");
    }

    /// An envelope's elements count as pacs.008, so that the search goes on inside them.
    private static String typeOf(XMLStreamReader2 xml) {
        String type = typeIn(xml.getNamespaceURI());
        String byName = TYPES_BY_ELEMENT.get(xml.getLocalName());
        if (byName == null || !type.startsWith(NAME)) return type;
        String ofChildren = typeIn(xml.getNamespaceURI(""));
        return ofChildren.startsWith(byName) ? ofChildren : byName;
    }

    private static String typeIn(@Nullable String namespace) {
        Matcher type = MESSAGE_TYPE.matcher(Objects.requireNonNullElse(namespace, ""));
        boolean isMessage = type.find()
                && !type.group().startsWith("head.")
                && !type.group().startsWith("nvlp.");
        return isMessage ? type.group() : NAME;
    }

    static Invalid tooMany() {
        return new Invalid(413, "too_many_elements", "the document has too many transactions; split it");
    }

    static Invalid malformed(@Nullable Location where, String cause) {
        return new Invalid(MALFORMED, where == null ? cause : "line " + where.getLineNumber() + ": " + cause);
    }

    private static XMLInputFactory parsers() {
        var factory = new WstxInputFactory() {
            // The inherited version keeps the names of each document for the whole process, whatever their length.
            @Override
            public synchronized void updateSymbolTable(SymbolTable met) {}
        };
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, 100);
        factory.setProperty(WstxInputProperties.P_MAX_TEXT_LENGTH, 1 << 20);
        factory.getConfig().doInternNsURIs(false);
        // Lazy parsing would report some errors later, and as unchecked exceptions.
        factory.getConfig().doParseLazily(false);
        return factory;
    }
}
