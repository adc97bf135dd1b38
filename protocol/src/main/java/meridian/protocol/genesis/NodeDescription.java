package meridian.protocol.genesis;

import static java.util.Objects.requireNonNullElse;
import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.crypto.PublicKey;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// What a bank publishes about one of its nodes.
///
/// @param role the role in which it begins
public record NodeDescription(
        String name,
        Role role,
        PublicKey identityKey,
        @Nullable PublicKey votingKey,
        Address address,
        Location location)
        implements Writable {
    public NodeDescription {
        Names.checkNode(name);
        require(role != Role.CONVICTED, "a node begins as core, standby or watcher");
        require(
                (role == Role.WATCHER) == (votingKey == null),
                "core and standby nodes have a voting key, and watchers have none");
    }

    public Node toNode(int bank) {
        return new Node(name, bank, identityKey, votingKey, address, location, false, false);
    }

    public static NodeDescription read(Reader in) {
        return new NodeDescription(
                Names.read(in),
                in.oneOf(Role.values()),
                PublicKey.read(in),
                in.optional(PublicKey::read),
                Address.read(in),
                Location.read(in));
    }

    @Override
    public void write(Writer out) {
        out.text(name)
                .u8(role.ordinal())
                .put(identityKey)
                .optional(votingKey)
                .put(address)
                .put(location);
    }

    public static NodeDescription fromJson(JsonNode json) {
        Json.allowOnly(json, "name", "role", "address", "location", "identity_key", "voting_key");
        return new NodeDescription(
                Json.text(json, "name"),
                Json.oneOf(json, "role", Role.values()),
                Json.parsed(json, "identity_key", PublicKey::fromHex),
                Json.optional(json, "voting_key", PublicKey::fromHex),
                Json.parsed(json, "address", Address::parse),
                requireNonNullElse(Json.optional(json, "location", Location::new), Location.UNKNOWN));
    }

    public ObjectNode toJson() {
        var json = Json.object().put("name", name).put("role", Json.nameOf(role));
        json.put("address", address.toString());
        if (location.isKnown()) json.put("location", location.name());
        json.put("identity_key", identityKey.toString());
        return votingKey == null ? json : json.put("voting_key", votingKey.toString());
    }
}
