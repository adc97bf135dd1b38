package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.client.GatewayState;
import meridian.client.core.failover.Letter;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Message;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Writer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Switch;
import meridian.testkit.simulation.Traffic;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The switches to versions 3, 4 and 5 of the rules, as banks and their gateways meet them.
class RulesSwitchTest {
    private static final AgentKey AGENT = AgentKey.member("GBDSC", "200000");

    private Consortium consortium =
            Simulation.withSeed(1).rules(2).standbys(1).banks(3).start();

    private int target = 3;

    @ParameterizedTest
    @CsvSource({
        "1, 3, 1, 50",
        "2, 3, 1, 50",
        "2, 3, 3, 200",
        "2, 4, 1, 50",
        "3, 4, 1, 50",
        "3, 4, 3, 200",
        "3, 5, 1, 50",
        "4, 5, 1, 50",
        "4, 5, 3, 200"
    })
    void upgradedWritersPayThroughTheSwitchAndStayWriters(int rules, int next, int sites, long longestMillis) {
        target = next;
        consortium = Simulation.withSeed(2)
                .rules(rules)
                .cores(7)
                .standbys(1)
                .banks(3)
                .sites(sites)
                .start();
        SimGateway spare = consortium.bank(0).addSpare();
        Traffic traffic = consortium.startTraffic(200);
        consortium.runFor(ofSeconds(1));
        Duration from = consortium.now();

        long height = scheduleSwitch(100);
        awaitCutOver(height);
        consortium.runFor(ofSeconds(1));
        Duration to = consortium.now();
        consortium.runFor(ofSeconds(1));

        for (SimBank bank : consortium.banks()) {
            Duration longest = traffic.waitAt(1, bank, from, to);
            assertTrue(longest.toMillis() < longestMillis, longest::toString);
        }
        assertEquals(0, spare.takeovers());
    }

    @Test
    void agentsThatAreOfferedBeforehandTakeEffectInTheSwitchsOwnBlock() {
        assertTrue(offer(registering(AGENT)).orElseThrow().contains("enact the switch first"));
        long height = scheduleSwitch(10);
        assertEquals(Optional.empty(), offer(registering(AGENT)));

        awaitCutOver(height);

        assertEquals(1, consortium.chain().blockAt(height).header().acts().size());
        assertEquals(bankName(1), view().register().bankOn(AGENT, AgentEntry.EARLIEST));
    }

