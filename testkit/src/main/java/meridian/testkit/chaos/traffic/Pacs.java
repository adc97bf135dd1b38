package meridian.testkit.chaos.traffic;

import static meridian.testkit.chaos.traffic.Elements.text;

import java.util.List;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.Amount;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.Span;
import meridian.testkit.chaos.history.Status;

/// Writes planned transfers as pacs.008, and picks their outcomes out of the pacs.002.
final class Pacs {
    private Pacs() {}

    static String message(Plan plan, List<Plan.Transfer> transfers) {
        var body = new StringBuilder();
        for (Plan.Transfer transfer : transfers) {
            body.append("<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><UETR>" + transfer.id()
                    + "</UETR></PmtId><IntrBkSttlmAmt Ccy=\"" + plan.header().currency() + "\">"
                    + Amount.format(transfer.minorUnits(), plan.header().decimals()) + "</IntrBkSttlmAmt>"
                    + party("Dbtr", plan.spell(transfer.from())) + party("Cdtr", plan.spell(transfer.to()))
                    + "</CdtTrfTxInf>");
        }
        return envelope("chaos", transfers.size(), body);
    }

    static String envelope(String id, int count, CharSequence transactions) {
        return """
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
            <GrpHdr><MsgId>%s</MsgId><NbOfTxs>%d</NbOfTxs></GrpHdr>%s</FIToFICstmrCdtTrf></Document>
            """.formatted(id, count, transactions);
    }

    static List<String> transactionsIn(String report) {
        return Elements.all(report, "TxInfAndSts");
    }

    /// `PDNG` stands for a refusal too, so it tells no more than a broken connection. A pacs.002 never claims
    /// to be the first to tell an outcome, so it counts as a replay.
    static Span outcome(String transaction, String id, int serial) {
        if (!text(transaction, "StsId").equals(id.replace("-", ""))) return Span.open(serial, 1, Status.INVALID);
        Status status = switch (text(transaction, "TxSts") + text(transaction, "Cd")) {
            case "ACSC" -> Status.APPLIED;
            case "RJCTAM04" -> Status.DECLINED;
            case "RJCTDS02" -> Status.CANCELLED;
            case "RJCTAM05" -> Status.CONFLICT;
            case String other -> other.startsWith("PDNG") ? Status.FAILED : Status.INVALID;
        };
        if (!status.isCertified()) return Span.open(serial, 1, status);
        String[] place = text(transaction, "ClrSysRef").split("/", -1);
        return new Span(
                serial,
                1,
                status,
                "",
                Long.parseLong(place[0]),
                Integer.parseInt(place[1]),
                true,
                Teller.basisOf(text(transaction, "Crt")));
    }

    static String party(String role, String account) {
        return "<" + role + "Acct><Id><Othr><Id>" + account + "</Id></Othr></Id></" + role + "Acct>"
                + agent(role + "Agt", Spellings.bankOf(account));
    }

    static String agent(String role, String bank) {
        return "<" + role + "><FinInstnId><ClrSysMmbId><MmbId>" + bank + "</MmbId></ClrSysMmbId></FinInstnId></" + role
                + ">";
    }

    /// Of the first transaction, with any code. A call that failed counts as `PDNG`.
    static String statusIn(Api.Reply reply) {
        return reply.code() == 200 ? statusIn(reply.text()) : "PDNG";
    }

    static String statusIn(String report) {
        String status = text(report, "TxSts");
        return status.equals("PDNG") ? status : status + text(report, "Cd");
    }
}
