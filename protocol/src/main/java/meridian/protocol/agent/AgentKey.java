package meridian.protocol.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.protocol.wire.MalformedException.require;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// One identifier of an agent. Keys are compared exactly, so callers normalise their texts first. Any text makes a
/// key that can be looked up, but only one that [#isWellFormed] can be registered.
///
/// @param system the clearing system within which a member id counts. Empty if it names none, and for a BIC
/// @param id a BIC of 11 characters, or a member id
public record AgentKey(Kind kind, String system, String id) implements Writable, Comparable<AgentKey> {
    /// Before a bank's name, this makes a member id that can never mean anything else.
    public static final String NAMED = "bank:";

    private static final int MAX_TEXT_BYTES = 140;
    private static final int SHORT_BIC = 8;
    private static final String HEAD_OFFICE = "XXX";
    private static final Comparator<AgentKey> ORDER =
            Comparator.comparing(AgentKey::id).thenComparing(AgentKey::system).thenComparing(AgentKey::kind);

    public enum Kind {
        BIC,
        MEMBER
    }

    /// A BIC of 8 characters is short for its head office's.
    public static AgentKey bic(String bic) {
        return new AgentKey(Kind.BIC, "", bic.length() == SHORT_BIC ? bic + HEAD_OFFICE : bic);
    }

    public static AgentKey member(String system, String id) {
        return new AgentKey(Kind.MEMBER, system, id);
    }

    /// A member id that names no clearing system.
    public static AgentKey member(String id) {
        return member("", id);
    }

    /// A bank's name, that name behind [#NAMED], and its BIC if it has one.
    public static List<AgentKey> ownOf(Bank bank) {
        return Stream.concat(
                        Stream.of(member(bank.name()), member(NAMED + bank.name())),
                        Stream.ofNullable(bank.bic()).map(AgentKey::bic))
                .toList();
    }

    /// Null unless this is the BIC of a branch.
    public @Nullable AgentKey headOffice() {
        return kind == Kind.BIC && Names.isBic(id) && !id.endsWith(HEAD_OFFICE)
                ? bic(id.substring(0, SHORT_BIC))
                : null;
    }

    public boolean isWellFormed() {
        return switch (kind) {
            case BIC -> system.isEmpty() && id.length() > SHORT_BIC && Names.isBic(id);
            case MEMBER -> !id.isEmpty() && isPlain(id) && isPlain(system);
        };
    }

    /// It asks nothing that depends on the version of Unicode, since every node must judge alike.
    private static boolean isPlain(String text) {
        return text.getBytes(UTF_8).length <= MAX_TEXT_BYTES
                && text.equals(text.trim())
                && text.chars().noneMatch(Character::isISOControl);
    }

    static AgentKey read(Reader in) {
        Kind kind = in.oneOf(Kind.values());
        var key = new AgentKey(kind, kind == Kind.BIC ? "" : in.text(MAX_TEXT_BYTES), in.text(MAX_TEXT_BYTES));
        require(key.isWellFormed(), "an agent's identifier is malformed");
        return key;
    }

    @Override
    public void write(Writer out) {
        out.u8(kind.ordinal());
        if (kind == Kind.MEMBER) out.text(system);
        out.text(id);
    }

    /// Keeps a table quick though its keys were chosen to have one `hashCode`.
    @Override
    public int compareTo(AgentKey that) {
        return ORDER.compare(this, that);
    }

    @Override
    public String toString() {
        if (kind == Kind.BIC) return "the BIC " + id;
        return "the member id '" + id + "'" + (system.isEmpty() ? "" : " of '" + system + "'");
    }
}
