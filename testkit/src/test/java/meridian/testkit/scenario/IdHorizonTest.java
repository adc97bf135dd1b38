package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.StampedIds;
import meridian.client.Status;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Verdict;
import meridian.protocol.act.Change;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Role;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Machine;
import meridian.testkit.simulation.network.Envelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A bank that forgets its stamped ids. The checker fails any run in which one reaches the ledger twice.
class IdHorizonTest {
    private static final Duration HORIZON = ofSeconds(4);
    private static final Duration BEYOND = HORIZON.plusSeconds(2);

    private final Consortium consortium = simulation().start();
    private final SimBank bank = consortium.bank(0);
    private final SimGateway writer = bank.gateway();

    private static Simulation simulation() {
        return Simulation.withSeed(1)
                .cores(4)
                .standbys(1)
                .watchers(0)
                .banks(5)
                .tuned(tuning -> tuning.with(tuning.client().withIdHorizon(HORIZON)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"writer", "spare", "restarted", "wiped", "damaged", "clock"})
    void aPaidIdBehindTheHorizonIsExpiredAndOneWithNoTimeOrALaterOneIsNot(String where) {
        Operation stamped = transfer(idAged(Duration.ZERO));
        List<Operation> kept = List.of(transfer(new UUID(1, 2)), transfer(idAged(Duration.ofDays(-1))));
        for (int copy = 0; copy < 2; copy++)
            assertEquals(Status.APPLIED, send(writer, stamped).status());
        kept.forEach(each -> send(writer, each));
        consortium.runFor(BEYOND);
        SimGateway at = where.equals("spare") ? bank.addSpare() : writer;
        switch (where) {
            case "restarted" -> at.kill();
            case "wiped" -> at.wipe();
            case "damaged" -> at.damageIndex();
            case "clock" -> at.setClockError(Duration.ofHours(-1));
            default -> {}
        }
        if (!at.isUp()) at.start();

        assertEquals(Status.EXPIRED, send(at, transfer(idAged(BEYOND))).status());
        consortium.runFor(ofSeconds(2));
        assertEquals(Status.EXPIRED, send(at, stamped).status());
        assertEquals(
                Status.EXPIRED, send(at, new Operation.Cancel(stamped.id())).status());
        assertEquals(
                Status.EXPIRED,
                requireNonNull(await(at.lookup(stamped.id(), 0)).answer()).status());
        assertEquals(
                Status.EXPIRED,
                requireNonNull(await(at.receipt(stamped.id())).lookup().answer())
                        .status());
        kept.forEach(each -> assertTrue(send(at, each).replayed()));
    }

    @Test
    void aClockThatJumpsAheadExpiresNothing() {
        consortium.runFor(ofSeconds(1));
        writer.setClockError(Duration.ofDays(1));
        consortium.runFor(ofSeconds(1));

        assertEquals(
                Status.APPLIED, send(writer, transfer(idAged(Duration.ZERO))).status());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatIsAheadAtTheStart(boolean isWiped) {
        consortium.runFor(ofSeconds(1));
        if (isWiped) writer.wipe();
        else writer.kill();
        writer.setClockError(Duration.ofDays(1));
        var _ = consortium.network().delay(IdHorizonTest::provesTheRoster, ofSeconds(1));
        writer.start();

        assertEquals(
                Status.APPLIED, send(writer, transfer(idAged(Duration.ZERO))).status());
    }

    private static boolean provesTheRoster(Envelope envelope) {
        return envelope.message() instanceof ClientMessage.Reply reply
                && !(reply.finding() instanceof Finding.Head || reply.finding() instanceof Finding.Chain);
    }

    /// A conflict would tell the caller to give the fresh one alone a new id, and so to pay half of the group.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLinkedGroupWithOneIdBehindTheHorizonExpiresWhole(boolean atTheSpare) {
        SimGateway at = atTheSpare ? bank.addSpare() : writer;
        consortium.runFor(ofSeconds(2));
        var old = new Operation.Transfer(
                idAged(BEYOND),
                bank.account(0).id(),
                bank.account(1).id(),
                1,
                Operation.NO_DEADLINE,
                Reference.NONE,
                true);
        List<Payment> group = bank.submitAt(at, List.of(old, transfer(idAged(Duration.ZERO))));
        consortium.await("both answers", () -> group.stream().allMatch(Payment::isAnswered));

        assertEquals(
                List.of(
                        Answer.uncertified(Status.EXPIRED, Reasons.ID_EXPIRED),
                        Answer.uncertified(Status.EXPIRED, Reasons.LINKED_ID_EXPIRED)),
                group.stream().map(Payment::answer).toList());
    }

    @Test
    void nothingExpiresBeforeTheSwitchOfTheRules() {
        Consortium earlier = simulation().rules(2).start();
        earlier.runFor(ofSeconds(2));
        var answer = earlier.bank(0).gateway().submit(transfer(idAged(Duration.ofDays(1))), null, BEYOND);
        earlier.await("an answer", answer::isDone);

        assertEquals(Status.APPLIED, answer.join().status());
    }

    @Test
    void anExpiredIdStaysSoAtAGatewayThatHasYetToHearOfTheSwitch() {
        Consortium upgraded = simulation().rules(2).start();
        var change = new Change.SwitchRules(3, upgraded.height() + 20);
        Plots.enact(upgraded, upgraded.node("core-1"), change, upgraded.roster().banks());
        upgraded.await("the switch", () -> upgraded.bank(0).gateway().core().hasNewForms());
        SimGateway gateway = upgraded.bank(0).gateway();
        Operation old = transfer(idAged(Duration.ofDays(1)));
        var _ = upgraded.network().delay(IdHorizonTest::provesTheRoster, ofSeconds(1));
        gateway.wipe();
        gateway.start();

        var answer = gateway.submit(old, null, ofSeconds(20));
        upgraded.await("an answer", answer::isDone);
        assertEquals(Status.EXPIRED, answer.join().status());
    }

    @Test
    void andAtOneWhoseClockIsBehind() {
        consortium.runFor(BEYOND);
        Operation old = transfer(idAged(BEYOND));
        assertEquals(Status.EXPIRED, send(writer, old).status());
        writer.wipe();
        writer.setClockError(Duration.ofMinutes(-1));
        writer.start();

        assertEquals(Status.EXPIRED, send(writer, old).status());
    }

    /// Its caller would find nothing in the feed, and pay again under a new id.
    @Test
    void aWriterThatDoesNotKnowOfItsSuccessorCallsNoIdExpiredThatIsStillOnItsWay() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        var _ = consortium.network().drop(envelope -> envelope.to().equals(writer.name()) && showsTheChain(envelope));
        var _ = await(spare.core().takeOver(ofSeconds(10)));
        var held = consortium
                .network()
                .drop(envelope -> envelope.isFrom(spare) && envelope.carries(ClientMessage.Submit.class));
        Operation late = transfer(idAged(HORIZON));
        var signed = spare.submit(late, null, ofSeconds(10));
        consortium.runFor(Duration.ofMillis(1500));

        Answer told = send(writer, late);
        held.end();

        assertEquals(Status.APPLIED, await(signed).status());
        assertEquals(Status.PENDING, told.status());
    }

