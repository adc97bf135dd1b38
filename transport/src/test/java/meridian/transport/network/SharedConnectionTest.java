package meridian.transport.network;

import static meridian.transport.network.Sandbox.B;
import static meridian.transport.network.Sandbox.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.protocol.message.PostMessage;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.transport.network.Sandbox.Change;
import meridian.transport.network.Sandbox.Delivery;
import meridian.transport.network.Sandbox.Inbox;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// Three banks' gateways in one process.
class SharedConnectionTest {
    /// For votes and for data.
    private static final int LANES = 2;

    private record Tenant(TlsNetwork network, Inbox inbox) {}

    @AutoClose
    private final Sandbox sandbox = new Sandbox();

    private final List<Signer> keys = List.of(sandbox.gatewayKey, sandbox.addBank(), sandbox.addBank());
    private final Inbox atB = new Inbox();
    private TlsNetwork b = sandbox.node(B, atB);

    private static Message numbered(long number) {
        return new ClientMessage.Subscribe(number);
    }

    private Tenant dialling(int bank, Signer key) {
        var inbox = new Inbox();
        var network = sandbox.sharingGateway(bank, key, inbox);
        network.send(B, numbered(bank));
        return new Tenant(network, inbox);
    }

    private Tenant connected(int bank) throws InterruptedException {
        Tenant tenant = dialling(bank, keys.get(bank));
        assertEquals(new Change(B, true), tenant.inbox.nextChange());
        assertEquals(new Delivery(tenant.network.self(), numbered(bank)), atB.next());
        return tenant;
    }

    private void assertServed(Tenant tenant) throws InterruptedException {
        tenant.network.send(B, numbered(7));
        assertEquals(new Delivery(tenant.network.self(), numbered(7)), atB.next());
        b.send(tenant.network.self(), numbered(8));
        assertEquals(new Delivery(B, numbered(8)), tenant.inbox.next());
    }

    private void assertUndisturbed(Tenant tenant) throws InterruptedException {
        assertServed(tenant);
        assertTrue(tenant.inbox.changes.isEmpty(), "it heard of a change");
    }

    private static void awaitProblem(Tenant tenant, String code) throws InterruptedException {
        await(code, () -> tenant.network.problems().getOrDefault("b", "").contains(code));
    }

    @Test
    void gatewaysThatStartTogetherShareAConnectionAndEachGetsOnlyItsOwnMessagesInOrder() throws Exception {
        var tenants = new ArrayList<Tenant>();
        for (int bank = 0; bank < 3; bank++) tenants.add(dialling(bank, keys.get(bank)));
        for (int i = 0; i < 3; i++) {
            Delivery first = atB.next();
            int bank = (int) ((ClientMessage.Subscribe) first.message()).epoch();
            assertEquals(tenants.get(bank).network.self(), first.from());
        }
        for (Tenant tenant : tenants) assertEquals(new Change(B, true), tenant.inbox.nextChange());
        assertEquals(LANES, b.connectionCount());

        for (int i = 0; i < 900; i++) b.send(tenants.get(i % 3).network.self(), numbered(i));
        for (int i = 0; i < 900; i++)
            assertEquals(new Delivery(B, numbered(i)), tenants.get(i % 3).inbox.next());
    }

    @Test
    void theirQuestionsShareOneMoreConnection() throws Exception {
        for (int bank = 0; bank < 3; bank++) {
            Tenant tenant = connected(bank);
            var answer = new ClientMessage.Polled(bank, 1, 5, Hash.ZERO);
            tenant.network.send(B, new ClientMessage.Poll(bank));
            assertEquals(new Delivery(tenant.network.self(), new ClientMessage.Poll(bank)), atB.next());
            b.send(tenant.network.self(), answer);
            assertEquals(new Delivery(B, answer), tenant.inbox.next());
        }
        assertEquals(LANES + 1, b.connectionCount());
    }

    @Test
    void andSoDoTheirLetters() throws Exception {
        for (int bank = 0; bank < 3; bank++) {
            Tenant tenant = connected(bank);
            tenant.network.send(B, new PostMessage.Listen(bank));
            assertEquals(new Delivery(tenant.network.self(), new PostMessage.Listen(bank)), atB.next());
            b.send(tenant.network.self(), new PostMessage.Listening());
            assertEquals(new Delivery(B, new PostMessage.Listening()), tenant.inbox.next());
        }
        assertEquals(LANES + 1, b.connectionCount());
    }

    @Test
    void aBanksKeyOpensNoStreamForAnotherBank() throws Exception {
        Tenant honest = connected(0);
        awaitProblem(dialling(1, keys.get(0)), "wrong_key");
        assertUndisturbed(honest);
    }

    @Test
    void namingAKeyWithoutItsSignatureOpensNoStream() throws Exception {
        connected(0);
        Tenant forger = dialling(1, new Signer() {
            @Override
            public PublicKey key() {
                return keys.get(1).key();
            }

            @Override
            public Signature sign(byte[] message) {
                return keys.get(0).sign(message);
            }
        });
        await("it is cut off", () -> forger.network.problems().containsKey("b"));
        assertTrue(atB.deliveries.isEmpty());
    }

    @Test
    void aRefusedGatewayThatDialsFirstKeepsNobodyOut() throws Exception {
        Tenant refused = dialling(1, Sandbox.newKey());
        Tenant honest = connected(0);
        awaitProblem(refused, "wrong_key");
        assertUndisturbed(honest);
    }

    @Test
    void theOthersGoOnWhenTheGatewayThatDialledStopsOrLosesItsKey() throws Exception {
        Tenant first = connected(0);
        Tenant second = connected(1);
        Tenant third = connected(2);
        atB.changes.clear();

        first.network.close();
        assertEquals(new Change(first.network.self(), false), atB.nextChange());
        Roster old = sandbox.roster;
        var banks = new ArrayList<Bank>(old.banks());
        banks.set(1, Sandbox.bank(1, Sandbox.newKey()));
        b.update(new Roster(banks, old.nodes(), old.committee(), old.parameters()));
        second.network.send(B, numbered(1));

        assertEquals(new Change(second.network.self(), false), atB.nextChange());
        awaitProblem(second, "wrong_key");
        assertUndisturbed(third);
    }

    @Test
    void allHearOfANodesDeathAndReachItAgain() throws Exception {
        List<Tenant> tenants = List.of(connected(0), connected(1), connected(2));
        b.close();
        for (Tenant tenant : tenants) assertEquals(new Change(B, false), tenant.inbox.nextChange());

        b = sandbox.node(B, atB);
        for (Tenant tenant : tenants) {
            assertEquals(new Change(B, true), tenant.inbox.nextChange());
            assertServed(tenant);
        }
        assertEquals(LANES, b.connectionCount());
    }
}
