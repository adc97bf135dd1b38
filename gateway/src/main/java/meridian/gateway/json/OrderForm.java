package meridian.gateway.json;

import java.util.List;
import java.util.function.BiFunction;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;

/// How one kind of operation is written in JSON.
///
/// @param fields all that it may have
/// @param reader throws [Invalid] for what it cannot take
public record OrderForm(List<String> fields, BiFunction<Fields, Vocabulary, Operation> reader) {
    public static final OrderForm TRANSFER = new OrderForm(
            List.of("id", "from", "to", "amount", "deadline_ms", "reference", "linked"), OrderForm::transfer);

    private static Operation transfer(Fields fields, Vocabulary vocabulary) {
        return new Operation.Transfer(
                Vocabulary.newId(fields.text("id")),
                vocabulary.ownAccount(fields.text("from")),
                vocabulary.account(fields.text("to")),
                vocabulary.amount(fields.text("amount")),
                fields.has("deadline_ms") ? fields.number("deadline_ms") : Operation.NO_DEADLINE,
                reference(fields),
                fields.flag("linked"));
    }

    /// The optional field `reference`, in hexadecimal.
    public static Reference reference(Fields fields) {
        if (!fields.has("reference")) return Reference.NONE;
        try {
            return Reference.plain(fields.text("reference"));
        } catch (IllegalArgumentException _) {
            throw new Invalid("invalid_reference", "a reference is up to 32 bytes in hexadecimal");
        }
    }
}
