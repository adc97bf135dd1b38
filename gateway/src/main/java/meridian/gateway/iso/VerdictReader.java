package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.gateway.json.Invalid;

/// Reads the statuses of one pacs.002. One that cannot be read spoils no other.
final class VerdictReader {
    private static final String NO_REASON_GIVEN = "MS03";
    private static final Element NOTHING = Element.of("");
    private static final References NO_REFERENCES = new References("", "", "", "");

    private final Element report;
    private final Element header;
    private final List<Element> groups;
    private final Map<String, Element> byMessage = new HashMap<>();

    VerdictReader(Element report) {
        this.report = report;
        header = report.holding(report.at("GrpHdr"));
        groups = report.at("OrgnlGrpInfAndSts");
        for (Element group : groups) byMessage.putIfAbsent(messageOf(group), group);
    }

    /// Beside transactions, a group with no status only names their message.
    List<SystemVerdict> all() {
        List<Element> transactions = report.at("TxInfAndSts");
        var verdicts = new ArrayList<SystemVerdict>();
        for (Element each : transactions) verdicts.add(orUnreadable(each, false, () -> ofTransaction(each)));
        for (Element each : groups) {
            if (transactions.isEmpty() || !each.at("GrpSts").isEmpty())
                verdicts.add(orUnreadable(each, true, () -> of(each, each, each, each.text("GrpSts"), countIn(each))));
        }
        return verdicts;
    }

    /// A group speaks for a transaction only if that names the group's message, or names none beside one group.
    private SystemVerdict ofTransaction(Element said) {
        List<Element> quoted = said.at("OrgnlGrpInf");
        if (quoted.size() > 1) throw Pacs008.malformed(null, "OrgnlGrpInf is given twice");
        Element named = quoted.isEmpty() ? said : quoted.getFirst();
        boolean namesMessage = !messageOf(named).isEmpty();
        Element group = namesMessage
                ? byMessage.getOrDefault(messageOf(named), NOTHING)
                : groups.size() == 1 ? groups.getFirst() : NOTHING;
        Element original = namesMessage || messageOf(group).isEmpty() ? named : group;
        boolean areOfPayments = Stream.of(named, group).allMatch(each -> Kind.PAYMENT.mayBe(each.text("OrgnlMsgNmId")));
        String ofGroup = areOfPayments ? group.text("GrpSts") : "";
        String status = said.text("TxSts").isEmpty() ? ofGroup : said.text("TxSts");
        boolean hasOwnReason =
                !said.at("StsRsnInf").isEmpty() || (!said.text("TxSts").isEmpty() && Stance.of(status) != Stance.NO);
        return of(said, original, hasOwnReason ? said : group, status, SystemVerdict.NO_GROUP);
    }

    private SystemVerdict of(Element said, Element original, Element reasons, String status, int groupSize) {
        Stance stance = Stance.of(status);
        Particulars particulars = Particulars.in(said);
        particulars.requirePlainAmounts();
        String reason = stance == Stance.YES || stance == Stance.NO ? reasonIn(reasons) : "";
        return new SystemVerdict(
                said.id("AcctSvcrRef"),
                original.id("OrgnlMsgId"),
                Original.referencesIn(said),
                stance,
                stance == Stance.NO && reason.isEmpty() ? NO_REASON_GIVEN : reason,
                original.id("OrgnlMsgNmId"),
                MessageReader.dayOf(said.text("OrgnlTxRef", "IntrBkSttlmDt")),
                Stream.of("InstgAgt", "InstdAgt")
                        .flatMap(role -> RouteTerms.settlingAgent(said, header, role).stream())
                        .toList(),
                particulars,
                groupSize,
                "");
    }

    private static SystemVerdict orUnreadable(Element said, boolean isGroup, Supplier<SystemVerdict> read) {
        try {
            return read.get();
        } catch (Invalid fault) {
            return new SystemVerdict(
                    firstText(said, "AcctSvcrRef"),
                    messageOf(said),
                    NO_REFERENCES,
                    Stance.UNKNOWN,
                    "",
                    "",
                    "",
                    List.of(),
                    Particulars.in(NOTHING),
                    isGroup ? Integer.MAX_VALUE : SystemVerdict.NO_GROUP,
                    fault.explanation());
        }
    }

    private static int countIn(Element group) {
        String count = group.text("OrgnlNbOfTxs");
        if (count.isEmpty()) return Integer.MAX_VALUE;
        if (!count.matches("[0-9]{1,15}")) throw Pacs008.malformed(null, "OrgnlNbOfTxs is not a number");
        return Math.clamp(Long.parseLong(count), 0, Integer.MAX_VALUE);
    }

    private static String messageOf(Element group) {
        return Identity.nameIn(firstText(group, "OrgnlMsgId"));
    }

    private static String firstText(Element parent, String name) {
        return parent.at(name).stream().findFirst().map(Element::text).orElse("");
    }

    /// The ledger has room for the first reason, in four characters. Empty if it gives none.
    private static String reasonIn(Element said) {
        for (Element reason : said.at("StsRsnInf", "Rsn")) {
            String code = reason.text("Cd");
            String own = reason.text("Prtry");
            if (Seal.isCode(code)) return code;
            if (!code.isEmpty())
                throw Pacs008.malformed(null, "StsRsnInf/Rsn/Cd is up to four capitals and digits, such as AC04");
            if (!own.isEmpty()) return Seal.isCode(own) ? own : Verdict.SEE_DETAIL;
        }
        return "";
    }
}
