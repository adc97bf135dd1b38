package meridian.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Reach;
import meridian.gateway.sdk.PaymentProof;
import meridian.protocol.act.Change;
import meridian.protocol.json.Json;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.Restitution.Part;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Two participants send each other messages that need no verdict. Their systems go for minutes without an
/// acknowledgement and leave dead polls behind, while gateways restart, clocks jump, a disk is lost and a restart
/// ceremony is held. No system resends what it has heard to be final, be it from a pacs.028. In the end each proof must
/// pass, and an accepted offer must be paid.
class MessageSeedsTest {
    private static final int PAYER = 5;
    private static final int RECEIVER = 6;
    private static final int ROUNDS = 40;
    private static final int NEVER = -1;
    private static final Duration ROUND = ofSeconds(3);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("message.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyMessageIsAcknowledgedInTheEndAndNoneIsCalledDeliveredSooner(long seed) {
        new Run(seed, 4).play(NEVER);
    }

    /// Half of these ledgers are founded on it, and the rest switch to it before or after their ceremony.
    @ParameterizedTest
    @MethodSource("seeds")
    void alsoUnderVersionFive(long seed) {
        if (seed % 2 == 0) new Run(seed, 5).play(NEVER);
        else new Run(seed, 4).play(new Dice(seed).nextInt(ROUNDS));
    }

    private static final class Run {
        final Consortium consortium;
        final Dice dice;
        final BankSystems systems;
        /// Each sends one message again.
        final Map<String, Runnable> open = new LinkedHashMap<>();
        final Set<String> owed = new TreeSet<>();
        final Set<String> acknowledged = new HashSet<>();
        final Map<String, Pacs002.Entry> reports = new LinkedHashMap<>();
        final Map<String, Duration> droppedAt = new HashMap<>();
        boolean stores;
        boolean isClosing;

        Run(long seed, int rules) {
            consortium = Simulation.withSeed(seed)
                    .rules(rules)
                    .cores(4)
                    .standbys(1)
                    .watchers(0)
                    .banks(7)
                    .start();
            dice = consortium.newDice();
            systems = new BankSystems(consortium, dice.fork());
            for (int bank : List.of(PAYER, RECEIVER)) {
                var change = new Change.SetClass(consortium.roster().nameOfBank(bank), false);
                Plots.enact(
                        consortium,
                        consortium.leader(),
                        change,
                        consortium.roster().governors());
                consortium.await(
                        "a participant", () -> !consortium.roster().bank(bank).governs());
                var _ = consortium.bank(bank).addSpare();
            }
        }

        void play(int switching) {
            int ceremony = dice.nextInt(ROUNDS);
            int lostDisk = dice.nextInt(ROUNDS);
            int storesFrom = dice.nextBoolean() ? ROUNDS : dice.nextInt(ROUNDS);
            for (int round = 0; round < ROUNDS; round++) {
                stores = round >= storesFrom;
                if (dice.chance(0.4)) pay(Correspondents.offerOf(round).id());
                if (dice.chance(0.3)) recall("case-" + round);
                if (dice.chance(0.1)) restart(anyGateway(), false);
                if (dice.chance(0.1)) jump(anyGateway());
                if (round == lostDisk) restart(anyGateway(), true);
                if (round == switching) Plots.switchRules(consortium, 5);
                if (round == ceremony) holdCeremony();
                work();
            }
            stores = true;
            isClosing = true;
            for (int i = 0; i < ROUNDS && !(open.isEmpty() && acknowledged.containsAll(owed)); i++) work();

            assertEquals(Set.of(), open.keySet(), "these never became final");
            while (!acknowledged.containsAll(owed) && owed.stream().allMatch(this::isTakenOrStillComing)) work();
            assertTrue(owed.stream().anyMatch(each -> each.startsWith("pacs.004")), "no return was paid");
            owed.removeAll(acknowledged);
            assertEquals(Set.of(), owed, "these are lost");
            // The last restart or wrong clock ends within this.
            consortium.runFor(ofSeconds(10));
            reports.forEach(this::assertProven);
            assertAnAcceptedOfferIsPaid();
        }

        /// A system drops a fifth of its pages to the end, and can by chance drop every one that has some message. That
        /// must then come again, as soon as it had to at first.
        boolean isTakenOrStillComing(String message) {
            Duration dropped = droppedAt.get(message);
            return acknowledged.contains(message)
                    || (dropped != null && consortium.now().minus(dropped).compareTo(ROUND.multipliedBy(ROUNDS)) < 0);
        }

        void assertProven(String message, Pacs002.Entry status) {
            SimGateway gateway = consortium.bank(PAYER).gateway();
            var receipt = gateway.core().receiptAt(status.height(), status.index(), Correspondents.LONG);
            consortium.await("its receipt", receipt::isDone);
            var file = Json.object()
                    .put("format", PaymentProof.FORMAT)
                    .put("message", message)
                    .put("salt", status.servicerRef());
            file.set(
                    "receipt",
                    Json.parse(Json.toBytes(receipt.join().toJson(consortium.genesis(), consortium.roster()))));
            var verifier =
                    new Verifier(consortium.genesis(), consortium.domain().scheme());
            Path directory = Path.of("no-directory.csv");
            assertEquals(
                    status.verdict().status(),
                    PaymentProof.verify(file, verifier, directory)
                            .value()
                            .status()
                            .status());
            file.put("message", message.replace("<Id>22<", "<Id>23<"));
            assertThrows(MalformedException.class, () -> PaymentProof.verify(file, verifier, directory));
        }

