package meridian.cli.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.cli.consortium.Approvals;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Approval;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The first two rounds of one ballot, as a plan's file has them. None is known to be valid.
///
/// @param carried an earlier ballot in which `carriedBy` accepted the same plan, or 0
/// @param first the ballot from which it was first carried, or 0. A quorum of its seats is among `firstBy`
/// @param countersignatures of banks that have replaced the roster's key: their reports and votes under later keys
public record Votes(
        long number,
        List<Approval> accepted,
        List<Approval> confirmed,
        long carried,
        List<Approval> carriedBy,
        long first,
        List<Approval> firstBy,
        List<Approval> countersignatures) {
    private static final String COUNTERSIGNED = "countersigned";
    private static final String FIRST = "first_carried_from";
    private static final int MOST_COUNTERSIGNATURES = 1 << 16;

    static Votes none(long number, List<Approval> countersignatures) {
        return new Votes(number, List.of(), List.of(), 0, List.of(), 0, List.of(), countersignatures);
    }

    /// A new ballot for a plan that the consortium has accepted in this one.
    Votes carriedTo(long later) {
        return new Votes(
                later,
                List.of(),
                List.of(),
                number,
                accepted,
                first == 0 ? number : first,
                first == 0 ? accepted : firstBy,
                countersignatures);
    }

    /// Ballots count up from 1. The bound leaves room above any that a liar may propose.
    static long requireNumber(long number) {
        require(number >= 1 && number <= System.currentTimeMillis(), "there is no ballot " + number);
        return number;
    }

    static Votes fromJson(JsonNode file) {
        JsonNode earlier = Json.child(file, "carried_from");
        long number = requireNumber(Json.integer(file, "ballot"));
        long carried = Json.integer(earlier, "ballot");
        require(carried >= 0 && carried < number, "'carried_from' is no earlier ballot");
        JsonNode earliest = carried != 0 && file.has(FIRST) ? Json.child(file, FIRST) : earlier;
        return new Votes(
                number,
                Approvals.fromJson(Json.child(file, "accepted")),
                Approvals.fromJson(Json.child(file, "confirmed")),
                carried,
                Approvals.fromJson(earlier),
                Json.integer(earliest, "ballot"),
                Approvals.fromJson(earliest),
                file.has(COUNTERSIGNED)
                        ? Approvals.fromJson(Json.child(file, COUNTERSIGNED), MOST_COUNTERSIGNATURES)
                        : List.of());
    }

    void addTo(ObjectNode file) {
        file.put("ballot", number);
        Approvals.addTo(file.putObject("carried_from").put("ballot", carried), carriedBy);
        if (first != carried) Approvals.addTo(file.putObject(FIRST).put("ballot", first), firstBy);
        Approvals.addTo(file.putObject("accepted"), accepted);
        Approvals.addTo(file.putObject("confirmed"), confirmed);
        if (!countersignatures.isEmpty()) Approvals.addTo(file.putObject(COUNTERSIGNED), countersignatures);
    }
}
