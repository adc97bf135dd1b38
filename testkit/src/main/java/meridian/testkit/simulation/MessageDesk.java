package meridian.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import meridian.client.Await;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Inheritance;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settler;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.UnsealedTransfers;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;

/// What a gateway process does with a pacs.008, on a simulated gateway.
record MessageDesk(World world, int bank) {
    private static final SaltKeys KEYS = new SaltKeys(List.of(Hash.ZERO));

    /// What the directory says of payees at the moment.
    enum Listing {
        AS_WRITTEN,
        MOVED,
        MISSING
    }

    /// Gives `then` the pacs.002, unless the gateway dies first.
    void post(SimGateway gateway, String pacs008, Listing listing, Duration timeout, Consumer<String> then) {
        if (!gateway.isUp()) return;
        Genesis genesis = world.founding().genesis;
        Document document = Pacs008.read(new ByteArrayInputStream(pacs008.getBytes(UTF_8)), Integer.MAX_VALUE);
        List<Payment> payments = new Translator(
                        Directory.of(genesis.roster()), genesis.currency(), genesis.decimals(), Long.MAX_VALUE)
                .translate(document.messages()).stream()
                        .map(read -> new Payment(
                                read.message(), read.transaction(), bank, listed(read.instruction(), listing)))
                        .toList();
        List<Instruction> instructions =
                payments.stream().map(Payment::instruction).toList();
        for (Instruction instruction : instructions) {
            var _ = world.checker()
                    .banks()
                    .submitted(
                            bank,
                            gateway.name() + " by message",
                            instruction.operation(KEYS.seal(instruction.content())),
                            Await.DEFAULT);
        }
        gateway.process().run(() -> {
            var _ = new Settler(
                            gateway.core(),
                            KEYS,
                            Inheritance.NONE,
                            UnsealedTransfers.NONE,
                            world.scheduler()::nowNanos,
                            Runnable::run)
                    .settle(instructions, Settler.Rejecting.ALL, null, Await.DEFAULT, timeout)
                    // A step of its own, since a future would swallow a failed check.
                    .whenComplete((settlements, failure) -> world.scheduler().after(Duration.ZERO, () -> {
                        if (failure != null) throw new AssertionError(gateway + " failed a message", failure);
                        settlements.forEach(each -> world.checker().banks().certifiedHeightFor(each.answer()));
                        var report = new ByteArrayOutputStream();
                        Pacs002.write(report, document.unhandled(), payments, settlements);
                        then.accept(report.toString(UTF_8));
                    }));
        });
    }

    private static Instruction listed(Instruction read, Listing listing) {
        if (read.obstacle() != null || listing == Listing.AS_WRITTEN) return read;
        AccountId written = requireNonNull(read.to());
        boolean isMoved = listing == Listing.MOVED;
        return new Instruction(
                read.id(),
                read.content(),
                read.from(),
                isMoved ? new AccountId(written.bank(), written.number() + 1) : null,
                read.amount(),
                read.deadlineMs(),
                isMoved ? null : Obstacle.UNKNOWN_PAYEE_ACCOUNT,
                read.firstTwin(),
                read.identifiers());
    }
}
