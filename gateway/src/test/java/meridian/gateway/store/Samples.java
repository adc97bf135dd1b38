package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;

/// Made-up rows for a store.
final class Samples {
    static final byte[] LETTER = "a customer's name".getBytes(US_ASCII);

    private static final Agent AGENT = new Agent("TESTDEFF", "", "");
    private static final Gist.Party PARTY = new Gist.Party(AGENT, 7, List.of());

    static final Gist GIST =
            new Gist("pacs.008", List.of("M"), new Message.References("I", "E", "T", ""), AGENT, PARTY, PARTY);

    private Samples() {}

    static Fate credit(int payer, long number, long height) {
        var id = new UUID(0, number);
        var seal = new Reference("0c00".repeat(16));
        var ref = Ticket.Ref.of(payer, id, seal, 5, true);
        return new Fate(payer, id, ref, 5, Verdict.PAID, new AccountId(9, 1L << 40), 300, true, height, 0, seal);
    }

    static Fate unpaid(int payer, long number, long height, Verdict verdict) {
        var ref = new Ticket.Ref(payer, height);
        return new Fate(payer, new UUID(0, number), ref, 5, verdict, null, 0, true, height, 0, Reference.NONE);
    }

    /// Made-up messages have no hash, so only those count as damaged that have turned to zeros.
    static boolean isSound(Item item, byte[] letter) {
        return !Arrays.equals(letter, new byte[item.bytes()]);
    }

    static Item letter(int number) {
        return letter(Side.PAID, number);
    }

    static Item letter(Side side, int number) {
        return new Item(side, 1, new Ticket.Ref(4, number), 6 + number, LETTER.length);
    }
}
