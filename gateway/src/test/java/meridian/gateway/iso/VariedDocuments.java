package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/// Makes one document of each seed: mostly sound payments, in every layout and spelling, and some that are damaged.
/// [RecordedReadingsTest] has recorded what these give, so no seed's document may change.
final class VariedDocuments {
    private static final List<String> TEXTS = List.of(
            "Invoice 4711",
            "Große Mühlenstraße",
            "Alle\u0301e des Châtaigniers",
            "  two  spaces\n and a line ",
            "Smith &amp; Sons &lt;Ltd&gt; \"x\" 'y'",
            "a]&gt;b ]]&gt; &gt;",
            "&gt;first",
            "<![CDATA[<raw> & ]]>rest",
            "one<!-- note -->two<?pi x?> <!-- --> three",
            "&#xd;&#x9;&#xa0;&#x85;&#x2028;&#x7f;",
            "½ ﬁ Ｚ ™ µ ² ¨",
            "Łódź Ğ ŉ ſ",
            "😀 &#x1F600; 東京",
            " ",
            "",
            "x".repeat(700) + "]&gt;é" + "y".repeat(4200));
    private static final List<String> TIMES = List.of(
            "2027-01-05T09:00:00Z",
            "2027-01-05T09:30:07.125+01:00",
            "2027-01-05T00:10:00.120-05:30",
            "2027-01-05T23:59:59.999999999+14:00",
            "2027-01-05T09:00:07",
            "2027-01-02T09:00:00.000Z",
            "2027-01-04T24:00:00Z",
            "2027-01-05T09:00:00+15:00",
            "2027-02-30T09:00:00Z",
            "0001-01-01T00:00:00+01:00",
            "soon",
            "");
    private static final List<String> DATES =
            List.of("2027-01-05", "2027-01-05Z", "2027-01-06+01:00", " 2027-01-05 ", "2027-13-05", "2027", "");
    private static final List<String> AMOUNTS =
            List.of("125.50", "100", "+010.500", ".5", "7.", "0.00", "1200.00", "1e3", "1,5", ".", "9".repeat(30));

    private final Random random;
    private final String prefix;
    private final String layout;

    private VariedDocuments(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        prefix = rarely(6) ? "p:" : "";
        layout = pick(List.of("", "", "\n  ", "\r\n\t"));
    }

    static byte[] of(long seed) {
        return new VariedDocuments(seed).bytes();
    }

    private byte[] bytes() {
        Charset charset = rarely(12) ? pick(List.of(ISO_8859_1, UTF_16)) : UTF_8;
        boolean isDeclared = !charset.equals(UTF_8) || rarely(2);
        String version = rarely(30) ? "1.1" : "1.0";
        String text = (isDeclared ? "<?xml version=\"" + version + "\" encoding=\"" + charset + "\"?>\n" : "")
                + (rarely(60) ? "<!DOCTYPE Document>" : "")
                + (rarely(4) ? enveloped() : document());
        byte[] bytes = text.getBytes(rarely(40) ? UTF_8 : charset);
        if (rarely(12)) bytes[random.nextInt(bytes.length)] = (byte) "<>&\"/ :\0\u00c3x".charAt(random.nextInt(10));
        return bytes;
    }

    private String enveloped() {
        String flag = rarely(3) ? "<PssblDplct>true</PssblDplct>" : "";
        return "<Env><AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'><BizMsgIdr>B</BizMsgIdr>" + flag
                + "</AppHdr>" + document() + maybe(5, document()) + "</Env>";
    }

    private String document() {
        int kind = random.nextInt(12);
        String type = kind == 0 ? "pacs.009" : kind == 1 ? "pacs.004" : kind < 4 ? "pacs.002" : "pacs.008";
        String declaration = " xmlns" + (prefix.isEmpty() ? "" : ":p") + "='urn:iso:std:iso:20022:tech:xsd:" + type
                + ".001." + pick(List.of("08", "08", "02", "10", "13")) + "'";
        int count = rarely(4) ? 2 + random.nextInt(3) : 1;
        var parts = new StringBuilder(header(count));
        String part = "";
        for (int i = 0; i < count; i++) {
            if (i == 0 || !rarely(4)) part = kind == 1 ? returned() : kind == 2 || kind == 3 ? verdict() : payment();
            parts.append(part);
        }
        if (rarely(15)) parts.append(supplement());
        return tag(
                "Document" + (prefix.isEmpty() && rarely(12) ? "" : declaration),
                tag(Kind.of(type).root, parts.toString()));
    }

