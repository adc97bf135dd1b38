package meridian.replica.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Concern;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.act.Wait;
import meridian.protocol.act.Word;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A lying leader has had an act of a later release ordered. Its block must replay as its own release ran it.
class ReleasedBlocksTest {
    private final Consortium ledger = new Consortium(1).underVersion1();

    @BeforeEach
    void passTheGenesis() {
        ledger.execute(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-1", "node-8"})
    void aDatedRequestForAKeyCountsOnlyFromVersion3(String node) {
        var dated = new Act.DatedVotingKey.Dated(
                ledger.newVotingKey(node).request(),
                ledger.now,
                1,
                ledger.roster().isSeated(node));

        assertCountsFrom(3, new Act.DatedVotingKey(dated, ledger.domain.sign(ledger.identity(node), dated)));
    }

    /// Two liars and one member that has upgraded early can sign these.
    @Test
    void theWordOfMembersCountsOnlyFromVersion3() {
        assertCountsFrom(3, new Act.Safeguard(words(node -> new Concern(node, 1))));
        assertCountsFrom(3, new Act.Standstill(words(node -> new Wait(node, 1, 5000))));
    }

    @Test
    void aProofOfVersion2ConvictsOnlyFromVersion2() {
        assertCountsFrom(2, convictionBy(block -> new Vote(Vote.Kind.NOTARIZE, 1, 1, 1, block, Hash.ZERO)));
        assertCountsFrom(1, convictionBy(block -> new Vote(Vote.Kind.NOTARIZE, 1, 1, 1, block, null)));
    }

    @Test
    void aTreasuryKeyCountsOnlyFromVersion2ThoughTheSwitchIsAgreed() {
        ledger.enact(ledger.approved(new Change.SwitchRules(2, 1000), 10));
        var key = ProvenKey.of(ledger.newKey(), "B01", ledger.domain);
        var joining =
                ledger.newBank("B15", Role.WATCHER, "node-15").description().bank();

        assertCountsFrom(2, ledger.alone("B01", new Change.AddKey("B01", Change.KeyKind.TREASURY, key)));
        assertCountsFrom(2, ledger.unmarked(ledger.approved(new Change.AdmitBank(joining), 10)));
        assertCountsFrom(3, ledger.approved(new Change.AdmitBank(joining), 10));
    }

    @Test
    void aParameterCountsOnlyFromTheReleaseThatHasIt() {
        assertCountsFrom(2, ledger.approved(new Change.SetParameter(Parameter.OPEN_HOLDS, 5), 10));
        assertCountsFrom(1, ledger.approved(new Change.SetParameter(Parameter.FUNDING_APPROVALS, 5), 10));
    }

    @Test
    void aStoredBlockKeepsItsVersionWhichItsHashCovers() {
        Act act = ledger.newVotingKey("node-1");
        BlockHeader released = ledger.header(2, 1, act);

        Block stored = Reader.decode(new Block(released, List.of()).encoded(), Block::read);

        assertEquals(2, stored.header().version());
        assertEquals(released.hash(), stored.hash());
        assertNotEquals(released.hash(), ledger.header(3, 1, act).hash());
    }

    private Act convictionBy(Function<Hash, Vote> voteFor) {
        return ledger.conviction(ledger.voter("node-1"), ledger.domain, voteFor);
    }

    private <W extends Word> List<Word.Signed<W>> words(Function<String, W> word) {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(seat -> "node-" + seat)
                .map(node -> Word.Signed.by(ledger.identity(node), word.apply(node), ledger.domain))
                .toList();
    }

    private void assertCountsFrom(int first, Act act) {
        for (int version = 1; version <= BlockHeader.LATEST_VERSION; version++) {
            Hash after = ledger.state.apply(ledger.header(version, 1, act)).hash();
            assertEquals(version >= first, !after.equals(ledger.state.hash()), "enacted in version " + version);
        }
    }
}
