package meridian.gateway.sdk;

import static meridian.protocol.wire.MalformedException.require;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Finality;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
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
/// @param status without its code if the payee rejected it and the file lacks the verdict, since the ledger hides
///     that. It is `PDNG` if the file has no salt and the id has paid the message's amount
/// @param word null unless the file has the payee's signed verdict, and a payment was made in its time
public record PaymentProof(Verdict status, Receipt receipt, SignedVerdict.@Nullable Word word) {
    public static final String FORMAT = "meridian-payment/1";

    private static final String BY_PAYEE = "rejected_by_payee";

    static ObjectNode file(String message, String salt, JsonNode receipt) {
        return Json.object()
                .put("format", FORMAT)
                .put(
                        "message",
                        ProvenMessage.provable(
                                message, receipt.path("status").asString("").equals("applied")))
                .put("salt", salt)
                .set("receipt", receipt);
    }

    /// The payee's. It has no salt if the offer's id went to something else, and so claims only that.
    static ObjectNode fileOfOffer(InboxMessage offer, InboxMessage outcome, JsonNode receipt) {
        byte[] stored = Seal.untagged(
                Reference.of(HexFormat.of().parseHex(receipt.path("reference").asString(""))));
        String kind = Json.text(receipt, "kind");
        boolean isItsOwn = Arrays.equals(
                        stored, Seal.untagged(Ticket.parse(offer.text("ticket")).seal()))
                && !outcome.text("reason").equals(Fate.UNDER_ANOTHER_REF)
                && (kind.equals("cancel")
                        || (kind.equals("transfer")
                                && Json.text(receipt, "amount").equals(offer.text("amount"))));
        return file(offer.xml(), isItsOwn ? offer.text("salt") : "", receipt);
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

    /// Of two files for one id, the one with the higher number proves more. A salt ties the receipt to the message,
    /// and a verdict adds the payee's word.
    public static int weightOf(JsonNode file) {
        return file.has("verdict") ? 2 : file.path("salt").asString("").isEmpty() ? 0 : 1;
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
        Json.allowOnly(file, "format", "message", "salt", "receipt", "pointer", "verdict", "roster");
        require(file.has("verdict") == file.has("roster"), "a verdict goes with the proof of a roster");
        Genesis genesis = verifier.genesis();
        JsonNode shown = Json.child(file, "receipt");
        Verified<Receipt> proven = verifier.receipt(shown);
        Receipt receipt = proven.value();
        // A receipt that passes has these names only with their proof.
        List<String> banks =
                shown.path("banks").valueStream().map(JsonNode::asString).toList();
        Directory listed = Directory.forReceipt(directory, genesis.roster(), banks);
        var shownMessage = ProvenMessage.read(Json.text(file, "message"), listed, genesis);
        String salt = file.path("salt").asString("");
        shownMessage.requireItsId(
                receipt,
                !salt.isEmpty(),
                file.has("pointer")
                        ? verifier.receipt(Json.child(file, "pointer")).value()
                        : null);
        Seal seal = salt.isEmpty()
                ? null
                : shownMessage.sealIn(receipt, Json.parsed(file, "salt", hex -> Bytes.fromHex(hex, Seal.SALT_BYTES)));
        Verdict status = shownMessage.statusBy(receipt, seal);
        var lines = new ArrayList<String>();
        SignedVerdict verdict = null;
        if (file.has("verdict")) {
            if (seal == null) throw new MalformedException("a verdict goes with a salt");
            verdict = verdictIn(Json.text(file, "verdict"));
            Ticket.Ref ref = verdict.word().ref();
            require(
                    ref.isOf(receipt.proof().bank(), receipt.operation().id(), seal.reference(), shownMessage.amount()),
                    "the verdict is on another payment");
            checkVerdict(verdict, file, verifier, receipt, lines);
            require(
                    !(status.detail().equals(BY_PAYEE) && verdict.word().accepts()),
                    "the verdict is not the rejection that the cancel follows");
        }
        SignedVerdict.Word word = verdict == null ? null : verdict.word();
        if (status.detail().equals(BY_PAYEE)) status = Verdict.rejected(word == null ? "" : word.code(), BY_PAYEE);
        // Another of the payer's gateways may have heard a later acceptance, so the file is not false.
        if (word != null && status.equals(Verdict.PAID) && isAfter(receipt, word.payByMs())) {
            lines.add("that acceptance had ended by the time of the transfer, so the file shows no consent to it");
            word = null;
        }
        lines.addFirst(headline(status, Json.text(shown, "bank")));
        lines.add(proven.statement());
        if (status.isRejection()
                && !Finality.of(receipt.operation(), status, false).verdict().isRejection())
            lines.add("a copy with another id may have paid, so its payer must not refund on this file alone");
        lines.addAll(shownMessage.caveats(
                receipt.proof().bank(),
                status.equals(Verdict.PAID) ? receipt : null,
                seal,
                verdict,
                shown.path("to").asString("")));
        return new Verified<>(new PaymentProof(status, receipt, word), String.join("\n", lines));
    }

    private static boolean isAfter(Receipt paid, long timeMs) {
        return paid.anchor().commit().timeMillis() > timeMs
                && paid.operation() instanceof Operation.Transfer transfer
                && transfer.deadlineMs() > timeMs;
    }

    private static String headline(Verdict status, String payer) {
        if (status.equals(Verdict.PAID)) return "ACSC: " + payer + " has paid this message";
        if (!status.isRejection())
            return payer
                    + " has used up this message's id on its amount; with no salt, the file does not show whether that was for this message";
        return "%s (%s): %s has not paid this message, and has used up its id"
                .formatted(("RJCT " + status.code()).strip(), status.detail(), payer);
    }

    /// A roster from before the payment could hold a key that was revoked by then.
    private static void checkVerdict(
            SignedVerdict verdict, JsonNode file, Verifier verifier, Receipt receipt, List<String> lines) {
        SignedVerdict.Word word = verdict.word();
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
        AccountId account = verdict.account();
        if (receipt.operation() instanceof Operation.Transfer transfer)
            require(
                    word.accepts()
                            && transfer.to().equals(account)
                            && word.ref()
                                    .isOf(
                                            receipt.proof().bank(),
                                            transfer.id(),
                                            transfer.reference(),
                                            transfer.amount()),
                    "the transfer is not what the verdict accepts");
        String name = roster.bank(payee).name();
        lines.add("%s %s, signed with its payment key of height %d"
                .formatted(
                        name,
                        word.accepts() ? "accepted it for " + account.format(name) : "rejected it with " + word.code(),
                        proof.height()));
    }
}
