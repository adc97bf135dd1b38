package meridian.gateway.iso;

import java.util.Locale;
import java.util.regex.Pattern;

/// The spellings of BICs, IBANs and banks' own numbers. The checks throw `IllegalArgumentException` with the reason.
final class Identifiers {
    static final int FULL_BIC_LENGTH = 11;

    private static final int SHORT_BIC_LENGTH = 8;

    private static final Pattern IBAN = Pattern.compile("[A-Z]{2}[0-9]{2}[A-Z0-9]{1,30}");
    private static final Pattern BIC = Pattern.compile("[A-Z0-9]{11}");
    private static final Pattern SCIENTIFIC = Pattern.compile("[0-9][.,][0-9]+E\\+[0-9]+");
    private static final Pattern FORMATTED = Pattern.compile("[0-9]+[.,]0+|[0-9]{1,3}(,[0-9]{3})+(\\.0+)?");
    private static final Pattern SPACES = Pattern.compile("\\h");

    private Identifiers() {}

    static String unrounded(String identifier) {
        if (!SCIENTIFIC.matcher(identifier).matches()) return identifier;
        throw new IllegalArgumentException("a spreadsheet has rounded it; format the column as text");
    }

    /// For the number of a bank or a branch. An account's own may really end in `.00`.
    static String unformatted(String identifier) {
        if (!FORMATTED.matcher(identifier).matches()) return unrounded(identifier);
        throw new IllegalArgumentException("a spreadsheet has made a number of it; format the column as text");
    }

    static boolean isBic(String written) {
        return BIC.matcher(fullBic(compact(written))).matches();
    }

    static String checkedBic(String written) {
        if (isBic(written)) return fullBic(compact(written));
        throw new IllegalArgumentException("a BIC has 8 or 11 letters and digits");
    }

    static boolean looksLikeIban(String compacted) {
        return IBAN.matcher(compacted).matches();
    }

    static String checkedIban(String written) {
        String iban = compact(written);
        if (!looksLikeIban(iban)) throw new IllegalArgumentException("not an IBAN");
        int remainder = 0;
        for (int i = 0; i < iban.length(); i++) {
            int value = Character.digit(iban.charAt((i + 4) % iban.length()), Character.MAX_RADIX);
            remainder = (remainder * (value < 10 ? 10 : 100) + value) % 97;
        }
        if (remainder != 1) throw new IllegalArgumentException("its check digits are wrong");
        return iban;
    }

    static String fullBic(String bic) {
        return bic.length() == SHORT_BIC_LENGTH ? compact(bic) + "XXX" : compact(bic);
    }

    /// Of a full BIC. Anything else is returned as it is.
    static String headOffice(String bic) {
        return bic.length() == FULL_BIC_LENGTH ? fullBic(bic.substring(0, SHORT_BIC_LENGTH)) : bic;
    }

    static String compact(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c < '0' || c > 'Z') return SPACES.matcher(text).replaceAll("").toUpperCase(Locale.ROOT);
        }
        return text;
    }
}