    @Test
    void aGatewayFetchesEachEntryOnceAndItsViewKeepsUpWithLedgerTime() {
        consortium = Simulation.withSeed(3).banks(2).start();
        assertEquals(CutOver.foundedOn(Genesis.LATEST_RULES), view().cutOver());
        var sent = new ArrayList<AgentEntry>();
        consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Reply reply && reply.finding() instanceof Finding.Agents found)
                sent.addAll(found.added());
        });

        for (String system : List.of("A", "B")) {
            var keys = IntStream.range(0, 1000)
                    .mapToObj(i -> AgentKey.member(system, "" + i))
                    .toArray(AgentKey[]::new);
            assertEquals(Optional.empty(), offer(registering(keys)));
            consortium.runFor(ofSeconds(3));
        }

        assertEquals(requireNonNull(consortium.chain().membership().agents()).register(), view().register());
        assertEquals(2 * 2000, sent.size());
        assertTrue(ledgerMillis() - view().timeMillis() < 1000);
    }

    @Test
    void aNodeCannotShowAGatewayAnAgentThatTheLedgerLacks() {
        long height = scheduleSwitch(5);
        var lie = consortium.network().alter(sent -> {
            if (!(sent.message() instanceof ClientMessage.Reply reply
                    && reply.finding() instanceof Finding.Agents real)) return List.of(sent.message());
            var added = new ArrayList<>(real.added());
            added.addAll(registering(AGENT).entries());
            var forged = new Finding.Agents(real.cutOver(), added, real.roster(), real.otherRecords(), real.summary());
            return List.of(new ClientMessage.Reply(reply.id(), reply.handovers(), reply.anchor(), forged));
        });
        consortium.runFor(ofSeconds(5));
        assertTrue(consortium.bank(0).gateway().core().hasNewForms());
        assertNull(view().cutOver());

        lie.end();
        awaitCutOver(height);
        assertNull(view().register().bankOn(AGENT, AgentEntry.EARLIEST));
    }

    @Test
    void theSecondSwitchKeepsTheFirstCutOverAndTheRegister() {
        long first = scheduleSwitch(10);
        assertEquals(Optional.empty(), offer(registering(AGENT)));
        awaitCutOver(first);
        long epoch = consortium.roster().committee().epoch();

        target = 4;
        awaitCutOver(scheduleSwitch(10));

        assertEquals(epoch + 1, consortium.roster().committee().epoch());
        assertEquals(first, requireNonNull(view().cutOver()).height());
        assertEquals(bankName(1), view().register().bankOn(AGENT, AgentEntry.EARLIEST));
        Plots.assertServes(consortium);
    }

    @Test
    void theThirdSwitchKeepsTheSecondsCutOver() {
        foundBelow(4);
        awaitCutOver(scheduleSwitch(10));
        CutOver fourth = view().fourth();

        target = 5;
        long height = scheduleSwitch(10);
        awaitCutOver(height);

        assertEquals(fourth, view().fourth());
        assertEquals(consortium.chain().blockAt(height).hash().a(), view().branch());
        Plots.assertServes(consortium);
    }

    @ParameterizedTest
    @CsvSource({"3", "4", "5"})
    void anEarlierGatewayPaysUntilTheSwitchAndNeverAfterIt(int to) {
        foundBelow(to);
        RogueGateway earlier = consortium.turnRogue(consortium.bank(2));
        consortium.runFor(ofMillis(200));
        assertTrue(applies(earlier, earlierOpening(earlier)));
        assertTrue(applies(earlier, transferOf(earlier)));

        awaitCutOver(scheduleSwitch(5));

        assertFalse(applies(earlier, transferOf(earlier)));
        assertFalse(applies(earlier, earlierOpening(earlier)));
        long branch = consortium.chain().membership().branch();
        assertTrue(applies(
                earlier, Batch.opening(consortium.domain(), earlier.key(), 2, head().opening(), Hash.ZERO, branch)));
        assertTrue(applies(earlier, transferOf(earlier)));
    }

    @ParameterizedTest
    @CsvSource({"3", "4", "5"})
    void anUpgradedSpareTakesOverAtOnceFromAWriterThatCannotOpenAgain(int to) {
        foundBelow(to);
        SimBank bank = consortium.bank(0);
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(1));
        consortium
                .network()
                .drop(sent -> sent.isFrom(bank.gateway())
                        && sent.message() instanceof ClientMessage.Submit(var batch)
                        && batch.header().isOpening());
        long height = scheduleSwitch(5);
        consortium.await("the switch", () -> consortium.height() >= height);

        Payment payment = payAt(spare);

        consortium.within(ofMillis(300)).await("the spare's payment", payment::isCertified);
        assertEquals(GatewayState.WRITING, spare.core().status().state());
    }

    @Test
    void anEarlierSparePaysThroughAnUpgradedWriterOnlyUntilTheSwitch() {
        foundBelow(5);
        SimBank bank = consortium.bank(0);
        SimGateway spare = bank.addSpare();
        consortium.network().alter(sent -> asEarlierSpare(spare, sent.isFrom(spare), sent.isTo(spare), sent.message()));
        consortium.runFor(ofSeconds(1));
        consortium.awaitCertificate(payAt(spare));
        assertEquals(0, spare.takeovers());

        awaitCutOver(scheduleSwitch(5));
        Payment late = payAt(spare);
        consortium.runFor(ofSeconds(4));

        assertFalse(late.isCertified());
        Plots.assertServes(consortium);
    }

    private void foundBelow(int to) {
        target = to;
        consortium = Simulation.withSeed(1).rules(to - 1).standbys(1).banks(3).start();
    }

    /// Its letters count from 3 * 2^61, and its openings come to nothing.
    private List<Message> asEarlierSpare(SimGateway spare, boolean isFrom, boolean isTo, Message message) {
        if (isFrom && message instanceof ClientMessage.Submit) return List.of();
        if (!isFrom && !isTo) return List.of(message);
        long shift = isFrom ? -(1L << 60) : 1L << 60;
        if (message instanceof ClientMessage.Relayed(long number, boolean toWriter))
            return List.of(new ClientMessage.Relayed(number + shift, toWriter));
        if (!(message instanceof ClientMessage.Relay relay)) return List.of(message);
        Letter was = requireNonNull(
                Letter.open(relay, consortium.domain(), consortium.roster().bank(0)));
        if (was.kind().isFromWriter() == isFrom) return List.of();
        var letter = new Letter(
                was.kind(),
                was.opening(),
                was.spare(),
                was.line(),
                was.serial() + shift,
                was.frame(),
                was.restartHeight());
        Signer key = consortium.keyring().signerOf(spare.paymentKey());
        var signed =
                new Writer().put(letter).put(key.key()).put(consortium.domain().sign(key, letter));
        long receipt = isFrom && was.kind() == Letter.Kind.PROBE ? letter.serial() : 0;
        return List.of(new ClientMessage.Relay(receipt, new Bytes(signed.toBytes())));
    }

    private Payment payAt(SimGateway gateway) {
        SimBank bank = consortium.bank(0);
        var transfer = new Operation.Transfer(bank.newId(), new AccountId(0, 0), new AccountId(1, 1), 1);
        return bank.submitAt(gateway, List.of(transfer)).getFirst();
    }

    private Batch earlierOpening(RogueGateway gateway) {
        Hash marked = Batch.opening(consortium.domain(), gateway.key(), 2, Hash.ZERO, Hash.ZERO, BatchHeader.NO_BRANCH)
                .header()
                .operationsRoot();
        var nonce = target == 3
                ? new Hash(1, 2, 3, consortium.height())
                : new Hash(consortium.height(), target == 4 ? 1 : marked.b(), marked.c(), marked.d());
        var header = BatchHeader.opening(2, gateway.key().key(), head().opening(), nonce);
        var signature = consortium.domain().sign(gateway.key(), header);
        return new Batch.Fields(2, header.key(), 0, header.predecessor(), 0, nonce.encoded(), signature).hashed();
    }

    private Batch transferOf(RogueGateway gateway) {
        var id = new UUID(1, consortium.height());
        return gateway.sign(head(), List.of(new Operation.Transfer(id, new AccountId(2, 0), new AccountId(1, 1), 1)));
    }

    private boolean applies(RogueGateway gateway, Batch batch) {
        gateway.submit(batch, consortium.members());
        return consortium.runUntil(ofSeconds(1), () -> head().batch().equals(batch.hash()));
    }

    private ChainHead head() {
        return consortium.chain().headOf(2);
    }

    private long scheduleSwitch(int blocks) {
        long height = consortium.height() + blocks;
        Plots.enact(
                consortium,
                consortium.node("core-1"),
                new Change.SwitchRules(target, height),
                consortium.roster().banks());
        consortium.awaitCaughtUp(consortium.node("core-1"));
        consortium.runFor(ofMillis(50));
        return height;
    }

    private void awaitCutOver(long height) {
        for (SimBank bank : consortium.banks())
            consortium.await(
                    "the cut-over", () -> cutOverIn(bank.gateway().core().agents()) != null);
        assertEquals(new CutOver(height, consortium.chain().commitAt(height).timeMillis()), cutOverIn(view()));
    }

    private @Nullable CutOver cutOverIn(AgentView view) {
        return Switch.values()[target - 3].partOf(view.cutOver());
    }

    private Optional<String> offer(Change change) {
        var act = consortium.approved(
                new Proposal(1, ledgerMillis() + 60_000, change),
                consortium.roster().banks());
        return consortium.node("core-1").replica().membership().submit(act);
    }

    private Change.RegisterAgents registering(AgentKey... keys) {
        return new Change.RegisterAgents(List.of(keys).stream()
                .map(key -> new AgentEntry(key, AgentEntry.EARLIEST, bankName(1)))
                .toList());
    }

    private String bankName(int bank) {
        return consortium.roster().nameOfBank(bank);
    }

    private long ledgerMillis() {
        return consortium.chain().commitAt(consortium.height()).timeMillis();
    }

    private AgentView view() {
        return consortium.bank(0).gateway().core().agents();
    }
}
