package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// A roster as some node saw it at a height. It only tells a newcomer, or a process that was away for long, whom to
/// call and which keys to expect there; whatever they then say is checked from the genesis like anything else. Nothing
/// proves it, so no account may be named by it.
///
/// @param handovers from the genesis on, not yet checked. After a restart ceremony they keep a gateway from
///     believing the committee that was replaced
public record RosterFile(Hash ledger, long height, Roster roster, List<Handover> handovers) {
    /// Its name beside the genesis, where nodes and gateways look for it.
    public static final String NAME = "roster.json";

    /// While a file of this name lies beside the genesis, a restart ceremony is under way and no gateway starts.
    public static final String RESTART_PENDING = "restart.pending";

    private static final String FORMAT = "meridian-roster/1";

    public static RosterFile founding(Genesis genesis) {
        return new RosterFile(genesis.hash(), 0, genesis.roster(), List.of());
    }

    public static RosterFile fromJson(byte[] bytes, Genesis genesis) {
        var json = Json.parse(bytes);
        Json.requireFormat(json, FORMAT);
        Json.allowOnly(json, "format", "ledger", "height", "roster", "handovers");
        require(Json.parsed(json, "ledger", Hash::fromHex).equals(genesis.hash()), "the roster is of another ledger");
        Roster roster = Reader.decode(Json.hex(json, "roster"), Roster::read);
        for (Bank founder : genesis.roster().banks()) {
            require(
                    founder.name().equals(roster.nameOfBank(founder.index())),
                    "its banks are not those of the genesis");
        }
        return new RosterFile(
                genesis.hash(),
                Json.integer(json, "height"),
                roster,
                Reader.decode(Json.hex(json, "handovers"), in -> in.list(EpochChain.MAX_HANDOVERS, Handover::read)));
    }

    public byte[] toJson() {
        var json = Json.object()
                .put("format", FORMAT)
                .put("ledger", ledger.toString())
                .put("height", height);
        json.put("roster", new Bytes(roster.encoded()).toString());
        return Json.toBytes(
                json.put("handovers", new Bytes(new Writer().list(handovers).toBytes()).toString()));
    }
}
