package meridian.gateway.iso;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// How the elements of a transaction differ between the schemas of pacs.008, from version 2 to 14.
final class Versions {
    /// The versions from which each set of names holds.
    static final List<Integer> ERAS = List.of(2, 3, 7, 8);

    /// Stands for the version of a message with no namespace.
    static final int UNSTATED = 0xFF;
    private static final Pattern NUMBER = Pattern.compile("\\.(0[1-9]|[1-9][0-9])$");

    record Renaming(String before, String after, int version) {
        String in(int era) {
            return era < version ? before : after;
        }
    }

    /// By the parent's name.
    private static final Map<String, List<Renaming>> RENAMED = Map.of(
            "OrgId", List.of(new Renaming("BICOrBEI", "AnyBIC", 3)),
            "ChrgsInf", List.of(new Renaming("Pty", "Agt", 3)),
            "CdtTrfTxInf",
                    List.of(
                            new Renaming("PrvsInstgAgt", "PrvsInstgAgt1", 7),
                            new Renaming("PrvsInstgAgtAcct", "PrvsInstgAgt1Acct", 7)),
            "Tax", List.of(new Renaming("AdmstnZn", "AdmstnZone", 8)));

    /// Each shape of what a version has moved, split or given a code. By the parent's name.
    private static final Map<String, Set<String>> RESHAPED = Map.of(
            "CdtTrfTxInf", Set.of("AccptncDtTm", "PoolgAdjstmntDt", "AddtlDtTm"),
            "RltdRmtInf", Set.of("RmtLctnMtd", "RmtLctnElctrncAdr", "RmtLctnPstlAdr", "RmtLctnDtls"),
            "PstlAdr", Set.of("AdrTp"),
            "Adr", Set.of("AdrTp"),
            "CtctDtls", Set.of("Othr"),
            "Strd", Set.of("RfrdDocAmt"),
            "LineDtls", Set.of("Amt"),
            "RfrdDocInf", Set.of("RltdDt"),
            "Prd", Set.of("Yr"),
            "Dtls", Set.of("Tp", "Cd", "RptgCd"));

    private Versions() {}

    /// Null if all versions have this name.
    static @Nullable Renaming renaming(String parent, String name) {
        List<Renaming> all = RENAMED.get(parent);
        if (all == null) return null;
        for (Renaming each : all) {
            if (each.before.equals(name) || each.after.equals(name)) return each;
        }
        return null;
    }

    static boolean isReshaped(String parent, String name) {
        return RESHAPED.getOrDefault(parent, Set.of()).contains(name);
    }

    /// One byte that is not 0, for a text such as `pacs.008.001.08`.
    static int numberOf(String version) {
        Matcher number = NUMBER.matcher(version);
        return number.find() ? Integer.parseInt(number.group(1)) : UNSTATED;
    }
}
