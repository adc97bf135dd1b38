package meridian.gateway.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.SplittableRandom;
import java.util.UUID;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Surroundings;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Bytes;

/// An offer to bank 0, with all that may become of it.
record SampleOffer(int number, Ticket ticket, long amount, TextFields fields) {
    static SampleOffer numbered(int number) {
        var dice = new SplittableRandom(number);
        var id = new UUID(dice.nextLong(), dice.nextLong());
        var seal = new byte[SealNames.NAMES_AT];
        dice.nextBytes(seal);
        seal[0] = 0x0C;
        seal[Reference.MAX_BYTES] = SealNames.countByte(0);
        int payer = 1 + dice.nextInt(29);
        long amount = 1L + dice.nextInt(1 + dice.nextInt(500_000));
        Reference reference = Reference.of(seal);
        var ticket = new Ticket(
                payer,
                id,
                Ticket.Ref.of(payer, id, reference, amount, true),
                0,
                reference,
                new Bytes(new byte[Ticket.VOUCHER_BYTES]));
        var names = new Message.References("I-" + number, "INVOICE-" + number, "T-" + number, id.toString());
        return new SampleOffer(
                number,
                ticket,
                amount,
                new TextFields(
                        "pacs.008.001.08",
                        "M-" + number / 3,
                        names,
                        "2027-01-10",
                        iban(dice.nextInt(1_000_000)),
                        iban(number % 100_003),
                        "",
                        ""));
    }

    SampleOffer until(long deadlineMs) {
        var later = new Ticket(ticket.payer(), ticket.id(), ticket.ref(), deadlineMs, ticket.seal(), ticket.voucher());
        return new SampleOffer(number, later, amount, fields);
    }

    static String iban(int customer) {
        return "DE02120300" + (100_000_000_000L + customer);
    }

    void handOut(PaymentLog log, byte[] xml) {
        log.handedOut(
                ticket, amount, new AccountId(0, 1), ticket.seal().hex().substring(2, 34), fields, new Bytes(xml));
    }

    void handOut(PaymentLog log) {
        handOut(log, ("<offer " + number + "/>").getBytes(UTF_8));
    }

    void reject(PaymentLog log, long height, int restarts) {
        log.offerEnded(
                Fate.unpaid(ticket, amount, Verdict.rejected("AC04", "rejected_by_payee"), height, number), restarts);
    }

    /// As if bank 0 had sent it.
    FeedEntry debit(long height, long timeMs) {
        return entry(false, height, 0, timeMs);
    }

    RecordFact.Text textOf(FeedEntry paid, long timeMs) {
        var none = new Bytes(new byte[0]);
        return new RecordFact.Text(
                RowSubject.of(paid), timeMs, false, 0, ticket.seal(), "", none, null, fields, Surroundings.NONE, none);
    }

    FeedEntry credit(long height, int index, long timeMs) {
        return entry(true, height, index, timeMs);
    }

    private FeedEntry entry(boolean isCredit, long height, int index, long timeMs) {
        return new FeedEntry(
                height,
                index,
                FeedEntry.Event.TRANSFER,
                isCredit,
                ticket.id(),
                new AccountId(0, 1),
                new AccountId(ticket.payer(), 1),
                amount,
                0,
                Operation.NO_DEADLINE,
                ticket.seal(),
                timeMs);
    }
}
