package meridian.gateway.json;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import meridian.protocol.crypto.Signature;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Consent;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// Any kind of operation in JSON, spelled as its receipt spells it.
public final class OperationForm {
    private static final List<String> FIELDS = List.of(
            "kind",
            "id",
            "from",
            "to",
            "amount",
            "deadline_ms",
            "reference",
            "linked",
            "account",
            "expires_ms",
            "hold",
            "day",
            "signature");

    public static final OrderForm ANY = new OrderForm(FIELDS, OperationForm::read);

    private static final Map<String, Kind> KINDS =
            Arrays.stream(Kind.values()).collect(Collectors.toUnmodifiableMap(Kind::label, kind -> kind));

    private OperationForm() {}

    private static Operation read(Fields fields, Vocabulary words) {
        Kind kind = KINDS.get(fields.text("kind"));
        if (kind == null) {
            throw new Invalid(
                    "unknown_kind",
                    "'kind' is one of "
                            + Arrays.stream(Kind.values()).map(Kind::label).toList());
        }
        List<String> own = fieldsOf(kind);
        for (String name : FIELDS.subList(2, FIELDS.size())) {
            if (fields.has(name) && !own.contains(name)) {
                throw new Invalid("unknown_field", "'" + name + "' does not belong to " + kind.label());
            }
        }
        UUID id = kind == Kind.CANCEL ? Vocabulary.id(fields.text("id")) : Vocabulary.newId(fields.text("id"));
        return switch (kind) {
            case TRANSFER -> OrderForm.TRANSFER.reader().apply(fields, words);
            case CANCEL -> new Operation.Cancel(id);
            case OPEN, FREEZE, UNFREEZE, CLOSE ->
                new Operation.AccountChange(kind, id, words.ownAccount(fields.text("account")));
            case HOLD -> hold(id, fields, words);
            case POST_HOLD, VOID_HOLD -> decision(kind, id, fields, words);
            case APPROVE_ISSUE, APPROVE_REDEEM ->
                funding(kind, id, words.account(fields.text("account")), fields, words);
            case ISSUE, REDEEM -> funding(kind, id, words.ownAccount(fields.text("account")), fields, words);
            case CLOSE_DAY -> new Operation.CloseDay(id, fields.number("day"));
        };
    }

    /// Beside `kind` and `id`.
    private static List<String> fieldsOf(Kind kind) {
        return switch (kind) {
            case TRANSFER -> OrderForm.TRANSFER.fields();
            case CANCEL -> List.of();
            case OPEN, FREEZE, UNFREEZE, CLOSE -> List.of("account");
            case HOLD -> List.of("from", "to", "amount", "expires_ms", "reference");
            case POST_HOLD, VOID_HOLD -> List.of("hold", "from", "to", "amount", "reference");
            case APPROVE_ISSUE, APPROVE_REDEEM -> List.of("account", "amount", "reference", "expires_ms", "signature");
            case ISSUE, REDEEM -> List.of("account", "amount", "reference");
            case CLOSE_DAY -> List.of("day");
        };
    }

    private static Operation hold(UUID id, Fields fields, Vocabulary words) {
        return new Operation.Hold(
                id,
                words.ownAccount(fields.text("from")),
                words.account(fields.text("to")),
                words.amount(fields.text("amount")),
                fields.number("expires_ms"),
                OrderForm.reference(fields));
    }

    private static Operation decision(Kind kind, UUID id, Fields fields, Vocabulary words) {
        return new Operation.HoldDecision(
                kind,
                id,
                Vocabulary.id(fields.text("hold")),
                words.account(fields.text("from")),
                words.ownAccount(fields.text("to")),
                words.amount(fields.text("amount")),
                OrderForm.reference(fields));
    }

    private static Operation funding(Kind kind, UUID id, AccountId account, Fields fields, Vocabulary words) {
        Reference reference = OrderForm.reference(fields);
        if (reference.isEmpty()) throw new Invalid("missing_field", "'reference' must name the outside settlement");
        return new Operation.Funding(
                kind, id, account, words.amount(fields.text("amount")), reference, consent(fields));
    }

    /// The ledger decides whether an approval needs one, since version 1 of its rules does not.
    private static @Nullable Consent consent(Fields fields) {
        if (!fields.has("signature") && !fields.has("expires_ms")) return null;
        try {
            return new Consent(fields.number("expires_ms"), Signature.fromHex(fields.text("signature")));
        } catch (MalformedException _) {
            throw new Invalid("invalid_signature", "'signature' is 64 bytes in hexadecimal");
        }
    }
}
