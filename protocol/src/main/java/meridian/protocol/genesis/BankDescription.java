package meridian.protocol.genesis;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.FlaggedKey;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// All that a bank publishes in order to found or join a ledger. It holds no secret.
public record BankDescription(
        String name,
        @Nullable String bic,
        PublicKey paymentKey,
        PublicKey gatewayKey,
        PublicKey governanceKey,
        @Nullable PublicKey treasuryKey,
        List<NodeDescription> nodes)
        implements Signable {
    public static final int MAX_NODES = 256;

    private static final int HEAD_OFFICE_CHARACTERS = 8;

    public BankDescription {
        Names.checkBank(name);
        Names.checkBic(bic);
        nodes = List.copyOf(nodes);
        require(nodes.size() <= MAX_NODES, "a bank describes at most " + MAX_NODES + " nodes");
    }

    /// A BIC that two banks claim names neither. An unlisted branch stands for its head office, and a name in small
    /// letters for the one in capitals, so a bank that took such a spelling would get the other's payments.
    public void requireOwnNames(Roster roster) {
        String headOffice = bic == null ? null : bic.substring(0, HEAD_OFFICE_CHARACTERS);
        Bank listed = roster.bankNamed(name);
        boolean isItsOwnBranch = listed != null && Names.isSameBic(bic, listed.bic());
        for (Bank other : roster.banks()) {
            if (other.name().equals(name)) continue;
            require(
                    listed != null || !other.name().equalsIgnoreCase(name),
                    name + " differs from " + other.name() + " only in case");
            require(
                    !Names.isSameBic(bic, other.bic()) && (isItsOwnBranch || !Names.isSameBic(headOffice, other.bic())),
                    name + " claims the BIC " + bic + ", which is that of " + other.name());
        }
    }

    public Bank toBank(int index) {
        return new Bank(
                index, name, bic, List.of(paymentKey), List.of(gatewayKey), governanceKey, treasuryKey, false, false);
    }

    @Override
    public String purpose() {
        return "bank-description/1";
    }

    public static BankDescription read(Reader in) {
        String name = Names.read(in);
        var hasBic = FlaggedKey.read(in);
        return new BankDescription(
                name,
                hasBic.flag() ? Names.read(in) : null,
                PublicKey.read(in),
                PublicKey.read(in),
                PublicKey.read(in),
                hasBic.key(),
                in.list(MAX_NODES, NodeDescription::read));
    }

    @Override
    public void write(Writer out) {
        out.text(name).put(new FlaggedKey(bic != null, treasuryKey));
        if (bic != null) out.text(bic);
        out.put(paymentKey).put(gatewayKey).put(governanceKey).list(nodes);
    }

    public static BankDescription fromJson(JsonNode json) {
        Json.allowOnly(json, "name", "bic", "payment_key", "gateway_key", "governance_key", "treasury_key", "nodes");
        return new BankDescription(
                Json.text(json, "name"),
                Json.optional(json, "bic", bic -> bic),
                Json.parsed(json, "payment_key", PublicKey::fromHex),
                Json.parsed(json, "gateway_key", PublicKey::fromHex),
                Json.parsed(json, "governance_key", PublicKey::fromHex),
                Json.optional(json, "treasury_key", PublicKey::fromHex),
                Json.list(json, "nodes", MAX_NODES, NodeDescription::fromJson));
    }

    public ObjectNode toJson() {
        var json = Json.object().put("name", name);
        if (bic != null) json.put("bic", bic);
        json.put("payment_key", paymentKey.toString()).put("gateway_key", gatewayKey.toString());
        json.put("governance_key", governanceKey.toString());
        if (treasuryKey != null) json.put("treasury_key", treasuryKey.toString());
        json.putArray("nodes")
                .addAll(nodes.stream().map(NodeDescription::toJson).toList());
        return json;
    }
}
