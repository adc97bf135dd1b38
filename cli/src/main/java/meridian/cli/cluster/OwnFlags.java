package meridian.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// The JVM flags that an operator has given. Most win by coming last, but a JVM refuses two collectors, and a heap that
/// starts above its maximum, so ours give way there.
record OwnFlags(List<String> words) {
    private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC");

    /// Those of ours that only one collector knows, or that suit only it.
    private static final Pattern TUNING =
            Pattern.compile("-XX:(Shenandoah|G1|MaxGCPauseMillis|GCTimeRatio|M..HeapFreeRatio).*|-Xmn.*");

    private static final Pattern MAX_HEAP = Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)([0-9]{1,15})([kKmMgGtT]?)");
    private static final Pattern FIRST_HEAP =
            Pattern.compile("(?:-Xms|-XX:InitialHeapSize=)([0-9]{1,15})([kKmMgGtT]?)");

    /// Those in this environment variable, and in the two that every JVM reads by itself.
    static OwnFlags in(String variable) {
        return new OwnFlags(Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", variable)
                .flatMap(name -> wordsIn(name).stream())
                .toList());
    }

    static List<String> wordsIn(String variable) {
        String value = System.getenv().getOrDefault(variable, "").strip();
        return value.isEmpty() ? List.of() : List.of(value.split("\\s+", -1));
    }

    boolean limitsTheHeap() {
        return mebibytes(MAX_HEAP, words).isPresent() || sizesByShare();
    }

    private boolean sizesByShare() {
        return words.stream().anyMatch(word -> word.startsWith("-XX:MaxRAMPercentage="));
    }

    /// Ours, without what would clash.
    List<String> leaveOf(List<String> ours) {
        var flags = new ArrayList<>(ours);
        if (words.stream().anyMatch(word -> COLLECTOR.matcher(word).matches() && !ours.contains(word)))
            flags.removeIf(COLLECTOR.asMatchPredicate().or(TUNING.asMatchPredicate()));
        OptionalLong ownMax = mebibytes(MAX_HEAP, words);
        OptionalLong ownFirst = mebibytes(FIRST_HEAP, words);
        long first = mebibytes(FIRST_HEAP, ours).orElse(0);
        if (limitsTheHeap()) flags.removeIf(MAX_HEAP.asMatchPredicate());
        if (ownFirst.isPresent() || (ownMax.isPresent() ? ownMax.getAsLong() < first : sizesByShare()))
            flags.removeIf(FIRST_HEAP.asMatchPredicate());
        if (ownFirst.isEmpty() && ownMax.isPresent() && ownMax.getAsLong() < first)
            flags.add("-Xms" + ownMax.getAsLong() + "m");
        if (!limitsTheHeap() && ownFirst.orElse(0) > mebibytes(MAX_HEAP, ours).orElse(Long.MAX_VALUE))
            flags.add("-Xmx" + (ownFirst.getAsLong() + 1) + "m");
        return flags;
    }

    /// The last counts, as for the JVM.
    private static OptionalLong mebibytes(Pattern flag, List<String> among) {
        return among.stream()
                .map(flag::matcher)
                .filter(Matcher::matches)
                .mapToLong(size -> {
                    String unit = size.group(2).toLowerCase(Locale.ROOT);
                    int power = unit.isEmpty() ? 0 : "kmgt".indexOf(unit) + 1;
                    return (long) Math.scalb(Double.parseDouble(size.group(1)), 10 * (power - 2));
                })
                .reduce((_, last) -> last);
    }
}
