package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import java.util.Locale;
import java.util.regex.Pattern;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a node fails together with: `SITE`, or `SITE/MACHINE` if it may share its machine. The consortium approves
/// it, and it does not follow the node's address, since a bank that could choose it could crowd out any member.
public record Location(String name) implements Writable {
    private static final int MAX_BYTES = 320;
    private static final Pattern NAME = Pattern.compile("([a-z][a-z0-9_.-]{0,63}(/[a-z0-9_.:-]{1,253})?)?");

    /// All nodes with no location count as one site.
    public static final Location UNKNOWN = new Location("");

    public Location {
        require(NAME.matcher(name).matches(), "a location is SITE or SITE/MACHINE, such as east or east/rack-3");
    }

    /// Takes either letter case, so that two banks cannot spell one site as two.
    public static Location parse(String text) {
        require(!text.isEmpty(), "a location cannot be empty");
        return new Location(text.toLowerCase(Locale.ROOT));
    }

    public boolean isKnown() {
        return !name.isEmpty();
    }

    public boolean namesMachine() {
        return name.contains("/");
    }

    public String site() {
        return namesMachine() ? name.substring(0, name.indexOf('/')) : name;
    }

    /// A node with no location may be anywhere.
    public boolean sharesASiteWith(Location other) {
        return isKnown() && site().equals(other.site());
    }

    public static Location read(Reader in) {
        return new Location(in.text(MAX_BYTES));
    }

    @Override
    public void write(Writer out) {
        out.text(name);
    }

    @Override
    public String toString() {
        return name;
    }
}
