package meridian.gateway.iso;

import java.util.Collections;
import java.util.List;
import java.util.Locale;

/// What, besides the agent, can make one account number another customer's. Each is a column of the directory.
enum Qualifier {
    BRANCH(""),
    ISSUER(""),
    SCHEME("BBAN"),
    ACCOUNT_TYPE("CACC");

    /// In a row, it matches every value and none.
    static final String ANY = "*";

    static final List<String> NONE = Collections.nCopies(values().length, "");

    /// The code for what a bare number means anyway.
    private final String usual;

    Qualifier(String usual) {
        this.usual = usual;
    }

    String column() {
        return name().toLowerCase(Locale.ROOT);
    }

    String normalised(String written) {
        String text = Content.normalised(written).toUpperCase(Locale.ROOT);
        return text.equals(usual) ? "" : text;
    }
}
