package meridian.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/// Tells from a node's overview that more than f members have dropped its key or address. Members that are merely
/// down or paused do not count.
public final class CutOff {
    private final Supplier<Optional<JsonNode>> overview;
    private final BiPredicate<JsonNode, String> hasDropped;
    private final Duration beyondDoubt;
    private boolean wasSeen;
    private long sinceNanos;

    private CutOff(
            Supplier<Optional<JsonNode>> overview, BiPredicate<JsonNode, String> hasDropped, Duration beyondDoubt) {
        this.overview = overview;
        this.hasDropped = hasDropped;
        this.beyondDoubt = beyondDoubt;
    }

    /// A member refuses the node's key, or has a new one itself and so never gets to say that.
    public static CutOff ofKey(Supplier<Optional<JsonNode>> overview) {
        return new CutOff(
                overview, (seen, member) -> problemWith(member, seen).contains("wrong_key"), Duration.ofSeconds(1));
    }

    /// A member takes the node's calls and answers elsewhere. A paused one looks the same until its connection is
    /// given up.
    public static CutOff ofAddress(Supplier<Optional<JsonNode>> overview) {
        return new CutOff(
                overview,
                (seen, member) -> problemWith(member, seen).isEmpty() && isSilent(member, seen),
                Duration.ofSeconds(3));
    }

    public boolean isSeen() {
        return overview.get().filter(this::isShownBy).isPresent();
    }

    /// Looks once more, and returns whether every look has shown it for long enough.
    public boolean hasLasted() {

        if (!wasSeen) sinceNanos = System.nanoTime();
        boolean isLongEnough = System.nanoTime() - sinceNanos >= beyondDoubt.toNanos();
        wasSeen = isSeen();
        return wasSeen && isLongEnough;
    }

    private boolean isShownBy(JsonNode seen) {
        JsonNode members = seen.path("status").path("committee");
        long dropped = members.valueStream()
                .filter(member -> hasDropped.test(seen, member.asString()))
                .count();
        return dropped > members.size() / 3;
    }

    private static String problemWith(String member, JsonNode seen) {
        return seen.path("status").path("unreachable").path(member).asString("");
    }

    private static boolean isSilent(String member, JsonNode seen) {
        return !member.equals(seen.path("status").path("name").asString())
                && seen.path("nodes")
                        .valueStream()
                        .anyMatch(node -> node.path("name").asString().equals(member)
                                && node.path("silent").asBoolean());
    }
}
