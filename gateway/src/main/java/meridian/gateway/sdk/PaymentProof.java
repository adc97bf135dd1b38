package meridian.gateway.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.protocol.wire.MalformedException.require;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import meridian.gateway.exchange.SignedVerdict;
import meridian.gateway.exchange.Ticket;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.Router;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.SealedTransaction;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.json.Invalid;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.RosterProof;
import meridian.protocol.proof.Verified;
import meridian.protocol.proof.Verifier;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// What a file proves of one transaction: its final status at the bank that the receipt names, and what the
/// payee's bank said. The file only bundles parts that each carry their own proof, so anyone can put it together.
///
/// @param status without its code if the payee rejected it and the file lacks the verdict, since the ledger hides that
/// @param word null unless the file has the payee's signed verdict
public record PaymentProof(Verdict status, Receipt receipt, SignedVerdict.@Nullable Word word) {
    public static final String FORMAT = "meridian-payment/1";

    private static final String BY_PAYEE = "rejected_by_payee";

    static ObjectNode file(String message, String salt, JsonNode receipt) {
        return Json.object()
                .put("format", FORMAT)
                .put("message", message)
                .put("salt", salt)
                .set("receipt", receipt);
    }

    /// Unless its key has been replaced by now, when it would only spoil the file.
    static void addVerdict(ObjectNode file, String verdict, JsonNode roster) {
        if (isOwnKey(verdictIn(verdict).stamp(), Roster.read(new Reader(Json.hex(roster, "proof")))))
            file.put("verdict", verdict).set("roster", roster);
    }

    private static boolean isOwnKey(SignedVerdict.Stamp stamp, Roster roster) {
        int payee = stamp.root().payee();
        return roster.hasBank(payee) && roster.bank(payee).paymentKeys().contains(stamp.key());
    }

    private static SignedVerdict verdictIn(String text) {
        try {
            return Reader.decode(Base64.getDecoder().decode(text), SignedVerdict::read);
        } catch (IllegalArgumentException _) {
            throw new MalformedException("the verdict is not in Base64");
        }
    }

    /// Whether it is a pacs.008, a pacs.009 or a pacs.004.
    public static boolean movesMoney(Posted posted) {
        return List.of(Kind.PAYMENT, Kind.BANK_TRANSFER, Kind.RETURN).contains(posted.kind());
    }

    /// Uses no network.
    ///
    /// @param directory a `directory.csv`, which need not exist. It can only show whose the credited account is
    /// @throws MalformedException with the reason, if any part proves nothing or belongs to another payment
    public static Verified<PaymentProof> verify(JsonNode file, Verifier verifier, Path directory) {
        Json.requireFormat(file, FORMAT);
        Json.allowOnly(file, "format", "message", "salt", "receipt", "verdict", "roster");
        require(file.has("verdict") == file.has("roster"), "a verdict goes with the proof of a roster");
        Genesis genesis = verifier.genesis();
        JsonNode shown = Json.child(file, "receipt");
        Verified<Receipt> proven = verifier.receipt(shown);
        Receipt receipt = proven.value();
        // A receipt that passes has these names only with their proof.
        List<String> banks =
                shown.path("banks").valueStream().map(JsonNode::asString).toList();
        var router = new Router(Directory.forReceipt(directory, genesis.roster(), banks), genesis.currency());
        Payment payment = transactionIn(file, receipt, router.directory(), genesis);
        Seal seal = sealOf(payment, receipt, file);

        boolean isPaid = isPaid(receipt);
        Verdict status = isPaid ? Verdict.PAID : Verdict.ofUnpaid(receipt, seal);
        String payer = Json.text(shown, "bank");
        var lines = new ArrayList<String>();
        SignedVerdict.Word word = null;
        if (file.has("verdict")) {
            var ref = Ticket.Ref.of(
                    receipt.proof().bank(),
                    receipt.operation().id(),
                    seal.reference(),
                    payment.instruction().amount());
            word = checkVerdict(file, verifier, receipt, ref, lines);
        }
        if (status.detail().equals(BY_PAYEE)) status = Verdict.rejected(word == null ? "" : word.code(), BY_PAYEE);
        lines.addFirst(
                isPaid
                        ? "ACSC: " + payer + " has paid this message"
                        : "%s (%s): %s has not paid this message, and has used up its id"
                                .formatted(("RJCT " + status.code()).strip(), status.detail(), payer));
        lines.add(proven.statement());
        if (receipt.operation() instanceof Operation.Transfer transfer && isPaid) {
            Route route = payment.transaction().route();
            int named = router.bankOf(route.payeeAgent());
            require(
                    named < 0 || named == transfer.to().bank(),
                    "the money went to another bank than the message names, by the directory as it is now");
            if (!payment.message().version().startsWith("pacs.004")
                    && router.compare(route.creditor(), route.payeeAgent(), transfer.to()) != Router.Match.SAME)
                lines.add("the directory does not show " + Json.text(shown, "to")
                        + " as the creditor's account; check that it is");
        }
        return new Verified<>(new PaymentProof(status, receipt, word), String.join("\n", lines));
    }