    private static boolean showsTheChain(Envelope envelope) {
        return envelope.message() instanceof ClientMessage.Executed(var pushes)
                ? pushes.stream().anyMatch(push -> !push.batches().isEmpty())
                : !envelope.carries(ClientMessage.Certified.class) && !envelope.carries(ClientMessage.Polled.class);
    }

    @Test
    void inAnOutageAForgottenIdIsNotCalledRefused() {
        Operation paid = transfer(idAged(Duration.ZERO));
        send(writer, paid);
        consortium.runFor(BEYOND);
        consortium.checker().banks().forgot(bank.index(), writer.name());
        consortium.nodes(Role.CORE).subList(0, 2).forEach(SimNode::kill);
        consortium.runFor(BEYOND);

        assertEquals(Status.REFUSED, send(writer, transfer(bank.newId())).status());
        assertEquals(Status.UNKNOWN, send(writer, paid).status());
    }

    @Test
    void aStatusRequestSaysThatAnIdIsForgottenAndStillFindsAnothersCreditUnderIt() {
        var systems = new BankSystems(consortium, consortium.newDice());
        SimBank other = consortium.bank(2);
        var own = new Offer(bank.index(), idAged(Duration.ZERO));
        var credit = new Offer(other.index(), idAged(Duration.ZERO));
        consortium.awaitCertificate(other.submit(new Operation.Transfer(
                credit.id(), new AccountId(other.index(), 0), new AccountId(bank.index(), 7), 1)));
        consortium.runFor(BEYOND);

        var statuses = new ArrayList<Verdict>();
        for (Offer each : List.of(own, credit)) {
            systems.askStatus(writer, each, ofSeconds(5), statuses::add);
            consortium.runFor(ofSeconds(5));
        }

        assertEquals(List.of(Verdict.pending("id_expired"), Verdict.PAID), statuses);
    }

