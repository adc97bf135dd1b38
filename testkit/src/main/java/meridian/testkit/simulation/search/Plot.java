package meridian.testkit.simulation.search;

import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Switch;
import meridian.testkit.simulation.search.fork.ForkRun;

/// The stories that a seed tells, each on a consortium of its own.
public enum Plot {
    FAULTS,
    LIARS,
    OUTAGE,
    CEREMONY,
    OPENINGS,
    FORKS,
    UPGRADE,
    SEATS,
    PARTICIPANTS,
    SWITCH,
    RESIZE,
    /// The switch to version 5 of the rules.
    FIFTH,
    /// A ceremony under that version.
    BRANCHES,
    WINDOW,
    /// Payments by message under that version, and across the switch to it.
    RIVALS;

    /// Runs a seed to its end.
    ///
    /// @throws AssertionError if a promise is broken or anything throws, with the command that repeats it
    public Counts run(long seed) {
        return switch (this) {
            case FAULTS -> RandomRun.run(seed);
            case LIARS -> {
                var run = new LiarsRun(seed);
                yield explaining(seed, run.consortium(), run::play);
            }
            case CEREMONY, BRANCHES -> {
                var run = new CeremonyRun(seed, this == CEREMONY ? FourthRules.VERSION : FifthRules.VERSION);
                yield explaining(seed, run.consortium(), run::play);
            }
            case OPENINGS -> {
                var run = new OpeningsRun(seed);
                yield explaining(seed, run.consortium(), run::play);
            }
            case FORKS -> {
                var run = new ForkRun(seed);
                yield explaining(
                        seed,
                        run.consortium(),
                        () -> new Counts(Map.of(
                                Counts.Measure.SLOWEST_FORK_PROOFS_MS,
                                        run.play().toMillis(),
                                Counts.Measure.FINGERPRINT,
                                        run.consortium().network().fingerprint())));
            }
            case UPGRADE, SWITCH, FIFTH -> {
                var run = new UpgradeRun(
                        seed, this == UPGRADE ? Switch.THIRD : this == SWITCH ? Switch.FOURTH : Switch.FIFTH);
                yield explaining(seed, run.consortium(), run::play);
            }
            case WINDOW -> {
                var run = new WindowRun(seed);
                yield explaining(seed, run.consortium(), run::play);
            }
            case RIVALS -> {
                var run = new RivalsRun(seed);
                yield explaining(seed, run.consortium(), run::play);
            }
            case SEATS -> {
                var run = new SeatsRun(seed);
                yield explaining(seed, run.consortium(), run::play);
            }
            case RESIZE -> {
                var run = new ResizeRun(seed);
                yield explaining(seed, run.consortium(), run::play);
            }
            case PARTICIPANTS -> {
                var run = new ParticipantsRun(seed);
                yield explaining(seed, run.consortium(), run::play);
            }
            case OUTAGE -> {
                var run = new OutageRun(seed);
                yield explaining(seed, run.consortium(), run::play);
            }
        };
    }

    Counts explaining(long seed, Consortium consortium, Supplier<Counts> play) {
        try {
            return play.get();
        } catch (RuntimeException | Error e) {
            throw new AssertionError(
                    "seed " + seed + " failed at " + consortium.now().toMillis() + " ms: " + e.getMessage()
                            + "\nRepeat it with: ./meridian simulate --plot " + this + " --seed " + seed + " --trace",
                    e);
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
