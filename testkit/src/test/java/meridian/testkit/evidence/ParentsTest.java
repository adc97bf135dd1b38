package meridian.testkit.evidence;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The member in the last seat signs a header that does not stand on its proposal below, and shows it to one member.
class ParentsTest {
    private static final int SEAT = 6;
    private static final Peer.Node LIAR = new Peer.Node("core-7");
    private static final Peer.Node HONEST = new Peer.Node("core-2");
    private static final List<String> PROVED = List.of("core-7 two_branches");

    private final Witnesses world = new Witnesses();
    private final Witnesses.Party holder = world.node("core-1", List.of());
    private final BlockHeader handOver = ChainEnd.ofEpoch(Members.COMMITTEE, Hash.ZERO)
            .childBlock(0, List.of(), List.of(), SEAT, null)
            .header();
    private final BlockHeader lower = ChainEnd.at(handOver).child(1, List.of(), List.of());
    private final BlockHeader higher =
            ChainEnd.at(ChainEnd.at(handOver).child(2, List.of(), List.of())).child(2, List.of(), List.of());

    /// The lower block becomes final, so its PROPOSE is no stray.
    @ParameterizedTest(name = "the lower comes first: {0}")
    @ValueSource(booleans = {true, false})
    void itIsProvedThoughTheLowerProposalComesFromAnotherMember(boolean lowerFirst) {
        Commit result = Members.resultOf(lower.hash(), lower.height());
        holder.witness.settled(result, lower.view());
        Runnable showLower = () -> holder.witness.receive(
                HONEST, new FoundBlock(lower, propose(lower).signature()));
        var steps = List.of(showLower, this::showHigher);

        for (Runnable step : lowerFirst ? steps : steps.reversed()) {
            step.run();
            world.pass(ofSeconds(2));
        }

        assertEquals(PROVED, holder.findings());
    }

    @ParameterizedTest(name = "the header comes after the swap: {0}")
    @ValueSource(booleans = {true, false})
    void itIsProvedThoughTheLiarHasLostItsSeatSince(boolean isLate) {
        if (!isLate) showHigher();
        world.pass(ofMillis(50));
        var handover = Handover.of(Members.certificate(Members.ending(1), 0, 1, 2, 3, 4));
        holder.witness.follow(Members.GENESIS.extend(List.of(handover)));
        world.pass(ofSeconds(1));
        if (isLate) showHigher();

        holder.sees(propose(lower));
        world.pass(ofSeconds(2));

        assertEquals(PROVED, holder.findings());
    }

    @Test
    void itIsProvedThoughOnlyAnotherMemberHasTheLowerProposal() {
        Witnesses.Party blind = world.node("core-3", List.of(), "core-2");
        Witnesses.Party other = world.node("core-2", List.of(), "core-3");
        for (var party : List.of(blind, other))
            party.witness.settled(Members.resultOf(lower.hash(), lower.height()), lower.view());

        other.witness.receive(LIAR, new Proposal(lower, propose(lower).signature()));
        blind.witness.receive(LIAR, new Proposal(higher, propose(higher).signature()));
        world.pass(ofSeconds(5));

        assertEquals(PROVED, blind.findings());
    }

    @Test
    void aHeaderThatJoinsProvesNothing() {
        BlockHeader child = ChainEnd.at(lower).child(2, List.of(), List.of());
        holder.witness.receive(HONEST, new FoundBlock(lower, propose(lower).signature()));
        holder.witness.receive(LIAR, new Proposal(child, propose(child).signature()));
        world.pass(ofSeconds(2));

        assertEquals(List.of(), holder.findings());
    }

    private void showHigher() {
        holder.witness.receive(LIAR, new Proposal(higher, propose(higher).signature()));
    }

    private static Signed<Vote> propose(BlockHeader header) {
        return Members.signed(header.vote(Vote.Kind.PROPOSE), SEAT);
    }
}
