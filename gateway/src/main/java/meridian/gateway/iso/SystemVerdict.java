package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.gateway.iso.Message.References;
import meridian.gateway.json.Invalid;

/// What a bank's own system says, in a pacs.002, of a payment that is offered to it. Text that it leaves out is empty.
///
/// @param ref its `AcctSvcrRef`
/// @param code the reason of a rejection, or empty if it accepts
/// @param account its `OrgnlTxRef/CdtrAcct/Id/Othr/Id`
public record SystemVerdict(String ref, String messageId, References references, String code, String account) {
    public static final String TYPE = "pacs.002";

    private static final String REPORT = "FIToFIPmtStsRpt";
    private static final Set<String> ACCEPTING = Set.of("ACCP", "ACTC", "ACSP", "ACWP", "ACSC", "ACCC");
    private static final String NO_REASON_GIVEN = "MS03";

    /// One for each `TxInfAndSts`, or with none for each `OrgnlGrpInfAndSts`.
    ///
    /// @throws Invalid naming the cause
    public static List<SystemVerdict> allIn(Element message) {
        var verdicts = new ArrayList<SystemVerdict>();
        for (Element report : message.name().equals(REPORT) ? List.of(message) : message.at(REPORT)) {
            List<Element> groups = report.at("OrgnlGrpInfAndSts");
            List<Element> transactions = report.at("TxInfAndSts");
            for (Element each : transactions.isEmpty() ? groups : transactions)
                verdicts.add(of(each, groups.size() == 1 ? groups.getFirst() : each));
        }
        if (verdicts.isEmpty()) throw malformed("the pacs.002 has no TxInfAndSts");
        return verdicts;
    }

    public boolean accepts() {
        return code.isEmpty();
    }

    private static SystemVerdict of(Element said, Element group) {
        String ownMessageId = said.id("OrgnlGrpInf", "OrgnlMsgId");
        String status = said.text("TxSts").isEmpty() ? group.text("GrpSts") : said.text("TxSts");
        if (!ACCEPTING.contains(status) && !status.equals(Verdict.REJECTED))
            throw malformed("a verdict's TxSts is ACCP or RJCT");
        return new SystemVerdict(
                said.id("AcctSvcrRef"),
                ownMessageId.isEmpty() ? group.id("OrgnlMsgId") : ownMessageId,
                Original.referencesIn(said),
                ACCEPTING.contains(status) ? "" : codeIn(said.at("StsRsnInf").isEmpty() ? group : said),
                said.text("OrgnlTxRef", "CdtrAcct", "Id", "Othr", "Id"));
    }

    /// The ledger has room for the first reason, in four characters.
    private static String codeIn(Element said) {
        List<Element> reasons = said.at("StsRsnInf", "Rsn");
        if (reasons.isEmpty()) return NO_REASON_GIVEN;
        String code = reasons.getFirst().text("Cd");
        String own = reasons.getFirst().text("Prtry");
        if (code.isEmpty()) return Seal.isCode(own) ? own : Verdict.SEE_DETAIL;
        if (!Seal.isCode(code)) throw malformed("StsRsnInf/Rsn/Cd is up to four capitals and digits, such as AC04");
        return code;
    }

    private static Invalid malformed(String cause) {
        return Pacs008.malformed(null, cause);
    }
}
