package meridian.gateway.iso;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How the elements of a transaction differ between the schemas of pacs.008, from version 2 to 14.
final class Versions {
    /// The versions from which each set of names holds.
    static final List<Integer> ERAS = List.of(2, 3, 7, 8);

    /// Stands for the version of a message with no namespace.
    static final int UNSTATED = 0xFF;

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

    private static final Set<String> DIFFERING = Stream.concat(
                    RENAMED.values().stream().flatMap(List::stream).flatMap(each -> Stream.of(each.before, each.after)),
                    RESHAPED.values().stream().flatMap(Set::stream))
            .collect(Collectors.toUnmodifiableSet());

    private Versions() {}

    /// Whether an element of this name is renamed or reshaped in any parent.
    static boolean mayDiffer(String name) {
        return DIFFERING.contains(name);
    }

    static List<Renaming> renamedIn(String parent) {
        return RENAMED.getOrDefault(parent, List.of());
    }

    static Set<String> reshapedIn(String parent) {
        return RESHAPED.getOrDefault(parent, Set.of());
    }

    /// Null if all versions have this name.
    static @Nullable Renaming renaming(ElementName parent, String name) {
        for (int i = 0; i < parent.renamedChildren.size(); i++) {
            Renaming each = parent.renamedChildren.get(i);
            if (each.before.equals(name) || each.after.equals(name)) return each;
        }
        return null;
    }

    /// One byte that is not 0, for a text such as `pacs.008.001.08`.
    static int numberOf(String version) {
        int at = version.length() - ".00".length();
        int number = UsualTime.fits(version, at, ".00") ? Integer.parseInt(version, at + 1, version.length(), 10) : 0;
        return number == 0 ? UNSTATED : number;
    }
}
