package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import meridian.gateway.iso.Message.References;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Vocabulary;

/// Reads the statuses of one pacs.002. One that cannot be read spoils no other.
final class VerdictReader {
    private static final String NO_REASON_GIVEN = "MS03";
    /// Normalising makes at most 18 letters of each of an identifier's 35.
    private static final int LONGER_THAN_ANY_NAME = 640;

    private static final Pattern COUNT = Pattern.compile("[0-9]{1,15}");
    private static final Element NOTHING = Element.of("");
    private static final String PARTLY_ACCEPTED = "PART";
    private static final Set<String> BESIDE_A_REASON = Set.of("Orgtr", "AddtlInf");

    private final Element report;
    private final Element header;
    private final List<Element> groups;
    private final Map<String, Element> byMessage = new HashMap<>();
    /// The messages to which a group, or one of its counts, gives a status that is no yes.
    private final Set<String> notAllAccepted = new HashSet<>();
    /// Those whose counts object to every one of their transactions.
    private final Set<String> noneAccepted = new HashSet<>();

    VerdictReader(Element report) {
        this.report = report;
        header = report.holding(report.at("GrpHdr"));
        groups = report.at("OrgnlGrpInfAndSts");
        for (Element group : groups) {
            String message = messageOf(group);
            byMessage.putIfAbsent(message, group);
            String status = firstText(group, "GrpSts");
            if ((!status.isEmpty() && Stance.of(status) != Stance.YES)
                    || counted(group, each -> each != Stance.YES) > 0) notAllAccepted.add(message);
            if (counted(group, Stance::objects) >= Math.max(1, sizeIn(firstText(group, "OrgnlNbOfTxs"))))
                noneAccepted.add(message);
        }
    }

    /// Beside transactions, a group with no status only names their message.
    List<SystemVerdict> all() {
        List<Element> transactions = report.at("TxInfAndSts");
        var verdicts = new ArrayList<SystemVerdict>();
        for (Element each : transactions) verdicts.add(orUnreadable(each, false, () -> ofTransaction(each)));
        for (Element each : groups) {
            if (transactions.isEmpty() || !each.at("GrpSts").isEmpty() || noneAccepted.contains(messageOf(each)))
                verdicts.add(orUnreadable(each, true, () -> ofGroup(each)));
        }
        return verdicts;
    }

    private SystemVerdict ofGroup(Element group) {
        return of(group, group, group.id("OrgnlMsgNmId"), group, statusOf(group), countIn(group));
    }

    /// Its `GrpSts`, as far as the rest of the report bears that out.
    private String statusOf(Element group) {
        String status = codeIn(group, "GrpSts");
        Stance stance = Stance.of(status);
        if (!stance.objects() && noneAccepted.contains(messageOf(group))) return "";
        return stance == Stance.YES && notAllAccepted.contains(messageOf(group)) ? PARTLY_ACCEPTED : status;
    }

    private static String codeIn(Element said, String name) {
        for (Element each : said.at(name)) {
            if (!each.children().isEmpty())
                throw Pacs008.malformed(null, name + " holds an element, and not just a code such as ACCP");
        }
        return said.text(name);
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
        String ownType = named.text("OrgnlMsgNmId");
        boolean areOfPayments = Kind.PAYMENT.mayBe(ownType) && Kind.PAYMENT.mayBe(group.text("OrgnlMsgNmId"));
        String ofGroup = areOfPayments && !groups.isEmpty() ? statusOf(group) : "";
        String own = codeIn(said, "TxSts");
        String status = own.isEmpty() ? ofGroup : own;
        boolean hasOwnReason = !said.at("StsRsnInf").isEmpty() || (!own.isEmpty() && Stance.of(status) != Stance.NO);
        String type = (ownType.isEmpty() ? original : named).id("OrgnlMsgNmId");
        return of(said, original, type, hasOwnReason ? said : group, status, SystemVerdict.NO_GROUP);
    }

    private SystemVerdict of(
            Element said, Element original, String type, Element reasons, String status, int groupSize) {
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
                type,
                MessageReader.dayOf(said.text("OrgnlTxRef", "IntrBkSttlmDt")),
                agentsOf(said),
                particulars,
                groupSize,
                "");
    }

    private List<Agent> agentsOf(Element said) {
        var agents = new ArrayList<Agent>();
        RouteTerms.settlingAgent(said, header, "InstgAgt").ifPresent(agents::add);
        RouteTerms.settlingAgent(said, header, "InstdAgt").ifPresent(agents::add);
        return List.copyOf(agents);
    }

    /// One that cannot be read keeps the names that can, since it objects to what they name.
    private SystemVerdict orUnreadable(Element said, boolean isGroup, Supplier<SystemVerdict> read) {
        try {
            return read.get();
        } catch (Invalid fault) {
            String uetr = firstText(said, "OrgnlUETR");
            String message =
                    messageOf(said.at("OrgnlGrpInf").stream().findFirst().orElse(said));
            return new SystemVerdict(
                    firstText(said, "AcctSvcrRef"),
                    message.isEmpty() && groups.size() == 1 ? messageOf(groups.getFirst()) : message,
                    new References(
                            readableId(said, "OrgnlInstrId"),
                            readableId(said, "OrgnlEndToEndId"),
                            readableId(said, "OrgnlTxId"),
                            Vocabulary.isId(uetr) ? uetr.toLowerCase(Locale.ROOT) : ""),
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

    private static String readableId(Element said, String name) {
        try {
            return said.id(name);
        } catch (Invalid _) {
            return "";
        }
    }

    private static int countIn(Element group) {
        String count = group.text("OrgnlNbOfTxs");
        if (!count.isEmpty() && !COUNT.matcher(count).matches())
            throw Pacs008.malformed(null, "OrgnlNbOfTxs is not a number");
        return sizeIn(count);
    }

    /// The largest number, if the text is none.
    private static int sizeIn(String count) {
        return COUNT.matcher(count).matches()
                ? Math.clamp(Long.parseLong(count), 0, Integer.MAX_VALUE)
                : Integer.MAX_VALUE;
    }

    /// How many transactions have such a status by the group's `NbOfTxsPerSts`.
    private static long counted(Element group, Predicate<Stance> isMeant) {
        return group.at("NbOfTxsPerSts").stream()
                .filter(each -> isMeant.test(Stance.of(firstText(each, "DtldSts"))))
                .mapToLong(each -> sizeIn(firstText(each, "DtldNbOfTxs")))
                .sum();
    }

    /// Every row may keep it, so one that is too long to name a message is cut to a length that still is.
    private static String messageOf(Element group) {
        String name = Identity.nameIn(firstText(group, "OrgnlMsgId"));
        return name.substring(0, Math.min(name.length(), LONGER_THAN_ANY_NAME));
    }

    private static String firstText(Element parent, String name) {
        Element first = parent.first(name);
        return first == null ? "" : first.text();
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
        if (said.at("StsRsnInf").isEmpty()) return "";
        boolean hasOneInAnotherShape = said.at("StsRsnInf").stream()
                .flatMap(each -> each.children().stream())
                .anyMatch(each -> !BESIDE_A_REASON.contains(each.name()) && saysAnything(each));
        return hasOneInAnotherShape ? Verdict.SEE_DETAIL : "";
    }

    private static boolean saysAnything(Element element) {
        return !element.text().isEmpty() || element.children().stream().anyMatch(VerdictReader::saysAnything);
    }
}
