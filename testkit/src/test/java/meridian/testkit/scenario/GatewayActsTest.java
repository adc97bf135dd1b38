package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.ActRefusedException;
import meridian.client.UnavailableException;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A bank's own acts, offered through its gateway.
class GatewayActsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /// Over several sites, so that a liar's verdict comes before the honest ones.
    private Consortium consortium = Simulation.withSeed(1).sites(4).start();

    @Test
    void falseRefusalsShortOfAQuorumDoNotFailAnAct() {
        var key = newKey();
        var done = enact(new Change.AddKey("B01", Change.KeyKind.TREASURY, key), 2, false, "no");

        assertFalse(done.isCompletedExceptionally());
        assertEquals(key.key(), consortium.roster().bank(0).treasuryKey());
    }

    @Test
    void aLiarCannotPassOffARefusedRevocationAsDone() {
        var done = enact(new Change.RevokeKey("B01", newKey().key()), 1, true, "");

        assertEquals(
                "that is no payment, gateway or treasury key of B01",
                assertInstanceOf(ActRefusedException.class, done.exceptionNow()).getMessage());
    }

    @Test
    void withoutAQuorumTheOutcomeIsLeftOpen() {
        consortium.members().subList(0, 2).forEach(member -> member.kill());

        assertInstanceOf(
                UnavailableException.class,
                enact(new Change.AddKey("B01", Change.KeyKind.TREASURY, newKey()), 0, false, "")
                        .exceptionNow());
    }

    @Test
    void aGatewayOffersNoOtherBanksAct() {
        Bytes act = signed(proposalOf(new Change.RevokeKey("B01", newKey().key())));

        assertThrows(
                MalformedException.class,
                () -> consortium.bank(1).gateway().core().enact(act, TIMEOUT));
    }

    @Test
    void beforeTheSwitchItSendsNothingThatTheLastReleaseCannotRead() {
        consortium = Simulation.withSeed(1).rules(2).start();
        consortium.network().tap((_, message) -> assertFalse(message instanceof ClientMessage.OwnAct));

        var done = enact(new Change.AddKey("B01", Change.KeyKind.TREASURY, newKey()), 0, false, "");
        assertTrue(String.valueOf(done.exceptionNow().getMessage()).contains("version 3"));
    }

    /// So many members give this verdict, and no other.
    private CompletableFuture<Hash> enact(Change change, int liars, boolean hasTakenEffect, String refusal) {
        Proposal proposal = proposalOf(change);
        var lying = consortium.members().subList(0, liars);
        if (liars > 0)
            consortium
                    .network()
                    .drop(sent -> sent.message() instanceof ClientMessage.ActJudged
                            && lying.stream().anyMatch(sent::isFrom));
        var gateway = consortium.bank(0).gateway().core();
        var done = gateway.enact(signed(proposal), TIMEOUT);
        for (int step = 0; step < 1000 && !done.isDone(); step++) {
            lying.forEach(liar -> gateway.receive(
                    liar.peer(), new ClientMessage.ActJudged(proposal.hash(), hasTakenEffect, refusal)));
            consortium.runFor(Duration.ofMillis(5));
        }
        assertTrue(done.isDone());
        return done;
    }

    private Proposal proposalOf(Change change) {
        return new Proposal(
                1, consortium.chain().commitAt(consortium.chain().height()).timeMillis() + 60_000, change);
    }

    private Bytes signed(Proposal proposal) {
        return consortium.approved(proposal, List.of(consortium.roster().bank(0)));
    }

    private ProvenKey newKey() {
        return ProvenKey.of(consortium.keyring().newKey(consortium.newDice()), "B01", consortium.domain());
    }
}
