package meridian.replica.membership;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Collectors;
import meridian.protocol.act.Complaint;
import org.jspecify.annotations.Nullable;

/// How the committee looks from one member, for whoever is on call.
///
/// @param complaints this member's own
/// @param unfilled the members that should have been replaced by now, which is an alarm
/// @param readyStandbys known only while a member is to be replaced
/// @param areEnoughAsking whether 2f members want a swap, without which no standby answers
/// @param commitLagMillis how far each other member's COMMITs trail this node's results, once it has signed one
/// @param openOrder why the committee does not have the size that the banks ordered a while ago
public record SeatReport(
        List<Complaint> complaints,
        List<String> unfilled,
        List<String> readyStandbys,
        boolean areEnoughAsking,
        SortedMap<String, Long> commitLagMillis,
        @Nullable String openOrder) {
    static final SeatReport CALM =
            new SeatReport(List.of(), List.of(), List.of(), false, Collections.emptySortedMap(), null);

    SeatReport with(SortedMap<String, Long> lagMillis, @Nullable String order) {
        return new SeatReport(complaints, unfilled, readyStandbys, areEnoughAsking, lagMillis, order);
    }

    /// What is wrong and why, if a seat should have changed hands and has not.
    public Optional<String> alarm() {
        if (unfilled.isEmpty()) return Optional.ofNullable(openOrder);
        String cause = areEnoughAsking && readyStandbys.isEmpty()
                ? "no standby is ready"
                : "too few members ask for it or are ready";
        return Optional.of(unfilled.stream()
                .map(member -> "the seat of " + member + " is not refilled")
                .collect(Collectors.joining(", and ", "", ": " + cause)));
    }
}
