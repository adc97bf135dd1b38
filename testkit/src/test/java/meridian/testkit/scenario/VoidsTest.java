package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.Await;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.proof.EpochsFile;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Certificates that a restart ceremony voids, once the banks agree. docs/limits.md has the argument.
class VoidsTest {
    private final Consortium consortium = start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);

    /// A plan with an unheard bank is signed only with `--void-lost-blocks`. The simulated ceremony never agrees to
    /// that.
    @Test
    void aPlanThatLosesACertificateWithAllItsDisksNamesTheBankThatSawIt() {
        consortium.runFor(ofSeconds(1));
        List<SimNode> signers = consortium.members().subList(0, 3);
        consortium.nodes().stream().filter(node -> !signers.contains(node)).forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
        long seen = consortium.awaitCertificate(alice.pay(bob, 60)).answer().height();
        consortium.runFor(ofSeconds(1));

        consortium.hosts().forEach(Host::kill);
        signers.forEach(SimNode::wipe);
        consortium.banks().forEach(bank -> bank.gateway().wipe());

        String payer = consortium.roster().bank(alice.bank().index()).name();
        var ceremony = new Ceremony(consortium, consortium.newDice())
                .reporting(report -> report.offering(
                        report.offers(), OptionalLong.of(report.bank().equals(payer) ? seen : 0), report.timeMillis()));
        assertThrows(AssertionError.class, ceremony::hold);

        assertTrue(ceremony.plan().last().height() < seen);
        assertEquals(List.of(payer), ceremony.doubt().unheard());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPlanThatLosesAParticipantsCertificateWithAllItsDisksNamesItWhetherOrNotItReports(boolean reports) {
        Consortium scheme = Simulation.withSeed(1).cores(4).banks(5).start();
        SimBank participant = scheme.bank(4);
        String name = scheme.roster().bank(4).name();
        long expiresMillis = scheme.chain().commitAt(scheme.chain().height()).timeMillis() + 60_000;
        var proposal = new Proposal(1, expiresMillis, new Change.SetClass(name, false));
        var _ = scheme.leader()
                .replica()
                .membership()
                .submit(scheme.approved(proposal, scheme.roster().governors()));
        scheme.await("a participant", () -> !scheme.roster().bank(4).governs());
        scheme.runFor(ofSeconds(1));
        List<SimNode> signers = scheme.members().subList(0, 3);
        scheme.members().getLast().kill();
        scheme.runFor(ofSeconds(1));
        long seen = scheme.awaitCertificate(
                        participant.account(0).pay(scheme.bank(0).account(1), 60))
                .answer()
                .height();
        scheme.runFor(ofSeconds(1));

        scheme.hosts().forEach(Host::kill);
        signers.forEach(SimNode::wipe);
        scheme.banks().forEach(bank -> bank.gateway().wipe());

        var ceremony = new Ceremony(scheme, scheme.newDice())
                .reporting(report -> report.offering(
                        report.offers(), OptionalLong.of(report.bank().equals(name) ? seen : 0), report.timeMillis()));
        assertThrows(AssertionError.class, (reports ? ceremony.joinedBy(participant) : ceremony)::hold);

        assertTrue(ceremony.plan().last().height() < seen);
        assertEquals(List.of(name), ceremony.doubt().unheard());
    }

    /// The checker cannot take a block back, so the restart is that of a second run from the same genesis.
    @Test
    void aVerifierRefusesAVoidedReceiptOnceItHasTheRestart() {
        consortium.runFor(ofSeconds(30));
        Receipt receipt = payWithReceipt();
        receipt.verify(newVerifier());

        Consortium restarted = start();
        restarted.runFor(ofSeconds(1));
        Verifier told = verifierAfterACeremony(restarted, OptionalLong.empty());
        assertThrows(MalformedException.class, () -> receipt.verify(told));
    }

    /// In the second run the leader's proposals reach nobody, and the plan keeps them. No bank states its books, or
    /// each did so before it had any.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVerifierThatHasTheRestartRefusesTheReceiptOfALostRivalOfItsUncertifiedBlocks(boolean stated) {
        consortium.runFor(ofSeconds(1));
        Receipt receipt = payWithReceipt();

        Consortium restarted = start();
        restarted.runFor(ofSeconds(1));
        var isCut = new AtomicBoolean(true);
        restarted.network().drop(sent -> isCut.get() && sent.message() instanceof ConsensusMessage);
        restarted.startTraffic(200);
        restarted.runFor(ofSeconds(1));
        isCut.set(false);
        Verifier told = verifierAfterACeremony(restarted, stated ? OptionalLong.of(0) : OptionalLong.empty());
        assertTrue(told.epochs().restarts().getFirst().rosterHeight() < receipt.height());

        assertThrows(MalformedException.class, () -> receipt.verify(told), "a voided receipt is accepted");
        Receipt kept =
                restarted.bank(0).awaitRead(gateway -> gateway.core().receiptAt(receipt.height(), 0, ofSeconds(5)));
        assertNotEquals(receipt.operation(), kept.operation());
        kept.verify(told);
    }

    private Receipt payWithReceipt() {
        alice.bank().waitFor(Await.COMMIT);
        Payment voided = consortium.awaitCertificate(alice.pay(bob, 60));
        return requireNonNull(alice.bank()
                .awaitRead(gateway -> gateway.receipt(voided.operation().id()))
                .receipt());
    }

    private Verifier verifierAfterACeremony(Consortium restarted, OptionalLong highestSeen) {
        restarted.hosts().forEach(Host::kill);
        assertTrue(new Ceremony(restarted, restarted.newDice())
                .reporting(report -> report.offering(report.offers(), highestSeen, report.timeMillis()))
                .hold());
        restarted.awaitService();
        var epochs = restarted.bank(0).awaitRead(gateway -> gateway.core().epochs(ofSeconds(1)));
        Verifier told = newVerifier();
        told.follow(EpochsFile.toJson(restarted.genesis(), epochs, 1));
        return told;
    }

    private Verifier newVerifier() {
        return new Verifier(consortium.genesis(), consortium.domain().scheme());
    }

    private static Consortium start() {
        return Simulation.withSeed(1).cores(4).standbys(1).start();
    }
}
