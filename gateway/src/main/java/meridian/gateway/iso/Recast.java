package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import meridian.gateway.json.Invalid;

/// Reads a pacs.009 or a pacs.004 as the pacs.008 that it amounts to, so that all three have one reader, one [Content]
/// and one [Settler]. Seals rest on the result, so it can never change.
final class Recast {
    /// The last element of a recast transaction. A pacs.008 with one would have its content, and so its seal and
    /// its verdict.
    static final Set<String> MARKS = Set.of(Kind.BANK_TRANSFER.root, Kind.RETURN.transaction());

    private static final String NO_ACCOUNT = "NOTPROVIDED";
    private static final String AMOUNT = "IntrBkSttlmAmt";
    private static final String DATE = "IntrBkSttlmDt";

    private Recast() {}

    /// @throws Invalid naming the cause
    static Message read(Posted.Other sent) {
        Element message = sent.message();
        boolean isReturn = sent.kind() == Kind.RETURN;
        if (!isReturn && sent.kind() != Kind.BANK_TRANSFER)
            throw Pacs008.malformed(null, "a " + sent.type() + " moves no money");
        String namespace = sent.type().replace(sent.kind().type(), Pacs008.NAME);
        var parts = new ArrayList<Element>();
        for (Element header : message.at("GrpHdr")) {
            var terms = new ArrayList<Object>(header.children());
            header.at("TtlRtrd" + AMOUNT).forEach(total -> terms.add(total.named("Ttl" + AMOUNT)));
            parts.add(new Element(namespace, "GrpHdr", Map.of(), terms));
        }
        for (Element each : message.at(sent.kind().transaction()))
            parts.add(isReturn ? ofReturn(each) : ofBankTransfer(each));
        try {
            byte[] recast = Posted.write(sent.type(), namespace, Kind.PAYMENT, parts);
            Message read = Pacs008.readRecast(recast, sent.isFlagged());
            return new Message(sent.type(), read.id(), read.totalsAgree(), read.transactions());
        } catch (Invalid e) {
            String cause = String.valueOf(e.getMessage()).replaceFirst("^line [0-9]+: ", "");
            throw Pacs008.malformed(null, isReturn ? inNamesOfReturn(cause) : cause);
        }
    }

    /// The debtor and the creditor are banks, so they need neither an agent nor an account.
    private static Element ofBankTransfer(Element transfer) {
        var parts = new ArrayList<>(transfer.children());
        for (String party : List.of("Dbtr", "Cdtr")) {
            if (transfer.at(party + "Agt").isEmpty())
                transfer.at(party).forEach(bank -> parts.add(bank.named(party + "Agt")));
            if (transfer.at(party + "Acct").isEmpty()) parts.add(noAccount(party));
        }
        parts.add(Element.of(Kind.BANK_TRANSFER.root));
        return transfer.holding(parts);
    }

    /// Any UETR keeps the header's `MsgId` and `CreDtTm` out of the content. The id is the [Return]'s.
    private static Element ofReturn(Element returned) {
        UUID uetr = Objects.requireNonNullElse(Original.uetrIn(returned), new UUID(0, 0));
        var parts = new ArrayList<>(List.of(
                Element.of("PmtId", Element.of("UETR", uetr.toString())), noAccount("Dbtr"), noAccount("Cdtr")));
        var rest = new ArrayList<Element>();
        for (Element part : returned.children()) {
            switch (part.name()) {
                case "Rtrd" + AMOUNT -> parts.add(part.named(AMOUNT));
                case DATE, "InstgAgt", "InstdAgt", "SttlmTmReq" -> parts.add(part);
                case "OrgnlUETR" -> {}
                default -> rest.add(part);
            }
        }
        parts.add(returned.holding(rest));
        return Element.of(Kind.PAYMENT.transaction()).holding(parts);
    }

    private static Element noAccount(String party) {
        return Element.of(party + "Acct", Element.of("Id", Element.of("Othr", Element.of("Id", NO_ACCOUNT))));
    }

    private static String inNamesOfReturn(String cause) {
        return cause.replace(Kind.PAYMENT.transaction(), Kind.RETURN.transaction())
                .replace(AMOUNT, "Rtrd" + AMOUNT);
    }
}
