package meridian.protocol.proof;

import java.util.HexFormat;
import java.util.List;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Consent;
import meridian.protocol.operation.CopyCheck;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import tools.jackson.databind.node.ObjectNode;

/// Writes accounts, amounts and operations as people read them.
///
/// @param banks the banks' names, by index
public record Spelling(List<String> banks, int decimals) {
    public static Spelling of(Genesis genesis, Roster roster) {
        return new Spelling(roster.banks().stream().map(Bank::name).toList(), genesis.decimals());
    }

    /// A declined operation may name a bank that does not exist. That is written `#` and its index.
    public String bank(int index) {
        return index < banks.size() ? banks.get(index) : "#" + index;
    }

    public String account(AccountId account) {
        return account.format(bank(account.bank()));
    }

    public String amount(long minorUnits) {
        return Amount.format(minorUnits, decimals);
    }

    /// Adds the operation's kind, id and fields to an object, and returns that object.
    public ObjectNode put(ObjectNode json, Operation operation) {
        json.put("kind", operation.kind().label()).put("id", operation.id().toString());
        return switch (operation) {
            case Operation.Transfer transfer -> {
                putPayment(json, transfer.from(), transfer.to(), transfer.amount());
                if (transfer.deadlineMs() != Operation.NO_DEADLINE) json.put("deadline_ms", transfer.deadlineMs());
                if (transfer.linked()) json.put("linked", true);
                if (transfer.check() instanceof CopyCheck(long seen, long branch, var match))
                    json.put("seen", seen)
                            .put("branch", HexFormat.of().toHexDigits(branch))
                            .put("match", match.label());
                yield putReference(json, transfer.reference());
            }
            case Operation.Cancel cancel -> putReference(json, cancel.reference());
            case Operation.AccountChange change -> json.put("account", account(change.account()));
            case Operation.Hold hold -> {
                putPayment(json, hold.from(), hold.to(), hold.amount()).put("expires_ms", hold.expiresMs());
                yield putReference(json, hold.reference());
            }
            case Operation.HoldDecision decision ->
                putReference(
                        putPayment(json, decision.from(), decision.to(), decision.amount())
                                .put("hold", decision.holdId().toString()),
                        decision.reference());
            case Operation.Funding funding -> {
                json.put("account", account(funding.account())).put("amount", amount(funding.amount()));
                Consent consent = funding.consent();
                if (consent != null)
                    json.put("expires_ms", consent.expiresMs())
                            .put("signature", consent.signature().toString());
                yield putReference(json, funding.reference());
            }
            case Operation.CloseDay close -> json.put("day", close.day());
        };
    }

    private ObjectNode putPayment(ObjectNode json, AccountId from, AccountId to, long minorUnits) {
        return json.put("from", account(from)).put("to", account(to)).put("amount", amount(minorUnits));
    }

    private static ObjectNode putReference(ObjectNode json, Reference reference) {
        return reference.isEmpty() ? json : json.put("reference", reference.hex());
    }
}
