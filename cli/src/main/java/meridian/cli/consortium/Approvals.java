package meridian.cli.consortium;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.cli.Causes;
import meridian.cli.Terminal;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The approvals in a file that goes from bank to bank.
public final class Approvals {
    private Approvals() {}

    /// One for each bank, the later replacing the earlier.
    public static List<Approval> merged(Stream<Approval> approvals) {
        var byBank = new TreeMap<String, Approval>();
        approvals.forEach(approval -> byBank.put(approval.bank(), approval));
        return List.copyOf(byBank.values());
    }

    /// Leaves out, with a note, those that do not count, so that one bad signature cannot hold up the rest.
    public static List<Approval> valid(
            List<Approval> approvals, Signable subject, Roster roster, SigningDomain domain) {
        return passing(approvals, approval -> approval.check(subject, roster, domain));
    }

    /// The act with no more valid approvals than it needs, since all of them might not fit in a block.
    static Act.Governance actOf(Proposal proposal, List<Approval> offered, Roster roster, SigningDomain domain) {
        var valid = passing(offered, approval -> {
            boolean isOwn = proposal.change() instanceof Change.OfOwnKey own
                    && offered.stream().allMatch(each -> each.bank().equals(own.bank()));
            if (isOwn) approval.checkSigned(proposal, roster, domain);
            else approval.check(proposal, roster, domain);
        });
        return new Act.Governance(
                proposal, valid.stream().limit(Approval.needed(roster)).toList());
    }

    private static List<Approval> passing(List<Approval> approvals, Consumer<Approval> check) {
        var valid = new ArrayList<Approval>();
        for (Approval approval : approvals) {
            try {
                check.accept(approval);
                valid.add(approval);
            } catch (MalformedException e) {
                Terminal.note("Not counted: " + Causes.describe(e));
            }
        }
        return merged(valid.stream());
    }

    public static List<Approval> fromJson(JsonNode file) {
        return fromJson(file, Roster.MAX_BANKS);
    }

    public static List<Approval> fromJson(JsonNode file, int most) {
        return Json.list(file, "approvals", most, json -> {
            Json.allowOnly(json, "bank", "signature");
            return new Approval(Json.text(json, "bank"), Json.parsed(json, "signature", Signature::fromHex));
        });
    }

    public static ObjectNode addTo(ObjectNode file, List<Approval> approvals) {
        var array = file.putArray("approvals");
        approvals.forEach(approval -> array.addObject()
                .put("bank", approval.bank())
                .put("signature", approval.signature().toString()));
        return file;
    }
}