    /// A gateway that has not restarted still has its status in memory.
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMessageWhoseUetrIsForgottenIsNeitherOfferedAgainNorRejected(boolean restarts) {
        var systems = new BankSystems(consortium, consortium.newDice());
        SimGateway payee = consortium.bank(OfferTraffic.PAYEE).gateway();
        var offer = new Offer(bank.index(), idAged(Duration.ZERO));
        var statuses = new ArrayList<Verdict>();
        var shown = new ArrayList<Delivery.Offered>();
        for (int copy = 0; copy < 2; copy++) {
            if (copy == 1 && restarts) {
                writer.kill();
                writer.start();
                consortium.runFor(ofSeconds(5));
            }
            systems.send(
                    writer,
                    offer,
                    systems.pacs008(offer, OfferTraffic.PAYEE, 5),
                    BEYOND,
                    status -> statuses.add(status.verdict()));
            for (int second = 0; second < BEYOND.toSeconds(); second++) {
                systems.poll(
                        payee,
                        0,
                        ofSeconds(1),
                        page -> page.messages().forEach(message -> {
                            if (!(message instanceof Delivery.Offered offered)) return;
                            assertTrue(statuses.isEmpty());
                            shown.add(offered);
                            systems.judge(payee, offered.ticket(), "");
                        }));
                consortium.runFor(ofSeconds(1));
            }
        }

        assertFalse(shown.isEmpty());
        assertEquals(List.of(Verdict.PAID, restarts ? Verdict.pending("id_expired") : Verdict.PAID), statuses);
    }

    @Test
    void idsAroundTheHorizonPayOnceWhileGatewaysFail() {
        Dice dice = consortium.newDice();
        var _ = bank.addSpare();
        var sent = new ArrayList<Operation>();
        var heard = EnumSet.noneOf(Status.class);
        for (int step = 0; step < 400; step++) {
            sent.add(transfer(idAged(dice.millis(1, BEYOND.toMillis()))));
            for (SimGateway each : bank.gateways()) {
                if (!each.isUp()) each.start();
                consortium.checker().banks().forgot(bank.index(), each.name());
                var _ = each.submit(dice.chance(0.5) ? sent.getLast() : dice.pick(sent), null, ofSeconds(2))
                        .thenAccept(answer -> heard.add(answer.status()));
                consortium.runFor(dice.millis(1, 60));
                if (dice.chance(0.01)) each.wipe();
                else if (dice.chance(0.02)) each.kill();
                else if (dice.chance(0.05)) each.setClockError(ofSeconds(dice.nextInt(20) - 10));
            }
        }

        assertTrue(heard.containsAll(List.of(Status.APPLIED, Status.EXPIRED)), heard::toString);
    }

    private UUID idAged(Duration age) {
        long stampMs = Machine.START_MILLIS + consortium.now().minus(age).toMillis();
        return new UUID(
                StampedIds.lowestHighAt(stampMs) | 0x7000,
                bank.newId().getLeastSignificantBits() >>> 2 | Long.MIN_VALUE);
    }

    private Operation transfer(UUID id) {
        return new Operation.Transfer(
                id, bank.account(0).id(), consortium.bank(1).account(7).id(), 1);
    }

    private Answer send(SimGateway at, Operation operation) {
        return await(at.submit(operation, null, ofSeconds(10)));
    }

    private <T> T await(CompletableFuture<T> coming) {
        consortium.await("an answer", coming::isDone);
        return coming.join();
    }
}
