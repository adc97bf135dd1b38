package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import meridian.client.Answer;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.ShortForms;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.TravellingMessages;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// One bank pays a pacs.008 transaction, once, while its agent moves, the rules switch and gateways fail. These are the
/// checks of `model/identity.py`, on the code.
class IdentityTest {
    private static final List<String> REGISTERED = List.of("AAAADEFFXXX", "BBBBDEFFXXX");
    private static final List<String> BICS = List.of("AAAADEFFXXX", "AAAADEFF123", "BBBBDEFFXXX");
    private static final int DAYS = 4;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("identity.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aTransactionIsPaidOnceWhereverItsCopiesGo(long seed) {
        new Run(seed).check();
    }

    private static final class Run {
        private final boolean isUpgraded;
        private final Consortium consortium;
        private final Dice dice;
        private final TravellingMessages messages;
        private long proposals;

        Run(long seed) {
            isUpgraded = seed % 2 == 0;
            consortium = Simulation.withSeed(seed)
                    .rules(isUpgraded ? 2 : seed % 4 == 1 ? 3 : 4)
                    .cores(4)
                    .standbys(1)
                    .banks(3)
                    .start();
            dice = consortium.newDice();
            consortium.banks().forEach(SimBank::addSpare);
            messages = new TravellingMessages(consortium, dice.fork());
        }

        void check() {
            long before = payeesBalance();
            consortium.runFor(ofSeconds(1));

            if (consortium.genesis().rulesVersion() == 3) enact(new Change.SwitchRules(4, consortium.height() + 10));
            if (isUpgraded) upgrade();
            else register(REGISTERED, AgentEntry.EARLIEST);
            for (int day = 1; day <= DAYS + 4; day++) {
                beginDay(day);
                if (day > DAYS) continue;
                register(List.of(dice.pick(BICS)), AgentRegister.firstDayWithNotice(ledgerMillis()));
                play();
            }

            for (int round = 0; round < 3; round++) {
                messages.sendAll();
                consortium.runFor(ofSeconds(3));
            }
            assertEquals(List.of(), messages.undecided());
            assertTrue(messages.sumPaid() > 0);
            assertEquals(messages.sumPaid(), payeesBalance() - before);
        }

        /// Some messages were paid well before the switch, and some are under way through it.
        private void upgrade() {
            BICS.forEach(this::winAsTheThirdReleaseDid);
            for (int i = 0; i < 3; i++) messages.invent(BICS, ledgerMillis());
            messages.payBeforeTheSwitch(ledgerMillis(), this::payAsTheThirdReleaseDid);
            consortium.runFor(ofSeconds(10));
            enact(new Change.SwitchRules(4, consortium.height() + 20));
            register(REGISTERED, AgentEntry.EARLIEST);
            play();
            consortium.await("the cut-over", () -> messages.cutOver() != null);
            play();
        }

        private Answer payAsTheThirdReleaseDid(SimBank bank, String xml) {
            Operation transfer = new ShortForms(consortium.genesis(), new SaltKeys(List.of(Hash.ZERO)))
                    .ofThirdRelease(
                            xml,
                            new AccountId(bank.index(), TravellingMessages.PAYER),
                            new AccountId(0, TravellingMessages.PAYEE));
            return consortium.awaitCertificate(bank.submit(transfer)).answer();
        }

        private void play() {
            for (int step = 0; step < 60; step++) {
                if (step % 25 == 0) messages.invent(BICS, ledgerMillis());
                messages.sendCopy(ledgerMillis());
                if (dice.chance(0.05)) strike(dice.pick(consortium.banks()));
                consortium.runFor(dice.millis(0, 60));
            }
            consortium.runFor(ofSeconds(2));
        }

        private void strike(SimBank bank) {
            SimGateway gateway = dice.pick(bank.gateways());
            switch (dice.nextInt(3)) {
                case 0 -> gateway.restart();
                case 1 -> bank.switchTo(gateway);
                default -> {
                    gateway.pause();
                    consortium.after(dice.millis(100, 1500), gateway::resume);
                }
            }
        }

        private void beginDay(int day) {
            consortium.hosts().forEach(host -> host.setClockError(Duration.ofDays(day)));
            consortium.runFor(ofSeconds(2));
        }

        /// As `docs/formats/gateway.md` gives its note.
        private void winAsTheThirdReleaseDid(String bic) {
            Hash hash = Sha256.of(
                    "pacs.008-agent/1",
                    out -> out.text("claim").text(bic).text("").text("").text("won"));
            UUID id = Vocabulary.reserved(new UUID(hash.a(), (hash.b() & ~(1L << 62)) | Long.MIN_VALUE));
            SimBank winner = dice.pick(consortium.banks());
            messages.wasWon(bic, winner);
            consortium.awaitCertificate(winner.submit(new Operation.Cancel(id, new Reference("6d61726b"))));
        }

        private void register(List<String> bics, LocalDate firstDay) {
            enact(new Change.RegisterAgents(bics.stream()
                    .map(bic -> new AgentEntry(
                            AgentKey.bic(bic),
                            firstDay,
                            dice.pick(consortium.banks()).toString()))
                    .toList()));
        }

        private void enact(Change change) {
            var proposal = new Proposal(++proposals, ledgerMillis() + 60_000, change);
            var act = consortium.approved(proposal, consortium.roster().banks());
            consortium.node("core-1").replica().membership().submit(act).ifPresent(refusal -> {
                throw new AssertionError(refusal);
            });
            consortium.runFor(Duration.ofMillis(200));
        }

        private long ledgerMillis() {
            return consortium.chain().commitAt(consortium.height()).timeMillis();
        }

        private long payeesBalance() {
            return consortium.bank(0).account(TravellingMessages.PAYEE).certifiedBalance();
        }
    }
}
