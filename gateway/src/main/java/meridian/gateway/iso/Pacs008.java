package meridian.gateway.iso;

import com.ctc.wstx.api.ReaderConfig;
import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import com.ctc.wstx.util.SymbolTable;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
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
import org.codehaus.stax2.XMLStreamReader2;
import org.jspecify.annotations.Nullable;

/// Finds every pacs.008 in a document, whatever its version and envelope, in one streaming pass.
public final class Pacs008 {
    private static final String MALFORMED = "malformed_message";
    static final String IN_UTF_8 = "application/xml; charset=utf-8";
    static final String NAME = "pacs.008";
    private static final Pattern MESSAGE_TYPE = Pattern.compile("[a-z]{4}\\.[0-9]{3}\\.[0-9]{3}\\.[0-9]{2}");
    private static final Pattern CHARSET =
            Pattern.compile(";\\s*charset\\s*=\\s*\"?([^\\s\";]+)", Pattern.CASE_INSENSITIVE);

    private static final String STANDARD_NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:";

    /// Every reader knows these from the start. It interns any other name anew for each document.
    private static final String USUAL_NAMES = """
            Document FIToFICstmrCdtTrf GrpHdr MsgId CreDtTm NbOfTxs CtrlSum TtlIntrBkSttlmAmt IntrBkSttlmDt SttlmInf
            SttlmMtd ClrSys Cd Prtry PmtTpInf SvcLvl LclInstrm CtgyPurp InstgAgt InstdAgt FinInstnId BICFI BIC
            ClrSysMmbId ClrSysId MmbId CdtTrfTxInf PmtId InstrId EndToEndId TxId UETR IntrBkSttlmAmt Ccy AccptncDtTm
            InstdAmt ChrgBr UltmtDbtr Dbtr DbtrAcct DbtrAgt CdtrAgt Cdtr CdtrAcct UltmtCdtr Nm PstlAdr StrtNm BldgNb
            PstCd TwnNm CtrySubDvsn Ctry AdrLine Id IBAN Othr OrgId PrvtId LEI Purp RmtInf Ustrd Strd CdtrRefInf Tp
            CdOrPrtry Ref FIToFIPmtStsRpt OrgnlGrpInfAndSts OrgnlGrpInf OrgnlMsgId OrgnlMsgNmId GrpSts TxInfAndSts StsId
            OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR TxSts StsRsnInf Rsn AcctSvcrRef OrgnlTxRef
            """;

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
        return paymentsOf(read(document, null, new byte[0], maxTransactions, false));
    }

    /// The same for the body of a request.
    public static Document read(byte[] body, @Nullable String contentType, int maxTransactions) {
        return paymentsOf(read(body, contentType, maxTransactions, false));
    }

    static Posted read(byte[] body, @Nullable String contentType, int maxTransactions, boolean keeps) {
        Matcher charset = CHARSET.matcher(Objects.requireNonNullElse(contentType, ""));
        return read(
                new ByteArrayInputStream(body), charset.find() ? charset.group(1) : null, body, maxTransactions, keeps);
    }

    private static Posted read(
            InputStream document, @Nullable String charset, byte[] whole, int maxTransactions, boolean keeps) {
        try {
            var bytes = new Encoding(document);
            var xml = (XMLStreamReader2) PARSERS.createXMLStreamReader(bytes);
            try {
                String declared = xml.getEncoding();
                Posted read =
                        new Envelope(keeps ? new Recorder(xml) : new ShortNamespaces(xml), maxTransactions).read();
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

    /// The same for a document that need hold no pacs.008, and whose messages are wanted whole.
    public static Posted readAndKeep(byte[] body, @Nullable String contentType, int maxTransactions) {
        return read(body, contentType, maxTransactions, true);
    }

    /// Whether a document's first message is a pacs.002. It reads no further than that one's start.
    public static boolean beginsAsVerdict(byte[] body) {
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

    /// Reads what [Recast] has written.
    static Message readRecast(byte[] document, boolean isFlagged) {
        try {
            var xml = (XMLStreamReader2) PARSERS.createXMLStreamReader(new ByteArrayInputStream(document));
            try {
                xml.nextTag();
                xml.nextTag();
                return new MessageReader(xml, Integer.MAX_VALUE, isFlagged).readRecast();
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
    static String versionOf(XMLStreamReader2 xml) {
        String type = typeIn(xml.getNamespaceURI());
        if (type.startsWith(NAME)) return type;
        throw malformed(xml.getLocation(), "this is a " + type + ", not a pacs.008");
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
                return getConfig()
                        .createNonShared(
                                new DocumentNames(super.createPrivateConfig().getSymbols()));
            }
        };
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, 100);
        // Those of one element, and the prefixes in force, are searched in turn.
        factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTES_PER_ELEMENT, 100);
        factory.setProperty(WstxInputProperties.P_MAX_TEXT_LENGTH, 1 << 20);
        factory.getConfig().doInternNsURIs(false);
        // Lazy parsing would report some errors later, and as unchecked exceptions.
        factory.getConfig().doParseLazily(false);
        for (String name : USUAL_NAMES.strip().split("\\s+", -1)) factory.addSymbol(name);
        return factory;
    }
}
