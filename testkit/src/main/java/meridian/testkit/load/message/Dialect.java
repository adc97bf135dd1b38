package meridian.testkit.load.message;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;

/// How one bank's system writes a pacs.008.
///
/// @param version of the schema, such as `08`
/// @param prefix of the namespace, or empty
/// @param lineEnd what follows an element, or empty for one long line
/// @param indent for each level
record Dialect(String version, String prefix, String lineEnd, String indent, ZoneOffset zone, Set<Trait> traits) {
    enum Trait {
        UETR,
        TX_ID,
        INSTR_ID,
        /// Its `EndToEndId` is `NOTPROVIDED`.
        NO_END_TO_END_ID,
        DECLARATION,
        /// An envelope holds a business application header and the document.
        ENVELOPE,
        /// It has the instrument `INST` and a time of acceptance.
        INSTANT,
        /// It names the instructing and the instructed agent.
        ROUTE,
        /// An agent is an `Othr/Id`, and not a member id.
        OTHER_AGENTS,
        ADDRESS_LINES,
        /// It writes `12.5` for `12.50`.
        SHORT_AMOUNTS,
        /// It writes what is not ASCII as character references.
        REFERENCES
    }

    private static final ZoneOffset BERLIN = ZoneOffset.ofHours(1);
    private static final ZoneOffset ATHENS = ZoneOffset.ofHours(2);

    /// They go round the banks, from the largest. A run's seed changes none, so that any two runs can be compared.
    static final List<Dialect> ALL = List.of(
            of(
                    "08",
                    "",
                    "",
                    "",
                    BERLIN,
                    Trait.UETR,
                    Trait.TX_ID,
                    Trait.INSTR_ID,
                    Trait.DECLARATION,
                    Trait.INSTANT,
                    Trait.ROUTE),
            of("08", "pacs", "", "", ZoneOffset.UTC, Trait.UETR, Trait.INSTR_ID, Trait.ADDRESS_LINES),
            of("02", "", "\n", "  ", BERLIN, Trait.TX_ID, Trait.DECLARATION, Trait.INSTANT, Trait.ADDRESS_LINES),
            of("10", "", "", "", ZoneOffset.UTC, Trait.UETR, Trait.TX_ID, Trait.ENVELOPE, Trait.SHORT_AMOUNTS),
            of(
                    "08",
                    "",
                    "\r\n",
                    "\t",
                    ATHENS,
                    Trait.TX_ID,
                    Trait.NO_END_TO_END_ID,
                    Trait.OTHER_AGENTS,
                    Trait.REFERENCES),
            of(
                    "13",
                    "",
                    "",
                    "",
                    ZoneOffset.UTC,
                    Trait.UETR,
                    Trait.TX_ID,
                    Trait.DECLARATION,
                    Trait.OTHER_AGENTS,
                    Trait.ROUTE),
            of("07", "ns2", "", "", ATHENS, Trait.TX_ID, Trait.INSTR_ID, Trait.SHORT_AMOUNTS, Trait.DECLARATION),
            of("12", "", "\n", "    ", BERLIN, Trait.UETR, Trait.ADDRESS_LINES, Trait.REFERENCES));

    private static Dialect of(
            String version, String prefix, String lineEnd, String indent, ZoneOffset zone, Trait... traits) {
        return new Dialect(version, prefix, lineEnd, indent, zone, Set.of(traits));
    }

    static Dialect ofBank(int bank) {
        return ALL.get(bank % ALL.size());
    }

    boolean has(Trait trait) {
        return traits.contains(trait);
    }
}
