package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Collects the elements of one message that make a [Route]. Unlike a [Field], none of them can make a message
/// malformed: earlier releases paid messages without reading them, and those must still get their status. One that is
/// too long, or given twice with two values, becomes a text that names nothing.
final class RouteTerms {
    static final String UNREADABLE = "(unreadable)";
    private static final String NOT_PROVIDED = "NOTPROVIDED";
    private static final String COVERED = "COVE";
    private static final String NOT_URGENT = "NURG";
    private static final int MAX_LENGTH = 256;

    /// Some communities add a code of their own to SCT Inst's, as in `INSTNT01`.
    private static final Pattern INSTANT = Pattern.compile("INST([A-Z]{2}[0-9]{2})?", Pattern.CASE_INSENSITIVE);

    /// The place of one element's text.
    record Term(int slot) {}

    private static final Map<String, Term> BY_PATH = new HashMap<>();

    private record AgentTerms(
            Term bic,
            Term system,
            Term member,
            Term scheme,
            Term other,
            Term lei,
            Term name,
            Term branch,
            Term branchLei,
            Term branchName) {
        static AgentTerms at(String agent) {
            String id = agent + "/FinInstnId/";
            return new AgentTerms(
                    term(id + "BICFI", id + "BIC"),
                    coded(id + "ClrSysMmbId/ClrSysId"),
                    term(id + "ClrSysMmbId/MmbId"),
                    coded(id + "Othr/SchmeNm"),
                    term(id + "Othr/Id"),
                    term(id + "LEI"),
                    term(id + "Nm"),
                    term(agent + "/BrnchId/Id"),
                    term(agent + "/BrnchId/LEI"),
                    term(agent + "/BrnchId/Nm"));
        }
    }

    private record AccountTerms(Term issuer, Term scheme, Term type) {
        static AccountTerms at(String account) {
            return new AccountTerms(
                    term(account + "/Id/Othr/Issr"), coded(account + "/Id/Othr/SchmeNm"), coded(account + "/Tp"));
        }
    }

    private static final Term METHOD = term("GrpHdr/SttlmInf/SttlmMtd");
    private static final Term GROUP_INSTRUMENT = coded("GrpHdr/PmtTpInf/LclInstrm");
    private static final Term GROUP_LEVEL = term("GrpHdr/PmtTpInf/SvcLvl/Cd");
    private static final AgentTerms GROUP_INSTRUCTING = AgentTerms.at("GrpHdr/InstgAgt");
    private static final AgentTerms GROUP_INSTRUCTED = AgentTerms.at("GrpHdr/InstdAgt");
    private static final int FIRST_OF_TRANSACTION = BY_PATH.size();
    private static final Term INSTRUMENT = coded("CdtTrfTxInf/PmtTpInf/LclInstrm");
    private static final Term LEVEL = term("CdtTrfTxInf/PmtTpInf/SvcLvl/Cd");
    private static final Term ACCEPTED = term("CdtTrfTxInf/AccptncDtTm", "CdtTrfTxInf/AddtlDtTm/AccptncDtTm");
    private static final AgentTerms INSTRUCTING = AgentTerms.at("CdtTrfTxInf/InstgAgt");
    private static final AgentTerms INSTRUCTED = AgentTerms.at("CdtTrfTxInf/InstdAgt");
    private static final AgentTerms DEBTOR_AGENT = AgentTerms.at("CdtTrfTxInf/DbtrAgt");
    private static final AgentTerms CREDITOR_AGENT = AgentTerms.at("CdtTrfTxInf/CdtrAgt");
    private static final AccountTerms DEBTOR_ACCOUNT = AccountTerms.at("CdtTrfTxInf/DbtrAcct");
    private static final AccountTerms CREDITOR_ACCOUNT = AccountTerms.at("CdtTrfTxInf/CdtrAcct");

    /// What a message gives that leaves a customer out.
    private static final Customer NOBODY = new RouteTerms().customer("", "", CREDITOR_AGENT, CREDITOR_ACCOUNT);

    private final String[] texts = new String[BY_PATH.size()];

    /// A file of a million transactions has few agents. Null until the first transaction has been taken.
    private @Nullable Map<Agent, Agent> agents;

    RouteTerms() {
        Arrays.fill(texts, "");
    }

    private static Term term(String... paths) {
        var term = new Term(BY_PATH.size());
        for (String path : paths) BY_PATH.put(path, term);
        return term;
    }

    private static Term coded(String choice) {
        return term(choice + "/Cd", choice + "/Prtry");
    }

    static void forEachPath(BiConsumer<String, Term> visitor) {
        BY_PATH.forEach(visitor);
    }

    /// The agent at this path of any message, if one is given.
    static Optional<Agent> agentAt(Element parent, String... path) {
        List<Element> given = parent.at(path);
        if (given.isEmpty()) return Optional.empty();
        var terms = new RouteTerms();
        for (Element agent : given) terms.keepAll(agent, "GrpHdr/InstgAgt");
        return terms.isAbsent(GROUP_INSTRUCTING) ? Optional.empty() : Optional.of(terms.agent(GROUP_INSTRUCTING));
    }

    /// The `InstgAgt` or `InstdAgt` of a transaction, or else of its message's header.
    static Optional<Agent> settlingAgent(Element transaction, Element message, String role) {
        return agentAt(transaction, role).or(() -> agentAt(message, "GrpHdr", role));
    }

