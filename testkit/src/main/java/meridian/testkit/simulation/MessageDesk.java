package meridian.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.client.Await;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Decider.Rejecting;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.legacy.Legacy;
import meridian.gateway.payer.BankPayer;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.operation.AccountId;

/// What a gateway process does with a pacs.008, on a simulated gateway.
record MessageDesk(World world, int bank) {
    private static final SaltKeys KEYS = new SaltKeys(List.of(Hash.ZERO));

    /// Not the greatest, at which every transaction's times count as unclear.
    private static final long AFTER_EVERY_DATE = Long.MAX_VALUE / 2;

    /// What the directory says of payees at the moment.
    enum Listing {
        AS_WRITTEN,
        MOVED,
        MISSING,
        /// And it takes every debtor for its own: see [TravellingMessages].
        OWN
    }

    /// Gives `then` the pacs.002, unless the gateway dies first.
    void post(SimGateway gateway, String pacs008, Listing listing, Duration timeout, Consumer<String> then) {
        if (!gateway.isUp()) return;
        Document document = Pacs008.read(new ByteArrayInputStream(pacs008.getBytes(UTF_8)), Integer.MAX_VALUE);
        Payers payers = BankPayer.payersAt(gateway.core());
        List<Payment> payments = new Translator(
                        Directory.of(payers.roster()), payers, Route.INSTANT_LIMIT, AFTER_EVERY_DATE)
                .translate(document.messages());
        List<Instruction> instructions = payments.stream()
                .map(payment -> listing == Listing.OWN
                        ? asOwn(payment.instruction())
                        : listed(payment.instructionAt(bank), listing))
                .toList();
        instructions.forEach(instruction -> announce(instruction, payers, gateway));
        gateway.process().run(() -> {
            var caller = new BankPayer.Caller(Await.DEFAULT, timeout, Runnable::run);
            var _ = gateway.payerOfUnasked(KEYS)
                    .payUnasked(instructions, Rejecting.ALL, null, caller)
                    .thenApply(Settled::settlements)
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

    /// Tells the checker what may be submitted, whatever the gateway learns of the register.
    private void announce(Instruction instruction, Payers known, SimGateway gateway) {
        String bic = instruction.identity().debtorAgent().bic();
        AgentRegister register = AgentRegister.founding(known.roster())
                .with(
                        bic.isEmpty()
                                ? List.of()
                                : List.of(new AgentEntry(
                                        AgentKey.bic(bic),
                                        AgentEntry.EARLIEST,
                                        known.roster().nameOfBank(bank))));
        var view = new AgentView(register, CutOver.foundedOn(FourthRules.VERSION), AFTER_EVERY_DATE);
        var payers = new Payers(known.genesis(), known.roster(), view);
        var decider = new Decider(payers, bank, Rejecting.ALL, Legacy.assumed(payers, bank, null));
        if (!(decider.decide(instruction) instanceof Decision.Write write)) return;
        var close = new Decision.Close(Settlement.underWay(write.id()), instruction, false);
        Stream.concat(
                        Stream.of(
                                write.operation(KEYS.seal(write.content()), payers),
                                close.operation(payers),
                                close.asFurther().operation(payers)),
                        decider.claimOfCrowd(instruction).stream())
                .forEach(operation -> {
                    var _ = world.checker()
                            .banks()
                            .submitted(bank, gateway.name() + " by message", operation, Await.DEFAULT);
                });
    }

    private Instruction asOwn(Instruction read) {
        Obstacle flaw = read.obstacle() != null && read.obstacle().isPermanent() ? read.obstacle() : null;
        return read.with(
                new AccountId(bank, TravellingMessages.PAYER), new AccountId(0, TravellingMessages.PAYEE), flaw);
    }

    private static Instruction listed(Instruction read, Listing listing) {
        if (read.obstacle() != null || listing == Listing.AS_WRITTEN) return read;
        AccountId written = requireNonNull(read.to());
        if (listing == Listing.MISSING) return read.with(read.from(), null, Obstacle.UNKNOWN_PAYEE_ACCOUNT);
        return read.with(read.from(), new AccountId(written.bank(), written.number() + 1), null);
    }
}
