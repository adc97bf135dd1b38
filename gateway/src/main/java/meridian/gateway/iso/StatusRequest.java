package meridian.gateway.iso;

import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.gateway.iso.Message.References;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// One transaction of a pacs.028.
///
/// @param asked its `InstdAgt`, which may be empty
/// @param amount what it quotes as the original's, or null
public record StatusRequest(
        Original original, Agent asked, @Nullable BigDecimal amount) {
    /// Pending: this bank has not used the id. The payment may be under way, or may never have been sent.
    private static final String NOT_SETTLED = "not_settled";
    /// Pending: likewise, or it has a UETR that the request leaves out, and may be paid.
    private static final String UNKNOWN_WITHOUT_UETR = "unknown_without_uetr";
    /// Pending: the id has been used for another amount than the one that is quoted.
    private static final String OTHER_AMOUNT = "other_amount";

    private static final int MAX_AMOUNT_LENGTH = 40;

    /// One for each `TxInf`.
    ///
    /// @param bank the name of the one that asks
    /// @throws Invalid naming the cause
    public static List<StatusRequest> allIn(Element message, String bank) {
        if (message.at("TxInf").isEmpty()) throw Pacs008.malformed(null, "the pacs.028 has no TxInf");
        List<Element> group = message.at("OrgnlGrpInf");
        Agent asking =
                RouteTerms.agentAt(message, "GrpHdr", "InstgAgt").orElse(new Agent("", AgentKey.NAMED + bank, ""));
        Agent asked = RouteTerms.agentAt(message, "GrpHdr", "InstdAgt").orElse(new Agent("", "", ""));
        return message.at("TxInf").stream()
                .map(each -> new StatusRequest(
                        Original.in(
                                each,
                                group,
                                RouteTerms.agentAt(each, "InstgAgt").orElse(asking)),
                        RouteTerms.agentAt(each, "InstdAgt").orElse(asked),
                        amountIn(each.text("OrgnlTxRef", "IntrBkSttlmAmt"))))
                .toList();
    }

    private static @Nullable BigDecimal amountIn(String text) {
        if (text.isEmpty()) return null;
        if (text.length() <= MAX_AMOUNT_LENGTH && MessageReader.isDecimal(text)) return new BigDecimal(text);
        throw Pacs008.malformed(null, "OrgnlTxRef/IntrBkSttlmAmt is not a plain number such as 1250.00");
    }

    /// The ids that it may mean. A return is quoted as its report has it.
    ///
    /// @throws Invalid if it names nothing
    public List<UUID> ids(Roster founders) {
        References quoted = original.references();
        if (!original.type().startsWith(Kind.RETURN.type())) return original.ids(founders);
        if (quoted.uetr().isEmpty())
            throw Pacs008.malformed(null, "a return is asked for with its payment's OrgnlUETR; or send it again");
        String name = quoted.transaction().isEmpty() ? quoted.instruction() : quoted.transaction();
        return List.of(
                original.idOfReturn(name, original.messageId(), founders),
                original.idOfReturn("", original.messageId(), founders));
    }

    /// Whether the payment may have a UETR, and so another id than those that are quoted.
    public boolean mayLackUetr() {
        return original.references().uetr().isEmpty()
                && original.placeInLedger().isEmpty();
    }

    /// By what this bank's id holds.
    public Pacs002.Entry answer(Stored stored, SaltKeys keys, Genesis genesis) {
        Answer outcome = stored.outcome();
        Verdict verdict = switch (stored.operation()) {
            case Operation.Transfer _ -> Verdict.of(outcome);
            case Operation.Cancel cancel
            when stored.pointsTo() == null && !Seal.onlyHeldAPlace(cancel.reference()) ->
                Verdict.of(Answer.uncertified(Status.CANCELLED, keys.reasonIn(cancel.reference())));
            default -> Verdict.pending(Settlement.CONTENT_NOT_COMPARED);
        };
        long moved = stored.operation() instanceof Operation.Transfer transfer ? transfer.amount() : 0;
        return answer(stored.id(), verdict, moved, stored.place(), genesis);
    }

    /// By what any bank's id holds.
    ///
    /// @param moved the amount of the transfer under that id, or 0 if there is none
    public Pacs002.Entry answer(UUID id, Verdict verdict, long moved, Original.Place place, Genesis genesis) {
        boolean isOther =
                amount != null && moved > 0 && amount.compareTo(BigDecimal.valueOf(moved, genesis.decimals())) != 0;
        return entry(id, isOther && !verdict.isRejection() ? Verdict.pending(OTHER_AMOUNT) : verdict, place);
    }

    public Pacs002.Entry unsettled(@Nullable UUID id) {
        return entry(id, Verdict.pending(mayLackUetr() ? UNKNOWN_WITHOUT_UETR : NOT_SETTLED), new Original.Place(0, 0));
    }

    public Pacs002.Entry ambiguous(UUID id) {
        return entry(id, Verdict.pending(Obstacle.AMBIGUOUS_ORIGINAL.label()), new Original.Place(0, 0));
    }

    private Pacs002.Entry entry(@Nullable UUID id, Verdict verdict, Original.Place place) {
        return new Pacs002.Entry(
                id,
                original.messageId(),
                original.type().isEmpty() ? Kind.PAYMENT.type() : original.type(),
                original.references(),
                verdict,
                List.of(),
                "",
                place.height(),
                place.index(),
                "",
                "");
    }
}
