package meridian.replica.restart;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Honest banks take every step that the signatures so far allow, in any order. The liars have signed everything.
class VoterTest {
    private static final int BALLOTS = 4;
    private static final List<Hash> PLANS = List.of(Hash.ZERO, Sha256.of("plan", out -> out.u8(1)));

    @ParameterizedTest
    @CsvSource({"4, 1", "5, 1", "7, 1", "7, 2"})
    void oneChosenPlanIsNeverCalledOffAndTheHonestBanksAloneCanAlwaysChooseOne(int banks, int liars) {
        int chosen = 0;
        int calledOff = 0;
        for (int seed = 0; seed < 5000; seed++) {
            var run = new Run(banks, liars, new Random(seed));
            for (int step = 0; step < 30 * banks; step++) run.step(1 + step * BALLOTS / (30 * banks));
            run.requireSafe();
            chosen += run.chosen().isEmpty() ? 0 : 1;
            calledOff += run.isCalledOff(1) ? 1 : 0;
            run.chooseWithoutLiars();
            run.requireSafe();
        }
        assertTrue(
                chosen > 100 && calledOff > 100, chosen + " runs chose a plan, and " + calledOff + " called one off");
    }

    @Test
    void aLaterCeremonyEndsAnEarlierOne() {
        Voter locked = Voter.fresh(1).confirm(new Ballot(1, 3, Hash.ZERO));
        assertEquals(locked, Reader.decode(locked.encoded(), Voter::read));
        assertEquals(Voter.fresh(4), locked.in(4));
        assertThrows(MalformedException.class, () -> locked.in(4).in(1));
    }

    private static final class Run {
        private final int banks;
        private final int liars;
        private final int quorum;
        private final Random dice;
        private final List<Voter> voters;
        private final long[] refusals;
        private final Map<Ballot, Set<Integer>> accepted = new HashMap<>();
        private final Map<Ballot, Set<Integer>> confirmed = new HashMap<>();

        Run(int banks, int liars, Random dice) {
            this.banks = banks;
            this.liars = liars;
            this.dice = dice;
            quorum = 2 * banks / 3 + 1;
            voters = new ArrayList<>(Collections.nCopies(banks - liars, Voter.fresh(1)));
            refusals = new long[voters.size()];
        }

        void step(int newest) {
            int bank = dice.nextInt(voters.size());
            long number = dice.nextInt(4) == 0 ? dice.nextInt(1, BALLOTS + 1) : newest;
            var ballot = new Ballot(1, number, PLANS.get(dice.nextInt(PLANS.size())));
            Ballot earlier = ballot.numbered(dice.nextInt(1, BALLOTS + 1));
            Voter voter = voters.get(bank);
            try {
                if (dice.nextInt(12) == 0) {
                    voters.set(bank, voter.refuse(number));
                    refusals[bank] = voters.get(bank).refused();
                } else if (voter.last() != null && isCalledOff(voter.last().number())) {
                    voters.set(bank, voter.calledOff());
                } else if (hasQuorum(confirmed, ballot)) {
                    voters.set(bank, voter.approve(ballot));
                } else if (hasQuorum(accepted, ballot) && dice.nextBoolean()) {
                    confirm(bank, ballot);
                } else {
                    accept(bank, ballot, hasQuorum(accepted, earlier) ? earlier.number() : 0);
                }
            } catch (MalformedException _) {
                assertEquals(voter, voters.get(bank));
            }
        }

        /// The bank with the latest lock plans again.
        void chooseWithoutLiars() {
            Ballot lock = voters.stream()
                    .map(Voter::lock)
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingLong(Ballot::number))
                    .orElse(new Ballot(1, 0, PLANS.getLast()));
            Ballot ballot = lock.numbered(BALLOTS + 1);
            for (int bank = 0; bank < voters.size(); bank++) accept(bank, ballot, lock.number());
            for (int bank = 0; bank < voters.size(); bank++) confirm(bank, ballot);
            assertTrue(requireNonNull(confirmed.get(ballot)).size() >= quorum);
        }

        void requireSafe() {
            assertTrue(chosen().stream().map(Ballot::plan).distinct().count() <= 1, "two plans are chosen");
            for (Ballot ballot : chosen()) assertFalse(isCalledOff(ballot.number()), "a chosen plan is called off");
        }

        List<Ballot> chosen() {
            return confirmed.keySet().stream()
                    .filter(ballot -> hasQuorum(confirmed, ballot))
                    .toList();
        }

        boolean isCalledOff(long number) {
            long honest = IntStream.range(0, refusals.length)
                    .filter(bank -> refusals[bank] >= number)
                    .count();
            return honest + liars >= banks - quorum + 1 + liars;
        }

        private void accept(int bank, Ballot ballot, long carried) {
            voters.set(bank, voters.get(bank).accept(ballot, carried));
            accepted.computeIfAbsent(ballot, _ -> new HashSet<>()).add(bank);
        }

        private void confirm(int bank, Ballot ballot) {
            voters.set(bank, voters.get(bank).confirm(ballot));
            accepted.computeIfAbsent(ballot, _ -> new HashSet<>()).add(bank);
            confirmed.computeIfAbsent(ballot, _ -> new HashSet<>()).add(bank);
        }

        private boolean hasQuorum(Map<Ballot, Set<Integer>> round, Ballot ballot) {
            return round.getOrDefault(ballot, Set.of()).size() + liars >= quorum;
        }
    }
}
