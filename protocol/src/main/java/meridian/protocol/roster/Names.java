package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import java.util.regex.Pattern;
import meridian.protocol.committee.Member;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// The spelling of names. They are safe as they stand in file names, URLs, CSV and logs.
public final class Names {
    // A bank's name has no dash, because a dash parts it from the number in an account.
    private static final Pattern BANK = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,31}");
    private static final Pattern NODE = Pattern.compile("[A-Za-z][A-Za-z0-9_.-]{0,63}");
    private static final Pattern ANY = Pattern.compile("[A-Za-z0-9_.-]+");
    private static final Pattern BIC = Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?");

    private Names() {}

    /// Reads a name of any kind, which is then safe to show.
    public static String read(Reader in) {
        String name = in.text(Member.MAX_NAME_BYTES);
        require(ANY.matcher(name).matches(), "a name has only letters, digits, '_', '.' and '-'");
        return name;
    }

    public static boolean isBank(String name) {
        return BANK.matcher(name).matches();
    }

    public static void checkBank(String name) {
        require(isBank(name), "a bank's name is a letter and up to 31 letters, digits or '_'");
    }

    public static void checkNode(String name) {
        require(
                NODE.matcher(name).matches(),
                "a node's name is a letter and up to 63 letters, digits, '_', '.' or '-'");
    }

    public static boolean isBic(String bic) {
        return BIC.matcher(bic).matches();
    }

    public static void checkBic(@Nullable String bic) {
        require(bic == null || isBic(bic), "a BIC has 8 or 11 capitals and digits");
    }

    /// A BIC of 8 characters is short for one that ends in `XXX`.
    public static boolean isSameBic(@Nullable String one, @Nullable String other) {
        return one != null && other != null && (one + "XXX").regionMatches(0, other + "XXX", 0, 11);
    }
}
