package meridian.gateway.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.protocol.wire.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import meridian.client.Reasons;
import meridian.gateway.iso.Additions;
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
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Stored;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.iso.legacy.ShortSeals;
import meridian.gateway.json.Invalid;
import meridian.gateway.letter.SignedVerdict;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.Receipt;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// The one transaction in a [PaymentProof], and what a receipt shows of it. Each check throws a [MalformedException]
/// with the reason.
///
/// @param returned null unless it is a pacs.004
/// @param hasOthers whether its document has further messages, which no gateway has handled
/// @param hasSupplement whether its message has `SplmtryData` beside the transaction
record ProvenMessage(
        Payment payment, @Nullable Return returned, boolean hasOthers, boolean hasSupplement, Translator translator) {
    /// It speaks of bytes that the text no longer has.
    private static final Pattern DECLARATION = Pattern.compile("^\uFEFF?<\\?xml\\s[^>]*\\?>");

    static ProvenMessage read(String message, Directory directory, Genesis genesis) {
        var translator = new Translator(directory, Payers.of(genesis), Route.INSTANT_LIMIT, Long.MAX_VALUE);
        try {
            Posted posted = parse(message);
            require(PaymentProof.movesMoney(posted), "its message moves no money");
            Posted recast = posted.recast();
            List<Payment> payments = translator.translate(recast.document().messages());
            require(payments.size() == 1, "its message must have one transaction");
            String added = new Additions(message, recast).first().orElse("");
            require(added.isEmpty(), "its message has " + added + ", which no seal covers; remove that");
            Return returned = posted.kind() == Kind.RETURN
                    ? Return.allIn(recast, genesis.roster()).getFirst()
                    : null;
            return new ProvenMessage(
                    payments.getFirst(),
                    returned,
                    !recast.document().unhandled().isEmpty(),
                    !recast.payments().getFirst().at("SplmtryData").isEmpty(),
                    translator);
        } catch (Invalid refusal) {
            throw new MalformedException("its message cannot be read: " + refusal.explanation());
        }
    }

    private static Posted parse(String message) {
        return Pacs008.readAndKeep(
                DECLARATION.matcher(message).replaceFirst("").getBytes(UTF_8), null, Short.MAX_VALUE);
    }

    /// A message that a gateway has passed on, less anything for which its proof would be refused.
    static String provable(String message, boolean isPaid) {
        Posted recast = parse(message).recast();
        var additions = new Additions(message, recast);
        boolean hasFalseTotals = isPaid && !recast.soleTransfer().totalsAgree();
        return hasFalseTotals || additions.first().isPresent() ? additions.removed() : message;
    }

    long amount() {
        return payment.instruction().amount();
    }

    /// A seal can show that it was paid under a kindred id, but only the use of its own keeps it from being paid.
    ///
    /// @param pointer by which the id of a return's text leads to the one that its payment gives
    void requireItsId(Receipt receipt, boolean hasSalt, @Nullable Receipt pointer) {
        Identity identity = payment.instruction().identity();
        UUID id = receipt.operation().id();
        UUID own = returned != null
                ? returned.id()
                : identity.id(translator.payers().genesis().roster());
        if (pointer != null) {
            require(
                    returned != null
                            && pointer.proof().bank() == receipt.proof().bank()
                            && pointer.operation().id().equals(own),
                    "the pointer is of another id than the message's");
            own = Stored.targetOf(pointer.operation());
        }
        require(
                Stored.targetOf(receipt.operation()) == null,
                "this cancel only points to another id, which may have paid");
        boolean mayBeKindred =
                hasSalt && isPaid(receipt) && (returned != null ? !returned.showsItsId() : !identity.hasUetr());
        boolean isAnnouncement = returned == null
                && !isPaid(receipt)
                && payment.transaction().route().settlesElsewhere()
                && id.equals(identity.announcementId());
        require(id.equals(own) || mayBeKindred || isAnnouncement, "the receipt is of another id than the message's");
    }

    /// A bank's own cancel has no seal, so there only the id binds the message.
    Seal sealIn(Receipt receipt, Bytes salt) {
        Operation operation = receipt.operation();
        Reference stored = switch (operation) {
            case Operation.Transfer transfer -> {
                // The payer's bank made the seal, and could have put it on any transfer.
                require(transfer.amount() == amount(), "the message has another amount");
                yield transfer.reference();
            }
            case Operation.Cancel cancel -> cancel.reference();
            default -> throw new MalformedException("the receipt is of neither a transfer nor a cancel");
        };
        if (operation instanceof Operation.Cancel && stored.isEmpty()) return new Seal(stored, "", 0);
        // The payee books a payment by these bytes alone, so the payer must not be able to spoil its proof by others.
        byte[] untagged = Seal.untagged(stored);
        if (untagged.length >= Integer.BYTES) {
            Seal seal = Seal.of(
                    ByteBuffer.wrap(untagged).getInt(),
                    salt.array(),
                    payment.transaction().content());
            if (Arrays.equals(untagged, Seal.untagged(seal.reference()))) return seal;
        }
        return SealedTransaction.among(List.of(payment), stored, salt.array(), operation instanceof Operation.Transfer)
                .seal();
    }

    /// With no seal, the receipt shows only that the id is used up, and by what.
    Verdict statusBy(Receipt receipt, @Nullable Seal seal) {
        if (receipt.operation() instanceof Operation.Cancel cancel
                && !payment.instruction().identity().hasUetr()) SealedTransaction.requireRejection(cancel.reference());
        if (seal != null) return isPaid(receipt) ? Verdict.PAID : Verdict.ofUnpaid(receipt, seal);
        long moved = switch (receipt.operation()) {
            case Operation.Transfer transfer -> transfer.amount();
            case Operation.Hold hold -> hold.amount();
            default -> -1;
        };
        if (receipt.outcome() != Outcome.APPLIED)
            return Verdict.ofUnpaid(receipt, Seal.of(0, new byte[Seal.SALT_BYTES], Hash.ZERO));
        return moved == amount()
                ? Verdict.pending(Settlement.CONTENT_NOT_COMPARED)
                : Verdict.rejected("AM05", Reasons.ID_REUSED);
    }

    /// What a reader might take for proven, and is not. It fails if another bank than the message names was paid,
    /// or gave the verdict.
    ///
    /// @param paid the receipt, if its transfer is this message's and has applied
    /// @param credited its account, as the receipt spells it
    List<String> caveats(
            int payer, @Nullable Receipt paid, @Nullable Seal seal, @Nullable SignedVerdict verdict, String credited) {
        var lines = new ArrayList<String>();
        Route route = payment.transaction().route();
        var router =
                new Router(translator.directory(), translator.payers().genesis().currency());
        int named = router.bankOf(route.payeeAgent());
        if (paid != null && paid.operation() instanceof Operation.Transfer transfer) {
            require(
                    named < 0 || named == transfer.to().bank(),
                    "the money went to another bank than the message names, by the directory as it is now");
            if (seal != null)
                ShortSeals.caveatOn(
                                transfer.reference(),
                                seal,
                                paid,
                                translator.payers().genesis())
                        .ifPresent(lines::add);
            require(
                    payment.message().totalsAgree() || !transfer.reference().isLongSeal(),
                    "the header's totals are not what was paid, and no seal covers them; remove them");
            // Earlier releases left them in their proofs.
            if (!payment.message().totalsAgree())
                lines.add("the header's totals are not what was paid, and no seal covers them");
            if (returned != null)
                lines.add("the file does not show that " + credited
                        + " made the payment that is returned; check that it did");
            else if (router.compare(route.creditor(), route.payeeAgent(), transfer.to()) != Router.Match.SAME)
                lines.add("the directory does not show " + credited + " as the creditor's account; check that it is");
        }
        if (verdict != null) {
            require(
                    named < 0 || named == verdict.account().bank(),
                    "the verdict is of another bank than the message names, by the directory as it is now");
            if (named < 0) lines.add("the directory does not show the verdict's bank as the payee's; check that it is");
            if (Kind.of(payment.message().version()) != Kind.PAYMENT)
                lines.add(
                        "this is no pacs.008, so the verdict is the gateway's own, and the bank's system was not asked");
        }
        int namedPayer = router.bankOf(route.payerAgent());
        if (namedPayer >= 0 && namedPayer != payer)
            lines.add("the message names another bank as its payer, by the directory as it is now;"
                    + " the file does not show what that bank did");
        if (hasOthers) lines.add("the file proves nothing of the document's other messages");
        if (hasSupplement) lines.add("the file proves nothing of the SplmtryData beside the transaction");
        return lines;
    }

    private static boolean isPaid(Receipt receipt) {
        return receipt.operation() instanceof Operation.Transfer && receipt.outcome() == Outcome.APPLIED;
    }
}
