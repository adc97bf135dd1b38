package meridian.testkit.load.drive;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.operation.AccountId;
import meridian.testkit.load.traffic.TransferFields;

/// A bank's transfers as a pacs.008 of about a kilobyte each, and the gateway's pacs.002 as their answers. It uses no
/// XML
/// library, since a load generator must cost less than what it measures.
record PaymentMessages(Spellings spellings, int bank) {
    static final int MAX_PER_REQUEST = 2000;

    private static final Set<String> LATE = Set.of("payee_silent", "too_late_to_ask", "not_paid_in_time");
    private static final String BY_PAYEE = "rejected_by_payee";
    private static final String PARTY =
            "<Nm>A customer of this bank</Nm><PstlAdr><StrtNm>Station Road</StrtNm><BldgNb>12</BldgNb>"
                    + "<PstCd>10115</PstCd><TwnNm>Berlin</TwnNm><Ctry>DE</Ctry></PstlAdr>";

    /// A transaction with a UETR is the same under any header, so a resend gets a new stamp.
    String write(List<HttpGateway.Transfers> all) {
        int count = all.stream().mapToInt(HttpGateway.Transfers::count).sum();
        var xml = new StringBuilder(400 + 1100 * count);
        xml.append("<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>");
        xml.append("<GrpHdr><MsgId>BENCH</MsgId><CreDtTm>").append(Instant.ofEpochMilli(System.currentTimeMillis()));
        xml.append("</CreDtTm><NbOfTxs>")
                .append(count)
                .append("</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>");
        var transfer = new TransferFields();
        for (HttpGateway.Transfers some : all) {
            for (int i = 0; i < some.count(); i++) {
                some.traffic().describe(bank, some.firstSequence() + i, transfer);
                append(xml, transfer);
            }
        }
        return xml.append("</FIToFICstmrCdtTrf></Document>").toString();
    }

    private void append(StringBuilder xml, TransferFields transfer) {
        xml.append("<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><UETR>")
                .append(new UUID(transfer.idHigh, transfer.idLow));
        xml.append("</UETR></PmtId><IntrBkSttlmAmt Ccy=\"")
                .append(spellings.currency())
                .append("\">");
        xml.append(spellings.format(transfer.amount)).append("</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>");
        xml.append("<Dbtr>" + PARTY + "</Dbtr><DbtrAcct>").append(account(transfer.from));
        xml.append("</DbtrAcct><DbtrAgt>").append(agent(transfer.from));
        xml.append("</DbtrAgt><CdtrAgt>").append(agent(transfer.to));
        xml.append("</CdtrAgt><Cdtr>" + PARTY + "</Cdtr><CdtrAcct>").append(account(transfer.to));
        xml.append("</CdtrAcct><RmtInf><Ustrd>Invoice 2027-000123 of 5 January</Ustrd></RmtInf></CdtTrfTxInf>");
    }

    private String account(long key) {
        return "<Id><Othr><Id>" + spellings.format(AccountId.ofKey(key)) + "</Id></Othr></Id>";
    }

    private String agent(long key) {
        return "<FinInstnId><ClrSysMmbId><MmbId>" + spellings.banks().get(AccountId.bankOf(key))
                + "</MmbId></ClrSysMmbId></FinInstnId>";
    }

    static List<Answer> read(String report) {
        var answers = new ArrayList<Answer>();
        for (int at = 0, end; (end = report.indexOf("</TxInfAndSts>", at)) >= 0; at = end + 1)
            answers.add(answerIn(report.substring(at, end)));
        return answers;
    }

    private static Answer answerIn(String entry) {
        String reason = field(entry, "<AddtlInf>");
        String said = field(entry, "<TxSts>");
        String position = field(entry, "<ClrSysRef>");
        if (reason.equals("too_many_offers")) return Answer.uncertified(Status.REFUSED, Reasons.OVERLOADED);
        if (position.isEmpty())
            return Answer.uncertified(said.equals("PDNG") ? Status.PENDING : Status.CONFLICT, reason);
        Status status =
                said.equals("ACSC") ? Status.APPLIED : Reply.isDecline(reason) ? Status.DECLINED : Status.CANCELLED;
        boolean isLate = LATE.contains(reason)
                || (reason.equals(BY_PAYEE) && field(entry, "<Cd>").equals("TM01"));
        // Every payee accepts, so any other rejection is a wrong answer.
        if (status == Status.CANCELLED && !isLate) return Answer.uncertified(Status.CONFLICT, reason);
        int slash = position.indexOf('/');
        String certificate = field(entry, "<Crt>");
        Basis basis = certificate.equals(Basis.COMMIT.label())
                ? Basis.COMMIT
                : certificate.equals(Basis.VOTED.label()) ? Basis.VOTED : Basis.LOCKED;
        return new Answer(
                status,
                reason,
                Long.parseLong(position.substring(0, slash)),
                Integer.parseInt(position.substring(slash + 1)),
                false,
                basis);
    }

    private static String field(String entry, String tag) {
        int at = entry.indexOf(tag);
        return at < 0 ? "" : entry.substring(at + tag.length(), entry.indexOf('<', at + 1));
    }
}
