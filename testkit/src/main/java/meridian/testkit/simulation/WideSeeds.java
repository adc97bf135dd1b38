package meridian.testkit.simulation;

import meridian.protocol.roster.Roster;

/// The seeds whose plots all have more than [Roster#FEW_BANKS] banks, among which members and gateways are sparing.
public final class WideSeeds {
    /// Every seed from here on is wide.
    private static final long ALL_FROM = 1_000_000_000;

    /// So is one in this many below it. No seed that had failed before is among them.
    private static final int EVERY = 29;

    public static final int FIRST = 20;

    private WideSeeds() {}

    /// What a plot of this seed begins its plan with.
    public static Simulation simulation(long seed) {
        boolean isWide = seed >= ALL_FROM || seed % EVERY == FIRST;
        return Simulation.withSeed(seed).bystanders(isWide ? Roster.FEW_BANKS : 0);
    }
}