        void assertAnAcceptedOfferIsPaid() {
            var offer = new Offer(PAYER, Correspondents.offerOf(ROUNDS).id());
            var statuses = new ArrayList<Pacs002.Entry>();
            systems.send(
                    gatewayOf(PAYER), offer, systems.pacs008(offer, RECEIVER, 1), Correspondents.LONG, statuses::add);
            acceptAllAt(gatewayOf(RECEIVER), 0);
            consortium.await("its status", () -> !statuses.isEmpty());
            assertEquals(Verdict.PAID, statuses.getFirst().verdict());
        }

        void acceptAllAt(SimGateway gateway, long ack) {
            systems.poll(gateway, ack, ROUND, page -> {
                for (Delivery each : page.messages()) {
                    if (each instanceof Delivery.Offered offered) systems.judge(gateway, offered.ticket(), "");
                }
                acceptAllAt(gateway, page.ack());
            });
        }

        void work() {
            List.copyOf(open.values()).forEach(Runnable::run);
            for (int bank : List.of(PAYER, RECEIVER))
                consortium.bank(bank).gateways().forEach(this::poll);
            consortium.runFor(ROUND);
        }

        void pay(UUID id) {
            var offer = new Offer(PAYER, id);
            String xml = systems.pacs009(offer, RECEIVER, 2);
            String name = "payment " + id;
            open.put(
                    name,
                    () -> systems.send(gatewayOf(PAYER), offer, xml, ROUND, status -> {
                        if (!status.verdict().status().equals("PDNG")) reports.put(xml, status);
                        if (isNewlyPaid(name, status.verdict(), "pacs.009", id)) giveBack(offer);
                    }));
        }

        void giveBack(Offer original) {
            String name = "return of " + original.id();
            var part = new Part(RECEIVER, original, "R", 1);
            var ids = new ArrayList<UUID>();
            Consumer<Verdict> heard = verdict -> {
                var _ = isNewlyPaid(name, verdict, "pacs.004", ids.getFirst());
            };
            open.put(name, () -> {
                SimGateway gateway = gatewayOf(RECEIVER);
                ids.add(systems.giveBack(gateway, part, ROUND, heard));
                systems.askStatus(gateway, part, ROUND, heard);
            });
        }

        boolean isNewlyPaid(String name, Verdict verdict, String type, UUID id) {
            if (verdict.status().equals("PDNG") || open.remove(name) == null || verdict.isRejection()) return false;
            return owed.addAll(List.of(type + " " + id, "pacs.002 " + id));
        }

        void recall(String name) {
            open.put(
                    name,
                    () -> systems.recall(gatewayOf(PAYER), RECEIVER, name, reach -> {
                        if (reach != Reach.TAKEN) return;
                        assertTrue(acknowledged.contains(name), name + " is called delivered");
                        open.remove(name);
                    }));
        }

        /// The poll that acknowledges is one whose caller then dies.
        void poll(SimGateway at) {
            systems.poll(at, 0, ofSeconds(1), page -> {
                boolean isStored = stores && dice.chance(0.8);
                if (isStored) page.messages().forEach(message -> acknowledged.add(nameOf(message)));
                else if (isClosing)
                    page.messages().forEach(message -> droppedAt.put(nameOf(message), consortium.now()));
                systems.poll(at, isStored ? page.ack() : 0, ofSeconds(dice.chance(0.2) ? 60 : 0), _ -> {});
            });
        }

        static String nameOf(Delivery message) {
            return switch (message) {
                case Delivery.Told told
                when told.credit() != null ->
                    told.kind().type() + " " + told.credit().id();
                case Delivery.Told told ->
                    new String(told.xml().array(), UTF_8).replaceAll("(?s).*(case-[0-9]+).*", "$1");
                case Delivery.Ended over -> "pacs.002 " + over.fate().id();
                case Delivery.Offered offer -> throw new AssertionError("nobody has offered " + offer);
            };
        }

        void restart(SimGateway gateway, boolean losesDisk) {
            gateway.kill();
            if (losesDisk) gateway.wipe();
            consortium.after(dice.millis(1, 6000), gateway::start);
        }

        void jump(SimGateway gateway) {
            gateway.setClockError(ofDays(dice.nextBoolean() ? 8 : -8));
            consortium.after(dice.millis(500, 5000), () -> gateway.setClockError(Duration.ZERO));
        }

        /// The participants' gateways run on, and have read blocks that the nodes must make again.
        void holdCeremony() {
            consortium.nodes().forEach(Host::cutPower);
            assertTrue(new Ceremony(consortium, dice.fork()).hold());
        }

        SimGateway gatewayOf(int bank) {
            return dice.pick(consortium.bank(bank).gateways());
        }

        SimGateway anyGateway() {
            return gatewayOf(dice.nextBoolean() ? PAYER : RECEIVER);
        }
    }
}