    /// A customer as a part of any message gives it.
    ///
    /// @param part such as `OrgnlTxRef`
    /// @param role `Dbtr` or `Cdtr`
    static Customer customerAt(Element transaction, String part, String role) {
        if (transaction.at(part).isEmpty()) return NOBODY;
        var terms = new RouteTerms();
        List<Element> agents = transaction.at(part, role + "Agt");
        // A bank that is itself the party stands in for a missing agent, as in a pacs.009.
        for (Element agent : agents.isEmpty() ? transaction.at(part, role, "Agt") : agents)
            terms.keepAll(agent, "CdtTrfTxInf/CdtrAgt");
        List<Element> accounts = transaction.at(part, role + "Acct");
        for (Element account : accounts) terms.keepAll(account, "CdtTrfTxInf/CdtrAcct");
        List<Element> ibans = transaction.at(part, role + "Acct", "Id", "IBAN");
        List<Element> numbers = transaction.at(part, role + "Acct", "Id", "Othr", "Id");
        String iban = ibans.isEmpty() ? "" : ibans.getFirst().text();
        String number = numbers.isEmpty() ? "" : numbers.getFirst().text();
        boolean isClear = accounts.isEmpty() || (ibans.size() + numbers.size() == 1 && !(iban + number).isEmpty());
        return isClear
                ? terms.customer(iban, number.equals(NOT_PROVIDED) ? "" : number, CREDITOR_AGENT, CREDITOR_ACCOUNT)
                : terms.customer("", UNREADABLE, CREDITOR_AGENT, CREDITOR_ACCOUNT);
    }

    private void keepAll(Element element, String path) {
        Term term = BY_PATH.get(path);
        if (term != null) keep(term, Content.normalised(element.text()));
        if (path.length() > MAX_LENGTH) return;
        for (Element child : element.children()) keepAll(child, path + "/" + child.name());
    }

    void keep(Term term, String normalised) {
        String text = normalised.length() > MAX_LENGTH ? UNREADABLE : normalised;
        if (text.isEmpty()) return;
        // A payment may have several service levels.
        if (term.slot == LEVEL.slot || term.slot == GROUP_LEVEL.slot)
            texts[term.slot] = text(term).equals(NOT_URGENT) ? NOT_URGENT : text;
        else texts[term.slot] = text(term).isEmpty() || text(term).equals(text) ? text : UNREADABLE;
    }

    /// Of the transaction that has just been read, whose terms it then forgets.
    Route take(Function<Field, String> fields) {
        Customer payer = customer(
                fields.apply(Field.DEBTOR_IBAN), fields.apply(Field.DEBTOR_ACCOUNT), DEBTOR_AGENT, DEBTOR_ACCOUNT);
        Customer payee = customer(
                fields.apply(Field.CREDITOR_IBAN),
                fields.apply(Field.CREDITOR_ACCOUNT),
                CREDITOR_AGENT,
                CREDITOR_ACCOUNT);
        String instrument = either(INSTRUMENT, GROUP_INSTRUMENT);
        boolean isInstant = !instrument.isEmpty()
                && (instrument.equals("INST") || INSTANT.matcher(instrument).matches());
        var route = new Route(
                payer,
                payee,
                settling(INSTRUCTING, GROUP_INSTRUCTING, payer),
                settling(INSTRUCTED, GROUP_INSTRUCTED, payee),
                text(METHOD).equalsIgnoreCase(COVERED),
                isInstant ? text(ACCEPTED) : "",
                isInstant ? Route.Haste.INSTANT : haste());
        if (agents == null) agents = new HashMap<>();
        Arrays.fill(texts, FIRST_OF_TRANSACTION, texts.length, "");
        return route;
    }

    private Route.Haste haste() {
        String level = either(LEVEL, GROUP_LEVEL);
        return level.equals(NOT_URGENT) ? Route.Haste.NOT_URGENT : Route.Haste.UNMARKED;
    }

    private Agent settling(AgentTerms own, AgentTerms group, Customer customer) {
        if (!isAbsent(own)) return agent(own);
        return isAbsent(group) ? customer.agent() : agent(group);
    }

    /// An agent with only a name or an LEI is given, though nothing here can tell which bank it is.
    private boolean isAbsent(AgentTerms terms) {
        return (text(terms.other).isEmpty() || text(terms.other).equals(NOT_PROVIDED))
                && either(terms.bic, terms.member).isEmpty()
                && either(terms.lei, terms.name).isEmpty();
    }

    private Agent agent(AgentTerms terms) {
        var agent = new Agent(
                text(terms.bic), text(terms.system), text(terms.member), text(terms.scheme), text(terms.other));
        return agents == null ? agent : agents.computeIfAbsent(agent, _ -> agent);
    }

    private Customer customer(String iban, String number, AgentTerms agent, AccountTerms account) {
        return new Customer(agent(agent), isAbsent(agent), iban, number, qualifiers(agent, account));
    }

    private List<String> qualifiers(AgentTerms agent, AccountTerms account) {
        String branch = text(agent.branch).isEmpty() ? either(agent.branchLei, agent.branchName) : text(agent.branch);
        if (branch.isEmpty()
                && either(account.issuer, account.scheme).isEmpty()
                && text(account.type).isEmpty()) return Qualifier.NONE;
        var qualifiers = new ArrayList<String>();
        for (Qualifier qualifier : Qualifier.values()) {
            qualifiers.add(qualifier.normalised(
                    switch (qualifier) {
                        case BRANCH -> branch;
                        case ISSUER -> text(account.issuer);
                        case SCHEME -> text(account.scheme);
                        case ACCOUNT_TYPE -> text(account.type);
                    }));
        }
        return qualifiers.equals(Qualifier.NONE) ? Qualifier.NONE : qualifiers;
    }

    private String either(Term first, Term otherwise) {
        return texts[first.slot].isEmpty() ? texts[otherwise.slot] : texts[first.slot];
    }

    private String text(Term term) {
        return texts[term.slot];
    }
}