    private String header(int count) {
        return tag(
                "GrpHdr",
                leaf("MsgId", name("M")),
                leaf("CreDtTm", usually(TIMES, 3)),
                leaf("NbOfTxs", "" + (rarely(50) ? 7 : count)),
                maybe(8, leaf("CtrlSum", usually(AMOUNTS, 2))),
                maybe(4, leaf("IntrBkSttlmDt", usually(DATES, 1))),
                tag("SttlmInf", leaf("SttlmMtd", rarely(10) ? "COVE" : "CLRG")),
                maybe(6, instrument()),
                maybe(6, agent("InstgAgt")));
    }

    private String payment() {
        return tag(
                "CdtTrfTxInf",
                tag(
                        "PmtId",
                        maybe(2, leaf("InstrId", name("I"))),
                        leaf("EndToEndId", name("E")),
                        maybe(2, leaf("TxId", name("T"))),
                        maybe(2, leaf("UETR", uetr()))),
                maybe(2, instrument()),
                amount("IntrBkSttlmAmt"),
                rarely(4) ? "" : leaf("IntrBkSttlmDt", usually(DATES, 1)),
                maybe(8, tag("SttlmTmReq", leaf(pick(List.of("FrTm", "RjctTm")), "17:00:00" + maybe(2, "+01:00")))),
                maybe(2, leaf("AccptncDtTm", usually(TIMES, 4))),
                maybe(12, leaf("XchgRate", usually(AMOUNTS, 1)) + leaf("BtchInd", pick(List.of("true", "0", "no")))),
                maybe(10, tag("ChrgsInf", amount("Amt"), agent(pick(List.of("Pty", "Agt"))))),
                maybe(10, agent("PrvsInstgAgt")),
                maybe(3, agent("InstgAgt") + agent("InstdAgt")),
                party("Dbtr"),
                party("Cdtr"),
                maybe(2, tag("RmtInf", leaf("Ustrd", pick(TEXTS)), maybe(8, "stray text"))),
                maybe(8, supplement()),
                maybe(80, leaf("FICdtTrf", "")));
    }

    private String returned() {
        return tag(
                "TxInf",
                maybe(2, leaf("RtrId", name("R"))),
                leaf("OrgnlUETR", uetr()),
                amount("RtrdIntrBkSttlmAmt"),
                maybe(2, leaf("IntrBkSttlmDt", usually(DATES, 1))),
                maybe(2, tag("OrgnlTxRef", party("Dbtr"))));
    }

    private String verdict() {
        String group = tag(
                "OrgnlGrpInfAndSts",
                leaf("OrgnlMsgId", name("M")),
                maybe(2, leaf("OrgnlMsgNmId", pick(List.of("pacs.008.001.08", "pacs.004")))),
                maybe(2, leaf("GrpSts", status())),
                maybe(4, tag("NbOfTxsPerSts", leaf("DtldNbOfTxs", "1"), leaf("DtldSts", status()))));
        return maybe(3, group)
                + tag(
                        "TxInfAndSts",
                        maybe(4, tag("OrgnlGrpInf", leaf("OrgnlMsgId", name("M")))),
                        maybe(3, leaf("OrgnlTxId", name("T"))),
                        maybe(3, leaf("OrgnlUETR", uetr())),
                        rarely(6) ? "" : leaf("TxSts", status()),
                        maybe(3, tag("StsRsnInf", tag("Rsn", leaf(pick(List.of("Cd", "Prtry", "X")), name("AC0"))))),
                        leaf("AcctSvcrRef", name("REF")),
                        maybe(5, agent("InstgAgt")),
                        maybe(4, tag("OrgnlTxRef", amount("IntrBkSttlmAmt"), party("Cdtr"))));
    }

