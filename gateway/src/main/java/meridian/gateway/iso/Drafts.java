package meridian.gateway.iso;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.function.Consumer;
import meridian.gateway.json.Invalid;

/// The smallest messages of each kind, for a bank's system that has none of its own.
public final class Drafts {
    private static final String[] REASON = {"Rsn", "Cd"};
    private static final String[] ACCOUNT = {"Id", "Othr", "Id"};
    private static final String[] AGENT = {"FinInstnId", "ClrSysMmbId", "MmbId"};
    private static final String[] METHOD = {"SttlmInf", "SttlmMtd"};

    private Drafts() {}

    /// A pacs.008 between two accounts in the ledger's spelling, such as `B01-7`. Its limit runs from `created`.
    public static byte[] payment(
            UUID uetr, String from, String to, BigDecimal amount, String currency, Instant created) {
        return write("pacs.008.001.08", "FIToFICstmrCdtTrf", Ids.compact(uetr), created, xml -> {
            xml.text("NbOfTxs", "1").nested(METHOD, "CLRG").close();
            xml.open("CdtTrfTxInf").open("PmtId").text("EndToEndId", "NOTPROVIDED");
            xml.text("UETR", uetr.toString()).close();
            xml.amount("IntrBkSttlmAmt", currency, amount.toPlainString()).text("ChrgBr", "SLEV");
            xml.open("Dbtr").close().open("DbtrAcct").nested(ACCOUNT, from).close();
            xml.open("DbtrAgt").nested(AGENT, bankOf(from)).close();
            xml.open("CdtrAgt").nested(AGENT, bankOf(to)).close();
            xml.open("Cdtr").close().open("CdtrAcct").nested(ACCOUNT, to);
        });
    }

    /// A pacs.002 for the offer with this `ref`.
    ///
    /// @param account to credit, or empty for the one that the offer shows
    public static byte[] acceptance(String ref, String account) {
        return verdict(xml -> {
            xml.text("TxSts", "ACCP").text("AcctSvcrRef", ref);
            if (!account.isEmpty()) xml.open("OrgnlTxRef").open("CdtrAcct").nested(ACCOUNT, account);
        });
    }

    /// The same with a reason such as `AC04`.
    public static byte[] rejection(String ref, String code) {
        requireCode(code);
        return verdict(xml -> xml.text("TxSts", "RJCT")
                .open("StsRsnInf")
                .nested(REASON, code)
                .close()
                .text("AcctSvcrRef", ref));
    }

    /// A pacs.004 for all or a part of a payment that this bank was credited.
    ///
    /// @param original that payment's id in the inbox or the feed
    /// @param returnId the bank's own name for this return. Under the same one it is paid once
    public static byte[] returnOf(UUID original, String returnId, BigDecimal amount, String currency, String code) {
        return returnOf(original, "", returnId, amount, currency, code);
    }

    /// The same where several banks have paid under that id.
    ///
    /// @param payer the name of the bank that is meant, or empty
    public static byte[] returnOf(
            UUID original, String payer, String returnId, BigDecimal amount, String currency, String code) {
        requireCode(code);
        if (!returnId.matches("\\P{Cc}{1,35}") || returnId.isBlank())
            throw new Invalid("malformed_message", "a return's id has 1 to 35 characters");
        return write("pacs.004.001.09", "PmtRtr", returnId, Instant.now(), xml -> {
            xml.text("NbOfTxs", "1").nested(METHOD, "CLRG").close();
            xml.open("TxInf").text("RtrId", returnId).text("OrgnlUETR", Ids.uetr(original));
            if (Ids.uetr(original).isEmpty()) xml.text("OrgnlClrSysRef", Ids.compact(original));
            xml.amount("RtrdIntrBkSttlmAmt", currency, amount.toPlainString());
            if (!payer.isEmpty()) xml.open("InstdAgt").nested(AGENT, payer).close();
            xml.open("RtrRsnInf").nested(REASON, code);
        });
    }

    /// Throws [Invalid] unless it can be a reason.
    public static void requireCode(String code) {
        if (!Seal.isCode(code))
            throw new Invalid("malformed_message", "a reason is up to four capitals and digits, such as AC04");
    }

    private static byte[] verdict(Consumer<XmlOutput> status) {
        return write(
                "pacs.002.001.10",
                "FIToFIPmtStsRpt",
                Ids.compact(UUID.randomUUID()),
                Instant.now(),
                xml -> status.accept(xml.close().open("TxInfAndSts")));
    }

    /// `rest` goes on inside the header.
    private static byte[] write(String type, String message, String id, Instant created, Consumer<XmlOutput> rest) {
        var bytes = new ByteArrayOutputStream(1024);
        XmlOutput xml = new XmlOutput(bytes, type).open(message).open("GrpHdr");
        rest.accept(xml.text("MsgId", id)
                .text("CreDtTm", created.truncatedTo(ChronoUnit.MILLIS).toString()));
        xml.finish();
        return bytes.toByteArray();
    }

    private static String bankOf(String account) {
        return account.split("-", -1)[0];
    }
}
