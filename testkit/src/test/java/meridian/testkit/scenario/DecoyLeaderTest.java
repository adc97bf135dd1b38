package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.evidence.Offence;
import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.WantBatches;
import meridian.protocol.message.Message;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.wire.Bytes;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.adversary.Whisperer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// A leader that never signs the block that it wants voted on. It signs a decoy two heights above it, on a branch that
/// nobody will vote for, and hands over the ancestors unsigned. The decoys list all that it owes.
class DecoyLeaderTest {
    private static final Duration PROOF_PROMISED = ofSeconds(30);

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(7)
            .standbys(2)
            .watchers(2)
            .sites(4)
            .banks(4)
            .start();
    private final SimNode liar = consortium.leader();

    @Test
    void everyHonestBankIsServedWithinTenSeconds() {
        begin(bank -> bank != 1);
        var deadline = consortium.within(Plots.PROMISED);
        consortium.banks().stream()
                .filter(bank -> bank.index() != 0)
                .map(bank -> bank.account(0).pay(bank.account(1), 1))
                .toList()
                .forEach(deadline::awaitCertificate);
    }

    @Test
    void itsRivalBranchesAreProvedOnEveryNode() {
        begin(_ -> false);
        consortium
                .within(PROOF_PROMISED)
                .await(
                        "a proof on every honest node",
                        () -> consortium.nodes().stream()
                                .filter(node -> !node.equals(liar))
                                .allMatch(node -> node.replica().accountability().report().charges().stream()
                                        .anyMatch(charge ->
                                                charge.culprit().name().equals(liar.name())
                                                        && charge.proof().offence() == Offence.TWO_BRANCHES)));
    }

    @Test
    void aProvedCheatIsReplacedWhoeverLeads() {
        begin(_ -> false);
        SimNode cheat = consortium.voters().getLast();
        cheat.corrupt(new Whisperer(consortium.voters().getFirst().name()));
        consortium
                .within(PROOF_PROMISED)
                .await("its replacement", () -> !consortium.members().contains(cheat));
    }

    @Test
    void aDeadMemberIsReplacedWhoeverLeads() {
        begin(_ -> false);
        SimNode dead = consortium.voters().getLast();
        dead.kill();
        consortium
                .within(PROOF_PROMISED)
                .await("its replacement", () -> !consortium.members().contains(dead));
    }

    @Test
    void theConsortiumCanSuspendItsBank() {
        begin(_ -> false);
        Plots.enact(
                consortium,
                consortium.node("standby-1"),
                new Change.SuspendBank("B01", true),
                consortium.roster().banks().subList(1, 9));
    }

    /// Bank 1 keeps blocks flowing. The liar's own bank 0 signs 640 KB that only ever appear in decoys.
    private void begin(IntPredicate censored) {
        RogueGateway own = consortium.turnRogue(consortium.bank(0));
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(consortium.banks().subList(0, 1), 60);
        consortium.runFor(ofMillis(500));
        var operations = new OperationsBuilder(0, Limits.BATCH_OPERATIONS);
        for (int i = 0; i < Limits.BATCH_OPERATIONS; i++) operations.transfer(1, i, 1, 2, 1);
        var ballast = new ArrayList<Batch>();
        for (ChainHead head = consortium.chain().headOf(0);
                ballast.size() < 2;
                head = requireNonNull(head.after(ballast.getLast()))) {
            ballast.add(Batch.after(head, consortium.domain(), own.key(), 0, operations.bytes(), operations.count()));
        }
        liar.corrupt(new Decoys(censored.or(bank -> bank == 0), ballast));
    }

    private static final class Decoys implements Adversary {
        /// Too far ahead for any vote.
        private static final long NEVER_MILLIS = Duration.ofHours(1).toMillis();

        private record Shown(Proposal real, Proposal decoy, BlockHeader middle) {}

        private final IntPredicate censored;
        private final Map<Hash, Batch> owed = new LinkedHashMap<>();
        private final Set<Bytes> acts = new LinkedHashSet<>();
        private @Nullable Shown last;

        /// @param ballast passes for congestion
        Decoys(IntPredicate censored, List<Batch> ballast) {
            this.censored = censored;
            ballast.forEach(batch -> owed.put(batch.hash(), batch));
        }

        @Override
        public void start(Hands hands) {
            owed.values().forEach(batch -> Plots.tellMembers(new RelayedBatch(batch), hands));
        }

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            if (message instanceof WantBatches want) {
                want.batches().stream()
                        .flatMap(hash -> Stream.ofNullable(owed.get(hash)))
                        .forEach(batch -> hands.send(from, new RelayedBatch(batch)));
            }
            return switch (message) {
                case Submit(var batch) -> admits(batch);
                case RelayedBatch(var batch) -> admits(batch);
                case OfferAct(var act) -> {
                    acts.add(act);
                    yield false;
                }
                default -> true;
            };
        }

        private boolean admits(Batch batch) {
            if (censored.test(batch.bank())) owed.putIfAbsent(batch.hash(), batch);
            return !censored.test(batch.bank());
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (!(message instanceof Proposal real)) {
                hands.send(to, message instanceof FoundBlock found ? new FoundBlock(found.header(), null) : message);
                return;
            }
            Shown shown = last != null && last.real().equals(real) ? last : decoyFor(real, hands);
            last = shown;
            hands.send(to, shown.decoy());
            for (long nanos : new long[] {500_000, 1_500_000}) {
                hands.after(ofNanos(nanos), () -> {
                    hands.send(to, new FoundBlock(shown.middle(), null));
                    hands.send(to, new FoundBlock(real.header(), null));
                });
            }
        }

        private Shown decoyFor(Proposal real, Hands hands) {
            long never = real.header().timeMillis() + NEVER_MILLIS;
            List<Hash> batches = owed.values().stream()
                    .sorted(Comparator.comparingLong(batch -> batch.header().sequence()))
                    .limit(Limits.BLOCK_BATCHES)
                    .map(Batch::hash)
                    .toList();
            BlockHeader middle = ChainEnd.at(real.header()).child(never, batches, List.of());
            List<Bytes> carried = acts.stream().limit(Limits.BLOCK_ACTS).toList();
            carried.forEach(acts::remove);
            return new Shown(
                    real, hands.propose(real.signed(), ChainEnd.at(middle).child(never, List.of(), carried)), middle);
        }
    }
}
