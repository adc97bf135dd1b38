package meridian.gateway.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.client.post.Post;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;

/// What the first bank's gateway wrote for one message before version 4 of the rules: a short ref and a short seal.
public final class EarlierPayer {
    private static final byte ACCEPTED = 0x0C;
    private static final long LEASE_MS = 3_000;
    private static final Bytes NO_VOUCHER = new Bytes(new byte[Ticket.VOUCHER_BYTES]);

    private final Consortium consortium;
    private final Bytes xml;
    private final Identity identity;
    private final Seal seal;
    private final long amount;
    private final Ticket ticket;
    private final List<Note> replies = new ArrayList<>();

    /// @param message a pacs.008 or pacs.004 with one transaction
    public EarlierPayer(Consortium consortium, String message) {
        this.consortium = consortium;
        Roster roster = consortium.genesis().roster();
        Posted posted = Pacs008.readAndKeep(message.getBytes(UTF_8), null, 1).recast();
        var transaction = posted.soleTransfer().transactions().getFirst();
        xml = new Bytes(posted.cuttings().getFirst());
        identity = transaction.identity();
        seal = new SaltKeys(List.of(Hash.ZERO)).seal(transaction.content());
        amount = Translator.amountOf(transaction, consortium.genesis());
        UUID id = posted.kind() == Kind.RETURN
                ? Return.allIn(posted, roster).getFirst().id()
                : identity.id(roster);
        var ref = Ticket.Ref.of(0, id, seal.reference(), amount, false);
        ticket = new Ticket(0, id, ref, nowMs() + 60_000, seal.reference(), NO_VOUCHER);
    }

    public Ticket ticket() {
        return ticket;
    }

    /// Gives the code of the payee's verdict.
    public String offerTo(int payee) {
        send(payee, new Note.Offer(ticket.id(), keyId(), salt(), ticket.deadlineMs(), NO_VOUCHER, xml, false));
        consortium.await("the verdict", () -> !replies.isEmpty());
        return ((Note.Answer) replies.getFirst()).verdict().word().code();
    }

    /// As if the payee had just accepted it.
    public void pay(int payee) {
        var reference =
                ByteBuffer.wrap(seal.reference().bytes()).put(0, ACCEPTED).put(1, (byte) 0);
        if (identity.hasUetr() && withoutUetr().isNamed())
            reference
                    .put(0, SealNames.NAMED_AND_ACCEPTED)
                    .putLong(
                            Reference.MAX_BYTES - Long.BYTES,
                            Seal.shortName(withoutUetr().id(consortium.genesis().roster())));
        var transfer = new Operation.Transfer(
                ticket.id(),
                new AccountId(0, 0),
                new AccountId(payee, 20),
                amount,
                nowMs() + LEASE_MS,
                Reference.of(reference.array()),
                false);
        assertTrue(consortium
                .awaitCertificate(consortium.bank(0).submit(transfer))
                .answer()
                .isApplied());
    }

    public void tellOfReturn(int payee, UUID original) {
        send(payee, new Note.Notice(new Note.Paid(ticket.id(), keyId(), salt(), original), xml));
    }

    /// The gateway gets no other letter until it restarts.
    private void send(int payee, Note note) {
        SimGateway gateway = consortium.bank(0).gateway();
        Loop loop = gateway.loop("messages");
        loop.post(() -> {
            var post = new Post(
                    gateway.core(),
                    loop,
                    consortium.newDice(),
                    (_, letter) -> replies.add(Reader.decode(letter, Note.VARIANTS::read)));
            post.start();
            var _ = post.send(payee, Note.encode(note));
        });
    }

    private Identity withoutUetr() {
        return new Identity(
                null,
                identity.identifiers(),
                1,
                identity.debtorAgent(),
                identity.payerAgent(),
                identity.date(),
                identity.created(),
                false);
    }

    private int keyId() {
        return Seal.keyIdOf(seal.reference()).orElseThrow();
    }

    private Bytes salt() {
        return Bytes.fromHex(seal.salt(), Seal.SALT_BYTES);
    }

    private long nowMs() {
        return consortium.chain().commitAt(consortium.height()).timeMillis();
    }
}