    private static boolean isPaid(Receipt receipt) {
        return receipt.operation() instanceof Operation.Transfer && receipt.outcome() == Outcome.APPLIED;
    }

    private static Payment transactionIn(JsonNode file, Receipt receipt, Directory directory, Genesis genesis) {
        var translator = new Translator(directory, Payers.of(genesis), Route.INSTANT_LIMIT, Long.MAX_VALUE);
        try {
            byte[] message = Json.text(file, "message").getBytes(UTF_8);
            Posted posted = Pacs008.readAndKeep(message, null, Short.MAX_VALUE);
            require(movesMoney(posted), "its message moves no money");
            List<Payment> payments =
                    translator.translate(posted.recast().document().messages());
            require(payments.size() == 1, "its message must have one transaction");
            Identity identity = payments.getFirst().instruction().identity();
            UUID id = receipt.operation().id();
            // It may have been paid under a kindred id, but only the use of its own keeps it from being paid.
            Return returned = posted.kind() == Kind.RETURN
                    ? Return.allIn(posted.recast(), genesis.roster()).getFirst()
                    : null;
            boolean isItsId = returned != null
                    ? id.equals(returned.id()) || (isPaid(receipt) && !returned.showsItsId())
                    : isPaid(receipt) ? identity.mayHave(id) : id.equals(identity.id(genesis.roster()));
            boolean isAnnouncement = !isPaid(receipt)
                    && payments.getFirst().transaction().route().settlesElsewhere()
                    && id.equals(identity.announcementId());
            require(isItsId || (isAnnouncement && returned == null), "the receipt is of another id than the message's");
            return payments.getFirst();
        } catch (Invalid refusal) {
            throw new MalformedException("its message cannot be read: " + refusal.explanation());
        }
    }

    /// A bank's own cancel has no seal, so there only the id binds the message.
    private static Seal sealOf(Payment payment, Receipt receipt, JsonNode file) {
        Operation operation = receipt.operation();
        var stored = switch (operation) {
            case Operation.Transfer transfer -> {
                // The payer's bank made the seal, and could have put it on any transfer.
                require(transfer.amount() == payment.instruction().amount(), "the message has another amount");
                yield transfer.reference();
            }
            case Operation.Cancel cancel -> cancel.reference();
            default -> throw new MalformedException("the receipt is of neither a transfer nor a cancel");
        };
        if (operation instanceof Operation.Cancel && stored.isEmpty()) return new Seal(stored, "", 0);
        byte[] salt = Json.parsed(file, "salt", hex -> Bytes.fromHex(hex, Seal.SALT_BYTES))
                .array();
        return SealedTransaction.among(List.of(payment), stored, salt, operation instanceof Operation.Transfer)
                .seal();
    }

    /// A roster from before the payment could hold a key that was revoked by then.
    private static SignedVerdict.Word checkVerdict(
            JsonNode file, Verifier verifier, Receipt receipt, Ticket.Ref ref, List<String> lines) {
        SignedVerdict verdict = verdictIn(Json.text(file, "verdict"));
        SignedVerdict.Word word = verdict.word();
        require(word.ref().equals(ref), "the verdict is on another payment");
        require(
                verdict.isUnderItsStamp()
                        && verdict.stamp().isValid(verifier.epochs().domain()),
                "the verdict's signature is false");
        RosterProof proof =
                RosterProof.verify(Json.child(file, "roster"), verifier).value();
        require(proof.height() >= receipt.height(), "the roster is older than the receipt");
        Roster roster = proof.roster();
        int payee = verdict.stamp().root().payee();
        require(isOwnKey(verdict.stamp(), roster), "the verdict's key is not its bank's in this roster");
        var account = new AccountId(payee, word.account());
        if (receipt.operation() instanceof Operation.Transfer transfer)
            require(word.accepts() && transfer.to().equals(account), "the transfer is not what the verdict accepts");
        String name = roster.bank(payee).name();
        lines.add("%s %s, signed with its payment key of height %d"
                .formatted(
                        name,
                        word.accepts() ? "accepted it for " + account.format(name) : "rejected it with " + word.code(),
                        proof.height()));
        return word;
    }
}