    private String status() {
        return rarely(12) ? tag("Cd", "ACCP") : pick(List.of("ACCP", "ACCP", "RJCT", "PDNG", "ACSC", "what"));
    }

    private String party(String role) {
        String address = tag("PstlAdr", maybe(8, leaf("AdrTp", "HOME")), leaf("StrtNm", usually(TEXTS, 3)));
        String id = tag("Id", tag("OrgId", leaf(pick(List.of("AnyBIC", "BICOrBEI", "LEI", "LEI")), "TESTDEFF")));
        String account = rarely(3)
                ? leaf("IBAN", pick(List.of("DE89370400440532013000", "de89 3704 0044 0532 0130 00")))
                : tag("Othr", leaf("Id", name("B01-")), maybe(6, tag("SchmeNm", leaf("Cd", name("bban")))));
        return tag(role, leaf("Nm", usually(TEXTS, 3)), address, maybe(3, id))
                + tag(role + "Acct", tag("Id", account), maybe(8, tag("Tp", leaf("Cd", "SVGS"))))
                + agent(role + "Agt");
    }

    private String agent(String role) {
        String bic = pick(List.of("TESTDEFF", "TESTDEFF500", "test deff"));
        String system = maybe(3, tag("ClrSysId", leaf("Cd", "DEBLZ")));
        return tag(
                role,
                tag(
                        "FinInstnId",
                        maybe(2, leaf(rarely(4) ? "BIC" : "BICFI", bic)),
                        maybe(2, tag("ClrSysMmbId", system, leaf("MmbId", name("B0")))),
                        maybe(4, tag("Othr", leaf("Id", name("bank:B0"))))),
                maybe(8, tag("BrnchId", leaf("Id", name("br")))));
    }

    private String instrument() {
        return tag("PmtTpInf", tag("LclInstrm", leaf("Cd", pick(List.of("INST", "inst", "INSTNT01", "CORE")))));
    }

    private String supplement() {
        String foreign = "<o:Own xmlns:o='urn:other' xmlns:xsi='http://www.w3.org/2001/XMLSchema-instance' xsi:nil='1'"
                + " o:b='&lt;&amp;&gt;\"&#x9;&#xa;&#xd;é😀' a=' 2  3' xml:lang='de'><Flag/><N xmlns=''>007</N>"
                + "<When>" + pick(TIMES) + "</When></o:Own>";
        return tag("SplmtryData", tag("Envlp", foreign));
    }

    private String amount(String name) {
        String currency = rarely(30) ? pick(List.of("", " Ccy='eur'", " Ccy='EUR' b='1'")) : " Ccy=\"EUR\"";
        return leaf(name + currency, usually(AMOUNTS, 7));
    }

    private String uetr() {
        String text =
                new UUID((random.nextLong() & ~0xF000L) | 0x4000L, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
        return rarely(20) ? pick(List.of("", "x", text.replace('a', 'A'))) : text;
    }

    private String name(String start) {
        if (!rarely(12)) return start + random.nextInt(4);
        return rarely(6) ? pick(TEXTS) : pick(List.of("NOTPROVIDED", "", " a  b ", "Ｔ½é", "a&amp;b"));
    }

    private String tag(String start, String... content) {
        return leaf(start, layout + String.join(layout, content));
    }

    private String leaf(String start, String text) {
        if (text.isEmpty() && rarely(2)) return "<" + prefix + start + "/>";
        return "<" + prefix + start + ">" + text + "</" + prefix + start.split(" ", 2)[0] + ">";
    }

    /// Mostly one of the first few.
    private String usually(List<String> all, int few) {
        return pick(rarely(5) ? all : all.subList(0, few));
    }

    private String maybe(int oneIn, String text) {
        return rarely(oneIn) ? text : "";
    }

    private boolean rarely(int oneIn) {
        return random.nextInt(oneIn * 1000) < 1000;
    }

    private <T> T pick(List<T> all) {
        return all.get(random.nextInt(all.size() * 1001) / 1001);
    }
}
