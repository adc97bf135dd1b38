package meridian.gateway.store;

import static java.util.Objects.requireNonNull;

import java.util.UUID;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.OperationProof;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What is proven to have become of one bank's id, as far as its payee is concerned.
///
/// @param account that was credited, or null
/// @param debited the number of the payer's account. If none was debited, it holds the [#pass]
/// @param isSealed whether it comes from a message, and not from a bare transfer
/// @param height of the operation that used the id
/// @param seal the reference of the transfer that credited, or none
public record Fate(
        int payer,
        UUID id,
        Ticket.Ref ref,
        long amount,
        Verdict verdict,
        @Nullable AccountId account,
        long debited,
        boolean isSealed,
        long height,
        int index,
        Reference seal)
        implements Writable {
    /// The reason if an offer's id has paid its amount under another seal.
    public static final String UNDER_ANOTHER_REF = "paid_under_another_ref";

    /// The reasons of a credit to which its payee has not agreed.
    public static final String TO_ANOTHER_ACCOUNT = "paid_to_another_account";

    public static final String THOUGH_REJECTED = "paid_though_rejected";

    private static final int MAX_TEXT_BYTES = 64;
    private static final int SEALED = 1;

    /// Only in an index that 4.0.0 never opens.
    private static final int SEAL_FOLLOWS = 2;

    /// Of either side of a transfer or a posted hold. A hold is never what was offered, whatever its reference.
    public static Fate ofCredit(FeedEntry moved, boolean isSealed) {
        return ofCredit(moved, isSealed, moved.reference().isLongSeal());
    }

    public static Fate ofCredit(FeedEntry moved, boolean isSealed, boolean hasLongRef) {
        AccountId from = moved.payee() ? moved.counterparty() : moved.account();
        Reference seal = moved.event() == FeedEntry.Event.TRANSFER ? moved.reference() : Reference.NONE;
        return new Fate(
                from.bank(),
                moved.id(),
                Ticket.Ref.of(from.bank(), moved.id(), seal, moved.amount(), hasLongRef),
                moved.amount(),
                Verdict.PAID,
                moved.payee() ? moved.account() : moved.counterparty(),
                from.number(),
                isSealed,
                moved.height(),
                moved.index(),
                seal);
    }

    public static Fate unpaid(Ticket ticket, long amount, Verdict verdict, long height, int index) {
        return new Fate(
                ticket.payer(),
                ticket.id(),
                ticket.ref(),
                amount,
                verdict,
                null,
                0,
                true,
                height,
                index,
                Reference.NONE);
    }

    public static Fate unpaid(Ticket ticket, long amount, Verdict verdict, OperationProof used) {
        return new Fate(
                ticket.payer(),
                ticket.id(),
                ticket.ref(),
                amount,
                verdict,
                null,
                used.pass(),
                true,
                used.height(),
                used.index(),
                Reference.NONE);
    }

    /// For the receipt of the operation that used the id. A credit needs none.
    public long pass() {
        return isCredit() ? OperationProof.NO_PASS : debited;
    }

    public boolean isCredit() {
        return account != null;
    }

    /// Whether the inbox must tell of it. Nothing but its entry in the feed decides that, so the first telling and
    /// every later one agree, at each gateway. No entry shows whether a pacs.008 that was paid unasked was also
    /// offered, so all those count, ever since seals are long.
    public boolean isOwedCredit() {
        return isCredit() && isSealed && (seal.isLongSeal() || Seal.isAccepted(seal));
    }

    /// Whether it is a credit whose transfer does not say that a gateway of this bank was asked, or sent its message.
    public boolean isUnasked() {
        return isCredit() && !seal.isEmpty() && !Seal.isAccepted(seal);
    }

    boolean isCreditTo(int bank) {
        return account != null && account.bank() == bank;
    }

    Return.Credit credit() {
        return new Return.Credit(id, new AccountId(payer, debited), requireNonNull(account), amount);
    }

    public Original.Place place() {
        return new Original.Place(height, index);
    }

    static Fate read(Reader in) {
        int payer = in.u16();
        UUID id = Ticket.readId(in);
        var ref = Ticket.Ref.read(in);
        long amount = in.u64();
        var verdict = new Verdict(in.text(MAX_TEXT_BYTES), in.text(MAX_TEXT_BYTES), in.text(MAX_TEXT_BYTES));
        AccountId account = in.optional(key -> AccountId.ofKey(key.i64()));
        long debited = in.u64();
        int flags = in.u8();
        MalformedException.require(flags <= (SEALED | SEAL_FOLLOWS), "a fate has two flags");
        return new Fate(
                payer,
                id,
                ref,
                amount,
                verdict,
                account,
                debited,
                (flags & SEALED) != 0,
                in.u64(),
                in.u32(),
                (flags & SEAL_FOLLOWS) != 0 ? Reference.read(in) : Reference.NONE);
    }

    @Override
    public void write(Writer out) {
        Ticket.writeId(out.u16(payer), id).put(ref).u64(amount);
        out.text(verdict.status()).text(verdict.code()).text(verdict.detail()).bool(account != null);
        if (account != null) out.i64(account.key());
        out.u64(debited).u8((isSealed ? SEALED : 0) | (seal.isEmpty() ? 0 : SEAL_FOLLOWS));
        out.u64(height).u32(index);
        if (!seal.isEmpty()) out.put(seal);
    }
}
