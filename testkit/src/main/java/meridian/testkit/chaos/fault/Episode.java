package meridian.testkit.chaos.fault;

/// The kinds of trouble that a run draws from. docs/chaos.md describes each.
public enum Episode {
    MINORITY,
    NO_QUORUM,
    BLACKOUT,
    DISKS,
    GATEWAY,
    FLURRY,
    BROKEN_SWAP,
    CHEAT,
    TAKEOVER,
    GOVERNANCE,
    FAILOVER,
    DUEL,
    STRANDED
}
