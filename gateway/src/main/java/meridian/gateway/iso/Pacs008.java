package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ctc.wstx.api.ReaderConfig;
import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.sr.BasicStreamReader;
import com.ctc.wstx.stax.WstxInputFactory;
import com.ctc.wstx.util.SymbolTable;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.stream.Location;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import meridian.gateway.json.Invalid;
import org.jspecify.annotations.Nullable;

/// Finds every pacs.008 in a document, whatever its version and envelope, in one streaming pass.
public final class Pacs008 {
    private static final String MALFORMED = "malformed_message";
    static final String IN_UTF_8 = "application/xml; charset=utf-8";
    static final String NAME = "pacs.008";
    static final int MAX_DEPTH = 100;
    private static final Pattern MESSAGE_TYPE = Pattern.compile("[a-z]{4}\\.[0-9]{3}\\.[0-9]{3}\\.[0-9]{2}");
    private static final Pattern CHARSET =
            Pattern.compile(";\\s*charset\\s*=\\s*\"?([^\\s\";]+)", Pattern.CASE_INSENSITIVE);

    private static final byte[] PAYMENT_ROOT = Kind.PAYMENT.root.getBytes(UTF_8);
    private static final byte[] VERDICT_ROOT = Kind.VERDICT.root.getBytes(UTF_8);
    private static final int LONGEST_BYTE_ORDER_MARK = 3;

    private static final String STANDARD_NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:";

    /// By their namespaces.
    private static final Map<String, String> USUAL_TYPES = IntStream.rangeClosed(1, 20)
            .boxed()
            .flatMap(version -> Stream.of(NAME, SystemVerdict.TYPE)
                    .map(name -> name + (version < 10 ? ".001.0" : ".001.") + version))
            .collect(Collectors.toUnmodifiableMap(STANDARD_NAMESPACE::concat, type -> type));

    private static final XMLInputFactory PARSERS = parsers();

    private Pacs008() {}

    /// Reads to the end before it returns anything, so a document that is cut short pays nothing.
    ///
    /// @throws Invalid naming the line and the cause
    public static Document read(InputStream document, int maxTransactions) {
        var bytes = new Encoding(document);
        return paymentsOf(read(
                bytes, declared -> bytes.requireClear(declared, null, new byte[0]), Reading.PAYMENTS, maxTransactions));
    }

    /// The same for the body of a request.
    public static Document read(byte[] body, @Nullable String contentType, int maxTransactions) {
        return paymentsOf(read(body, contentType, maxTransactions, Reading.PAYMENTS));
    }

    static Posted read(byte[] body, @Nullable String contentType, int maxTransactions, Reading reading) {
        Consumer<String> check = declared -> {
            if (Encoding.isClear(declared)) return;
            Matcher charset = CHARSET.matcher(Objects.requireNonNullElse(contentType, ""));
            Encoding.of(body).requireClear(declared, charset.find() ? charset.group(1) : null, body);
        };
        return read(new ByteArrayInputStream(body), check, reading, maxTransactions);
    }

    /// Only the elements of a message that has been checked before, which is far cheaper.
    static Posted keepOnly(byte[] checked) {
        return read(new ByteArrayInputStream(checked), _ -> {}, Reading.ELEMENTS, 1);
    }

