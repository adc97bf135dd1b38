package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The parameters that have been set. One that a later version adds has its default until governance sets it, so
/// adding it changes no hash.
public record Parameters(SortedMap<String, Long> values, DayCalendar calendar) implements Writable {
    /// The name of a last entry, which has the calendar in place of a number.
    private static final String CALENDAR = "calendar";

    public Parameters(SortedMap<String, Long> values) {
        this(values, DayCalendar.NONE);
    }

    public Parameters {
        values.forEach((name, value) -> Parameter.named(name).check(value));
        values = Collections.unmodifiableSortedMap(new TreeMap<>(values));
    }

    /// Every parameter, set as for a new ledger. That leaves the number of funding approvals to the rules, and
    /// a bank's share of the log to its default.
    public static Parameters defaults() {
        var values = new TreeMap<String, Long>();
        for (Parameter parameter : Parameter.values()) values.put(parameter.toString(), parameter.byDefault());
        values.remove(Parameter.BANK_BYTES_PER_DAY.toString());
        return new Parameters(values).with(Parameter.FUNDING_APPROVALS, 1);
    }

    public long get(Parameter parameter) {
        return values.getOrDefault(parameter.toString(), parameter.byDefault());
    }

    public Parameters with(Parameter parameter, long value) {
        var changed = new TreeMap<>(values);
        changed.put(parameter.toString(), value);
        return new Parameters(changed, calendar);
    }

    public Parameters with(DayCalendar other) {
        return new Parameters(values, other);
    }

    public static Parameters read(Reader in) {
        var values = new TreeMap<String, Long>();
        for (int left = in.count(Parameter.values().length + 1); left > 0; left--) {
            String name = Names.read(in);
            if (left == 1 && name.equals(CALENDAR)) return new Parameters(values, DayCalendar.read(in));
            require(values.isEmpty() || values.lastKey().compareTo(name) < 0, "parameters are out of order");
            values.put(name, in.u64());
        }
        return new Parameters(values);
    }

    @Override
    public void write(Writer out) {
        var entries = new ArrayList<Writable>();
        values.forEach((name, value) -> entries.add(each -> each.text(name).u64(value)));
        if (!calendar.isNone()) entries.add(last -> last.text(CALENDAR).put(calendar));
        out.list(entries);
    }
}
