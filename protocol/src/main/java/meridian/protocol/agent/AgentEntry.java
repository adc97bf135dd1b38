package meridian.protocol.agent;

import static meridian.protocol.wire.MalformedException.require;

import java.time.LocalDate;
import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// One line of the register: for settlement dates from `firstDay` on, this bank answers for the agent.
///
/// @param firstDay [#EARLIEST], or a day from 1970-01-02 to 9999-12-31
/// @param bank its name, or null if none answers any more
public record AgentEntry(
        AgentKey key, LocalDate firstDay, @Nullable String bank) implements Writable {
    /// Before every date.
    public static final LocalDate EARLIEST = LocalDate.MIN;

    private static final LocalDate LATEST = LocalDate.of(9999, 12, 31);

    public AgentEntry {
        require(key.isWellFormed(), "an agent's identifier is a BIC, or up to 140 bytes of plain text");
        require(
                firstDay.equals(EARLIEST) || (firstDay.isAfter(LocalDate.EPOCH) && !firstDay.isAfter(LATEST)),
                "an agent's first day is out of range");
        if (bank != null) Names.checkBank(bank);
    }

    public String describe() {
        return key + " to " + (bank == null ? "no bank" : bank)
                + (firstDay.equals(EARLIEST) ? "" : " from " + firstDay);
    }

    public static AgentEntry read(Reader in) {
        AgentKey key = AgentKey.read(in);
        int day = in.u32();
        return new AgentEntry(key, day == 0 ? EARLIEST : LocalDate.ofEpochDay(day), in.optional(Names::read));
    }

    @Override
    public void write(Writer out) {
        out.put(key).u32(firstDay.equals(EARLIEST) ? 0 : (int) firstDay.toEpochDay());
        out.bool(bank != null);
        if (bank != null) out.text(bank);
    }
}
