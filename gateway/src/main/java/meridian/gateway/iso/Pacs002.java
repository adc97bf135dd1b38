package meridian.gateway.iso;

import java.io.OutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.gateway.iso.Document.Unhandled;
import meridian.gateway.iso.Message.References;

/// Writes the status report, pacs.002.001.10, for the transactions of one document.
public final class Pacs002 {
    private static final String[] REASON = {"Rsn", "Cd"};
    private static final String[] CERTIFICATE = {"SplmtryData", "Envlp", "Crt"};
    private static final String ONLY_STORED_FIELDS =
            "This id was paid earlier, with these accounts and this amount. The ledger holds no more to compare.";

    private Pacs002() {}

    /// Reports on every message that was not handled, and on every payment in order.
    ///
    /// @param settlements one for each payment
    public static void write(
            OutputStream out, List<Unhandled> unhandled, List<Payment> payments, List<Settlement> settlements) {
        var xml = new XmlOutput(out, "pacs.002.001.10").open("FIToFIPmtStsRpt");
        xml.open("GrpHdr")
                .text("MsgId", Ids.compact(UUID.randomUUID()))
                .text("CreDtTm", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString())
                .close();
        unhandled.forEach(message -> writeRejection(xml.newLine(), message));
        for (int i = 0; i < payments.size(); i++) writeStatus(xml.newLine(), payments.get(i), settlements.get(i));
        xml.newLine().finish();
    }

    private static void writeRejection(XmlOutput xml, Unhandled message) {
        xml.open("OrgnlGrpInfAndSts")
                .text("OrgnlMsgId", message.id())
                .text("OrgnlMsgNmId", message.type())
                .text("GrpSts", Verdict.REJECTED);
        xml.open("StsRsnInf")
                .nested(REASON, Verdict.SEE_DETAIL)
                .text("AddtlInf", "not_handled")
                .close()
                .close();
    }

    private static void writeStatus(XmlOutput xml, Payment payment, Settlement settlement) {
        Answer answer = settlement.answer();
        References original = payment.transaction().references();
        UUID uetr = payment.instruction().identity().uetr();
        Verdict verdict = Verdict.of(answer);
        xml.open("TxInfAndSts").text("StsId", Ids.compact(settlement.id()));
        xml.open("OrgnlGrpInf")
                .text("OrgnlMsgId", payment.message().id())
                .text("OrgnlMsgNmId", payment.message().version())
                .close();
        xml.text("OrgnlInstrId", original.instruction())
                .text("OrgnlEndToEndId", original.endToEnd())
                .text("OrgnlTxId", original.transaction())
                .text("OrgnlUETR", uetr == null ? "" : Ids.uetr(uetr))
                .text("TxSts", verdict.status());
        if (!verdict.detail().isEmpty()) {
            xml.open("StsRsnInf");
            if (!verdict.code().isEmpty()) xml.nested(REASON, verdict.code());
            xml.text("AddtlInf", verdict.detail());
            if (verdict.detail().equals(Settlement.CONTENT_NOT_COMPARED)) xml.text("AddtlInf", ONLY_STORED_FIELDS);
            xml.text("AddtlInf", settlement.warning());
            xml.close();
        }
        xml.text("AcctSvcrRef", settlement.salt());
        if (answer.status().isCertified()) {
            xml.text("ClrSysRef", Ids.position(answer.height(), answer.index()));
            xml.nested(CERTIFICATE, answer.basis().label());
        }
        xml.close();
    }
}
