package meridian.testkit.load.message;

import java.time.Instant;

/// Writes a payee's pacs.002.
final class Verdicts {
    private final StringBuilder xml = new StringBuilder(512);

    Verdicts(String messageId, Instant stamp) {
        xml.append("<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10\"><FIToFIPmtStsRpt>");
        xml.append("<GrpHdr><MsgId>").append(messageId).append("</MsgId>");
        xml.append("<CreDtTm>").append(stamp).append("</CreDtTm></GrpHdr>");
    }

    /// @param rejection its code, or empty text to accept
    void add(String ref, String rejection) {
        xml.append("<TxInfAndSts><TxSts>")
                .append(rejection.isEmpty() ? "ACCP" : "RJCT")
                .append("</TxSts>");
        if (!rejection.isEmpty())
            xml.append("<StsRsnInf><Rsn><Cd>").append(rejection).append("</Cd></Rsn></StsRsnInf>");
        xml.append("<AcctSvcrRef>").append(ref).append("</AcctSvcrRef></TxInfAndSts>");
    }

    String finish() {
        return xml.append("</FIToFIPmtStsRpt></Document>").toString();
    }
}