    /// @param encodingCheck is given the encoding in which it was read, at the end
    private static Posted read(
            InputStream bytes, Consumer<String> encodingCheck, Reading reading, int maxTransactions) {
        try {
            var xml = (BasicStreamReader) PARSERS.createXMLStreamReader(bytes);
            try {
                String declared = xml.getEncoding();
                Posted read = new Envelope(xml, reading, maxTransactions).read();
                encodingCheck.accept(declared);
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

    /// The same for a document that need hold no pacs.008, and whose messages are wanted whole.
    public static Posted readAndKeep(byte[] body, @Nullable String contentType, int maxTransactions) {
        return SharedParts.requireBounded(read(body, contentType, maxTransactions, Reading.ALL));
    }

    /// Whether a document's first message is a pacs.002. It reads no further than that one's start.
    public static boolean beginsAsVerdict(byte[] body) {
        if (plainlyBeginsAsPayment(body)) return false;
        try {
            XMLStreamReader xml = PARSERS.createXMLStreamReader(new ByteArrayInputStream(body));
            try {
                while (xml.hasNext()) {
                    if (xml.next() == XMLStreamConstants.START_ELEMENT && Envelope.isMessage(xml.getLocalName()))
                        return xml.getLocalName().equals(Kind.VERDICT.root);
                }
                return false;
            } finally {
                xml.close();
            }
        } catch (XMLStreamException _) {
            return false;
        }
    }

    /// An overloaded gateway asks this of most calls, and making a parser would be a tenth of each refusal. Only a
    /// comment, a CDATA section or a processing instruction could hold a `<` that begins no tag.
    private static boolean plainlyBeginsAsPayment(byte[] body) {
        int nameAt = -1;
        for (int i = 0; i < body.length; i++) {
            if (body[i] == '<' || (body[i] == ':' && nameAt >= 0)) {
                nameAt = i + 1;
                if (hasAt(body, nameAt, PAYMENT_ROOT)) return true;
                if (hasAt(body, nameAt, VERDICT_ROOT)) return false;
            } else if (i == nameAt && (body[i] == '!' || (body[i] == '?' && i > LONGEST_BYTE_ORDER_MARK + 1))) {
                return false;
            } else if (body[i] <= ' ' || body[i] == '>') {
                nameAt = -1;
            }
        }
        return false;
    }

    private static boolean hasAt(byte[] body, int at, byte[] name) {
        return at + name.length <= body.length
                && body[at] == name[0]
                && Arrays.equals(body, at, at + name.length, name, 0, name.length);
    }

    /// Reads what [Recast] has written.
    static Message readRecast(byte[] document, boolean isFlagged) {
        try {
            var xml = (BasicStreamReader) PARSERS.createXMLStreamReader(new ByteArrayInputStream(document));
            try {
                xml.nextTag();
                xml.nextTag();
                return new MessageReader(new XmlInput(xml, false), Reading.PAYMENTS, Integer.MAX_VALUE, isFlagged)
                        .readRecast();
            } finally {
                xml.close();
            }
        } catch (XMLStreamException e) {
            throw malformed(
                    null, String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
        }
    }

    private static Document paymentsOf(Posted posted) {
        Document document = posted.document();
        if (!document.messages().isEmpty()) return document;
        String other = document.unhandled().isEmpty()
                ? ""
                : "this is a " + document.unhandled().getFirst().type() + ", so ";
        throw malformed(null, other + "the document holds no pacs.008 (FIToFICstmrCdtTrf)");
    }

    /// Of an element inside a pacs.008.
    static String versionOf(XmlInput xml) {
        String type = typeIn(xml.parser.getNamespaceURI());
        if (type.startsWith(NAME)) return type;
        throw xml.malformed("this is a " + type + ", not a pacs.008");
    }

    static String typeIn(@Nullable String namespace) {
        if (namespace == null) return NAME;
        String usual = USUAL_TYPES.get(namespace);
        if (usual != null) return usual;
        Matcher type = MESSAGE_TYPE.matcher(namespace);
        boolean isMessage = type.find(namespace.startsWith(STANDARD_NAMESPACE) ? STANDARD_NAMESPACE.length() : 0)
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

            @Override
            public ReaderConfig createPrivateConfig() {
                return getConfig().createNonShared(new DocumentNames());
            }
        };
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, MAX_DEPTH);
        // Those of one element, and the prefixes in force, are searched in turn.
        factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTES_PER_ELEMENT, 100);
        factory.setProperty(WstxInputProperties.P_MAX_TEXT_LENGTH, 1 << 20);
        factory.getConfig().doInternNsURIs(false);
        // Lazy parsing would report some errors later, and as unchecked exceptions.
        factory.getConfig().doParseLazily(false);
        return factory;
    }
}
