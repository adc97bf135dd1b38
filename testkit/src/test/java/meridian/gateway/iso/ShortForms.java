package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;

/// Writes a payment as release 5.0.0 did under version 3 of the rules: a transfer with a short seal, and a pointer for
/// each of its names.
public record ShortForms(Genesis genesis, SaltKeys keys) {
    private static final byte VERSIONED = 0x0A;
    private static final byte ACCEPTED = 0x0C;
    private static final int POINTED_TO = 0x80;

    /// The transfer comes first.
    ///
    /// @param xml a pacs.008, pacs.009 or pacs.004 with one transaction
    /// @param payByMs the deadline that its payee has accepted, or [Operation#NO_DEADLINE] if it is paid unasked
    public List<Operation> of(String xml, AccountId from, AccountId to, long payByMs) {
        Posted posted = Pacs008.readAndKeep(xml.getBytes(UTF_8), null, 1).recast();
        Message.Transaction sent = posted.soleTransfer().transactions().getFirst();
        long amount = Translator.amountOf(sent, genesis);
        boolean isReturn = posted.kind() == Kind.RETURN;
        UUID id = isReturn
                ? Return.allIn(posted, genesis.roster()).getFirst().id()
                : sent.identity().id(genesis.roster());
        List<Long> names = isReturn ? List.of() : namesOf(posted, from, to);
        boolean isAccepted = payByMs != Operation.NO_DEADLINE;

        var seal = ByteBuffer.wrap(keys.seal(sent.content()).reference().bytes())
                .put(0, isAccepted ? ACCEPTED : VERSIONED)
                .put(1, (byte) (sent.variants().version() ^ POINTED_TO));
        if (!names.isEmpty())
            seal.put(0, isAccepted ? SealNames.NAMED_AND_ACCEPTED : SealNames.NAMED)
                    .putLong(Reference.MAX_BYTES - Long.BYTES, names.getFirst());
        var all = new ArrayList<Operation>();
        all.add(new Operation.Transfer(id, from, to, amount, payByMs, Reference.of(seal.array()), false));
        for (long name : names) all.add(Stored.pointer(SealNames.idOf(name, amount), id));
        return all;
    }

    /// As release 3.0.0 paid a pacs.008 with one transaction, which left no name.
    public Operation ofThirdRelease(String xml, AccountId from, AccountId to) {
        Message.Transaction sent = Pacs008.readAndKeep(xml.getBytes(UTF_8), null, 1)
                .soleTransfer()
                .transactions()
                .getFirst();
        Reference seal = keys.seal(sent.formerContent()).reference();
        return new Operation.Transfer(
                sent.identity().formerId(),
                from,
                to,
                Translator.amountOf(sent, genesis),
                Operation.NO_DEADLINE,
                seal,
                false);
    }

    /// A long seal has the same ones.
    private List<Long> namesOf(Posted posted, AccountId from, AccountId to) {
        var view = new AgentView(AgentView.of(genesis).register(), CutOver.foundedOn(FourthRules.VERSION), 0);
        var payers = new Payers(genesis, genesis.roster(), view);
        Payment read = new Translator(Directory.of(genesis.roster()), payers, Route.INSTANT_LIMIT, 0)
                .translate(List.of(posted.soleTransfer()))
                .getFirst();
        return new Kinship(read.instruction().with(from, to, null), payers)
                .namesLeft()
                .paid()
                .all();
    }
}
