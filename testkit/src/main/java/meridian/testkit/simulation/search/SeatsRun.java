package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import meridian.client.ReceiptLookup;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Reseating;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Counts.Measure;

/// A plot in which several seats change at once: the committee grows and shrinks, or loses f members together. A
/// fault meets each such act within its few milliseconds, beside those at random times. The committee is never
/// smaller than at the founding, so the unreliable nodes stay within its f.
final class SeatsRun {
    private static final List<Fault> FAULTS = Stream.of(Fault.values())
            .filter(fault -> !Set.of(Fault.GOVERNANCE, Fault.SUSPENSION, Fault.ROGUE_BANK)
                    .contains(fault))
            .toList();

    private final Dice dice;
    private final int small;
    private final int large;
    private final Consortium consortium;
    private final Traffic traffic;
    private final Stage stage;
    private final List<Fault> kinds;
    private long struckEpoch;

    SeatsRun(long seed) {
        dice = new Dice(seed ^ 0x5EA7L << 40).fork();
        small = dice.chance(0.75) ? 4 : 7;
        large = small + (dice.chance(small == 4 ? 0.1 : 0.4) ? 6 : 3);
        consortium = WideSeeds.simulation(seed)
                .cores(small)
                .standbys(large - small + dice.nextInt(2))
                .watchers(dice.nextInt(2))
                .sites(1 + dice.nextInt(5))
                .located(dice.nextBoolean() ? _ -> Location.UNKNOWN : _ -> Setups.anyLocation(dice))
                .parameter(Parameter.SILENCE_MILLIS, dice.scale(500, 2000))
                .found();
        traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING);
        stage = new Stage(consortium, dice, traffic);
        kinds = dice.some((int) dice.scale(1, 8), FAULTS);
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.startAll();
        consortium.awaitService();
        SimBank bank = consortium.bank(0);
        Payment first = consortium.awaitCertificate(bank.account(0).pay(bank.account(7), 1));
        traffic.start(consortium.banks(), (double) dice.scale(2, 20));
        strike();
        long underFaults = deeds(Enactment.Resized.class);

        var recovery = new Recovery(stage);
        recovery.withBareQuorum();
        recovery.withEveryone();
        resizeInPeace();
        traffic.stop();
        consortium.within(Duration.ofSeconds(30)).awaitAnswers(traffic.pending());
        Payment last = consortium.awaitCertificate(bank.account(0).pay(bank.account(7), 1));
        for (Payment payment : List.of(first, last)) {
            ReceiptLookup found = bank.awaitRead(
                    gateway -> gateway.receipt(payment.operation().id()));
            Promise.PROGRESS.require(found.receipt() != null, () -> payment + " has no receipt");
        }
        if (dice.chance(0.3)) WorstDay.strike(stage, dice);
        return new Counts(Map.of(
                Measure.RESIZES,
                deeds(Enactment.Resized.class),
                Measure.RESIZES_UNDER_FAULTS,
                underFaults,
                Measure.EPOCHS_OF_SEVERAL_SWAPS,
                epochsOfSeveralSwaps(),
                Measure.RESTART_CEREMONIES,
                deeds(Enactment.Restarted.class),
                Measure.FINGERPRINT,
                consortium.network().fingerprint()));
    }

    private void strike() {
        consortium.network().tap((_, message) -> {
            if (message instanceof ConsensusMessage.Proposal proposal) meet(proposal.header());
        });
        if (small > 4 && dice.nextBoolean()) {
            stage.unreliable().forEach(dice.nextBoolean() ? Host::pause : Host::cutPower);
            consortium.runUntil(
                    Duration.ofSeconds(4), () -> consortium.committee().epoch() > 1);
            stage.later(consortium::startAll);
        }
        stage.repeat(() -> dice.millis(100, 1000), () -> Governance.propose(stage, new Change.Resize(otherSize())));
        stage.repeat(() -> dice.millis(300, 3000), this::strikeOnce);
        consortium.runFor(dice.millis(2500, 6000));
    }

    private void meet(BlockHeader header) {
        if (header.epoch() <= struckEpoch || header.acts().stream().noneMatch(SeatsRun::changesSeveralSeats)) return;
        struckEpoch = header.epoch();
        stage.after(Duration.ofMillis(dice.nextInt(80)), dice.chance(0.25) ? this::failEverywhere : this::strikeOnce);
    }

    private static boolean changesSeveralSeats(Bytes act) {
        try {
            return Act.fromBytes(act) instanceof Act.OfSeats change && !(change instanceof Act.Swap);
        } catch (MalformedException _) {
            return false;
        }
    }

    private void strikeOnce() {
        Fault fault = dice.pick(kinds);
        consortium.note(fault.name());
        fault.strike(stage);
    }

    private void failEverywhere() {
        consortium.note("every node loses power");
        consortium.nodes().forEach(Host::cutPower);
        consortium.nodes().forEach(node -> stage.later(node::start));
    }

    /// Unless the liars, who are now down, leave too few to fill the seats.
    private void resizeInPeace() {
        int size = otherSize();
        Roster roster = consortium.roster();
        long fit = roster.nodes().stream()
                .filter(node -> roster.mayHoldSeat(node) && consortium.checker().trusts(node.name()))
                .count();
        if (size == large && fit < large) return;
        for (int second = 0; second < Recovery.PROMISED.toSeconds(); second++) {
            Governance.propose(stage, new Change.Resize(size));
            if (consortium.runUntil(
                    Duration.ofSeconds(1), () -> consortium.committee().size() == size)) return;
        }
        Promise.PROGRESS.require(false, () -> "the committee never had " + size + " seats\n" + consortium.describe());
    }

    private int otherSize() {
        return consortium.committee().size() == small ? large : small;
    }

    private long deeds(Class<? extends Enactment.Deed> kind) {
        return consortium.chain().deeds().stream().filter(kind::isInstance).count();
    }

    private long epochsOfSeveralSwaps() {
        long epochs = 0;
        Committee sitting = consortium.genesis().roster().committee();
        for (long height = 1; height <= consortium.chain().height(); height++) {
            Committee next = consortium.chain().commitAt(height).nextCommittee();
            if (next == null) continue;
            Reseating seats = Reseating.between(sitting, next);
            if (seats.keepsSize() && seats.joining().size() > 1) epochs++;
            sitting = next;
        }
        return epochs;
    }
}
