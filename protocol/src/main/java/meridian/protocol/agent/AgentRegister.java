package meridian.protocol.agent;

import static meridian.protocol.wire.MalformedException.require;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Which bank answers for an agent on each settlement date. Immutable, and only ever appended to.
///
/// An entry that could change an answer from one bank to another takes [#NOTICE_DAYS]. So whoever holds the register
/// of day D, however stale, agrees with every later one on each date up to D + 1, or finds no bank.
public final class AgentRegister implements Writable {
    public static final int NOTICE_DAYS = 2;
    public static final int MAX_ENTRIES = 65_536;
    /// Of all entries together, so that a snapshot's manifest still fits in a message.
    public static final int MAX_BYTES = 2 << 20;

    private static final int SPARE_ENTRIES = 2 * Roster.MAX_BANKS;
    private static final int SPARE_BYTES = 144 * Roster.MAX_BANKS;

    public static final AgentRegister EMPTY = new AgentRegister(List.of());

    private final List<AgentEntry> entries;
    private final Map<AgentKey, List<AgentEntry>> byKey = new HashMap<>();
    private final NavigableSet<LocalDate> firstDays = new TreeSet<>();
    private final int sizeBytes;
    private final Hash hash;

    private AgentRegister(List<AgentEntry> entries) {
        this.entries = List.copyOf(entries);
        this.sizeBytes = encoded().length;
        require(entries.size() <= MAX_ENTRIES && sizeBytes <= MAX_BYTES, "the register of agents is full");
        this.hash = Sha256.of("agent-register/1", this);
        for (AgentEntry entry : entries) {
            byKey.computeIfAbsent(entry.key(), _ -> new ArrayList<>(1)).add(entry);
            firstDays.add(entry.firstDay());
        }
    }

    /// The register as it begins: each bank's [own keys](AgentKey#ownOf), but for a BIC that two banks share.
    public static AgentRegister founding(Roster roster) {
        Map<AgentKey, Long> claims = roster.banks().stream()
                .flatMap(bank -> AgentKey.ownOf(bank).stream())
                .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
        var entries = new ArrayList<AgentEntry>();
        for (Bank bank : roster.banks()) {
            for (AgentKey key : AgentKey.ownOf(bank)) {
                if (Objects.equals(claims.get(key), 1L))
                    entries.add(new AgentEntry(key, AgentEntry.EARLIEST, bank.name()));
            }
        }
        return new AgentRegister(entries);
    }

    /// The UTC date of a ledger time.
    public static LocalDate dayOf(long timeMillis) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), ZoneOffset.UTC);
    }

    /// The earliest first day of an entry that [#needsNotice], in a block of this time.
    public static LocalDate firstDayWithNotice(long timeMillis) {
        return dayOf(timeMillis).plusDays(NOTICE_DAYS);
    }

    /// The name of the bank that answers for the key on that date, or null. A branch with no entry in force goes with
    /// its head office.
    public @Nullable String bankOn(AgentKey key, LocalDate date) {
        AgentEntry inForce = null;
        for (AgentEntry entry : entriesOf(key)) {
            if (!entry.firstDay().isAfter(date)
                    && (inForce == null || !entry.firstDay().isBefore(inForce.firstDay()))) inForce = entry;
        }
        if (inForce != null) return inForce.bank();
        AgentKey headOffice = key.headOffice();
        return headOffice == null ? null : bankOn(headOffice, date);
    }

    /// The first date on which every answer is as it is on this one.
    public LocalDate lastChangeBy(LocalDate date) {
        return Objects.requireNonNullElse(firstDays.floor(date), AgentEntry.EARLIEST);
    }

    /// Whether the register already speaks for the key, by an entry of its own or of its head office.
    public boolean needsNotice(AgentKey key) {
        AgentKey headOffice = key.headOffice();
        return byKey.containsKey(key) || (headOffice != null && byKey.containsKey(headOffice));
    }

    /// In the order in which they were made.
    public List<AgentEntry> entries() {
        return entries;
    }

    public List<AgentEntry> entriesOf(AgentKey key) {
        return List.copyOf(byKey.getOrDefault(key, List.of()));
    }

    /// It checks only the bounds. What may be entered is for the ledger's rules to say.
    public AgentRegister with(List<AgentEntry> more) {
        if (more.isEmpty()) return this;
        return new AgentRegister(Stream.concat(entries.stream(), more.stream()).toList());
    }

    /// Proposals must leave room for the banks that are admitted later.
    public void requireRoomForAdmissions() {
        require(
                entries.size() <= MAX_ENTRIES - SPARE_ENTRIES && sizeBytes <= MAX_BYTES - SPARE_BYTES,
                "the register of agents is full");
    }

    public Hash hash() {
        return hash;
    }

    public static AgentRegister read(Reader in) {
        return new AgentRegister(in.list(MAX_ENTRIES, AgentEntry::read));
    }

    @Override
    public void write(Writer out) {
        out.list(entries);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AgentRegister that && hash.equals(that.hash);
    }

    @Override
    public int hashCode() {
        return hash.hashCode();
    }
}
