package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import org.junit.jupiter.api.Test;

class Pacs002Test {
    private static final String UETR = "8A562C67-CA16-48BA-B074-65581BE6F011";
    private static final Pacs002.Entry FULL = new Pacs002.Entry(
            UUID.fromString(UETR),
            "M</OrgnlMsgId>",
            "pacs.008.001.08",
            new References("I&1", "é\"東", "T]]>", UETR),
            new Verdict("RJCT", "AC04", "closed"),
            List.of("", "a note"),
            "salt",
            12,
            3,
            "commit",
            "QQ==");
    private static final Pacs002.Entry BARE = new Pacs002.Entry(
            null, "", "", new References("", "", "", ""), new Verdict("PDNG", "", ""), List.of(), "", 0, 0, "", "");

    /// As Woodstox's writer gave it.
    private static final String RECORDED = """
            <?xml version='1.0' encoding='UTF-8'?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">\
            <FIToFIPmtStsRpt><GrpHdr></GrpHdr>
            <TxInfAndSts><StsId>8a562c67ca1648bab07465581be6f011</StsId><OrgnlGrpInf>\
            <OrgnlMsgId>M&lt;/OrgnlMsgId></OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>\
            <OrgnlInstrId>I&amp;1</OrgnlInstrId><OrgnlEndToEndId>é"東</OrgnlEndToEndId><OrgnlTxId>T]]&gt;</OrgnlTxId>\
            <OrgnlUETR>8a562c67-ca16-48ba-b074-65581be6f011</OrgnlUETR><TxSts>RJCT</TxSts><StsRsnInf>\
            <Rsn><Cd>AC04</Cd></Rsn><AddtlInf>closed</AddtlInf><AddtlInf>a note</AddtlInf></StsRsnInf>\
            <AcctSvcrRef>salt</AcctSvcrRef><ClrSysRef>12/3</ClrSysRef>\
            <SplmtryData><Envlp><Crt>commit</Crt></Envlp></SplmtryData>\
            <SplmtryData><Envlp><Vrdct>QQ==</Vrdct></Envlp></SplmtryData></TxInfAndSts>
            <TxInfAndSts><TxSts>PDNG</TxSts></TxInfAndSts>
            </FIToFIPmtStsRpt></Document>""";

    @Test
    void aReportHasTheRecordedBytesInMemoryAndInAStream() {
        assertEquals(RECORDED, lessItsOwn(Pacs002.bytesOf(List.of(), Stream.of(FULL, BARE))));
        var out = new ByteArrayOutputStream();
        Pacs002.write(out, List.of(), Stream.of(FULL, BARE));
        assertEquals(RECORDED, lessItsOwn(out.toByteArray()));
    }

    @Test
    void eachReportHasANewId() {
        long ids = Stream.generate(() -> new String(Pacs002.bytesOf(List.of(), Stream.of()), UTF_8))
                .limit(10_000)
                .parallel()
                .map(report -> report.substring(report.indexOf("<MsgId>"), report.indexOf("</MsgId>")))
                .distinct()
                .count();
        assertEquals(10_000, ids);
    }

    private static String lessItsOwn(byte[] report) {
        return new String(report, UTF_8)
                .replaceFirst("<MsgId>[0-9a-f]{32}</MsgId><CreDtTm>[-0-9]{10}T[0-9:.]{8,12}Z</CreDtTm>", "");
    }
}
