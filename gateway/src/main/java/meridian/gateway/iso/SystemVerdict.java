package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// What a bank's own system says, in a pacs.002, of a payment that is offered to it, or of a whole message.
/// Text that it leaves out is empty.
///
/// @param ref its `AcctSvcrRef`
/// @param code the reason that it gives. A rejection always has one
/// @param type its `OrgnlMsgNmId`
/// @param date its `OrgnlTxRef/IntrBkSttlmDt`
/// @param agents its `InstgAgt` and `InstdAgt`, as far as it gives them
/// @param groupSize the most transactions that a group's status speaks for, or [#NO_GROUP]
/// @param fault why it cannot be read, or empty
public record SystemVerdict(
        String ref,
        String messageId,
        References references,
        Stance stance,
        String code,
        String type,
        String date,
        List<Agent> agents,
        Particulars particulars,
        int groupSize,
        String fault) {
    public static final String TYPE = "pacs.002";

    static final int NO_GROUP = -1;

    /// For each report, one for each `TxInfAndSts` and then one for each group's status.
    ///
    /// @throws Invalid if it has neither
    public static List<SystemVerdict> allIn(Element message) {
        String root = Kind.VERDICT.root;
        var verdicts = new ArrayList<SystemVerdict>();
        for (Element report : message.name().equals(root) ? List.of(message) : message.at(root))
            verdicts.addAll(new VerdictReader(report).all());
        if (verdicts.isEmpty()) throw Pacs008.malformed(null, "the pacs.002 has no TxInfAndSts");
        return verdicts;
    }

    public boolean isOfGroup() {
        return groupSize != NO_GROUP;
    }

    /// Equal for all that say the same, whatever reason a rejection gives.
    public SystemVerdict lessItsReason() {
        if (stance != Stance.NO) return this;
        return new SystemVerdict(
                ref, messageId, references, stance, "", type, date, agents, particulars, groupSize, fault);
    }

    /// A yes that gives a reason objects to itself.
    public boolean objects() {
        return stance.objects() || !code.isEmpty();
    }

    /// Whether each agent and the debtor's account, as far as it gives them, are those of an offer. Systems differ
    /// on which of the two banks instructs a verdict, so either may.
    ///
    /// @param router is asked only about what is spelled otherwise than in the offer
    public boolean hasPartiesOf(Route offer, Supplier<Router> router) {
        BiPredicate<Agent, Agent> isSame =
                (one, other) -> one.equals(other) || router.get().isSame(one, other);
        Customer debtor = particulars.debtor();
        Customer creditor = particulars.creditor();
        return agents.stream()
                        .allMatch(each -> each.equals(offer.payeeAgent())
                                || isSame.test(each, offer.payerAgent())
                                || isSame.test(each, offer.payeeAgent()))
                && (debtor.hasNoAgent()
                        || isSame.test(debtor.agent(), offer.debtor().agent())
                        || isSame.test(debtor.agent(), offer.payerAgent()))
                && (creditor.hasNoAgent()
                        || isSame.test(creditor.agent(), offer.creditor().agent())
                        || isSame.test(creditor.agent(), offer.payeeAgent()))
                && (!debtor.hasAccount() || debtor.repeatsAccountOf(offer.debtor()));
    }

    /// The account of this bank that its `CdtrAcct` stands for. Null unless there is exactly one.
    ///
    /// @param shown the one that the offer would credit
    public @Nullable AccountId accountFor(Route offer, @Nullable AccountId shown, int bank, Translator translator) {
        Customer named = particulars.creditor();
        Router router = translator.router();
        AccountId spelled = router.inLedgerSpelling(named.number());
        if (spelled != null && spelled.bank() == bank) return spelled;
        boolean hasAnotherAgent =
                !named.hasNoAgent() && !named.agent().equals(offer.creditor().agent());
        boolean isListedThere = hasAnotherAgent && router.accountOf(named, named.agent(), bank) != null;
        if (shown != null && repeatsAccountOf(offer) && !isListedThere) return shown;
        // With no agent, a number may be the bank's own, or of the agent that the offer has.
        List<AccountId> found = Stream.of(
                        translator.agentOf(bank), offer.creditor().agent())
                .map(agent -> router.accountOf(named, agent, bank))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return found.size() == 1 && found.getFirst().bank() == bank ? found.getFirst() : null;
    }

    public boolean repeatsAccountOf(Route offer) {
        return particulars.creditor().repeatsAccountOf(offer.creditor());
    }

    /// Whether each identifier that it gives, other than a `ref`, is that of an offer.
    public boolean hasIdentifiersOf(Kind kind, String offersMessageId, References offer, String settlementDate) {
        return kind.mayBe(type)
                && (references.uetr().isEmpty() || references.uetr().equalsIgnoreCase(offer.uetr()))
                && agrees(messageId, offersMessageId)
                && haveSameNames(references, offer)
                && (settlementDate.isEmpty() || agrees(date, MessageReader.dayOf(settlementDate)));
    }

    /// As far as the first gives them, and but for the UETR.
    static boolean haveSameNames(References given, References own) {
        return agrees(given.transaction(), own.transaction())
                && agrees(given.instruction(), own.instruction())
                && agrees(given.endToEnd(), own.endToEnd());
    }

    static boolean agrees(String given, String own) {
        return nameIn(given).isEmpty() || nameIn(given).equals(nameIn(own));
    }

    /// An identifier as it is compared. Empty if it only fills the place of one.
    public static String nameIn(String identifier) {
        return Identity.nameIn(identifier);
    }
}
