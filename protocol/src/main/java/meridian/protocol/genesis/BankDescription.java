package meridian.protocol.genesis;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.FlaggedKey;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Quotas;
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
        List<NodeDescription> nodes,
        Charter charter)
        implements Signable {
    public static final int MAX_NODES = 256;

    private static final int HEAD_OFFICE_CHARACTERS = 8;
    private static final String PARTICIPANT = "participant";

    public BankDescription {
        Names.checkBank(name);
        Names.checkBic(bic);
        nodes = List.copyOf(nodes);
        require(nodes.size() <= MAX_NODES, "a bank describes at most " + MAX_NODES + " nodes");
        require(charter.sharesEqually(), "unknown flags");
        require(
                charter.quotas() == null || charter.quotas().credits() == Quotas.USUAL_CREDITS,
                "only 'propose quotas' sets a bank's recent credits");
        require(charter.governs() || nodes.isEmpty(), "a participant has no node");
    }

    /// A governor that asks for no quotas of its own.
    public BankDescription(
            String name,
            @Nullable String bic,
            PublicKey paymentKey,
            PublicKey gatewayKey,
            PublicKey governanceKey,
            @Nullable PublicKey treasuryKey,
            List<NodeDescription> nodes) {
        this(name, bic, paymentKey, gatewayKey, governanceKey, treasuryKey, nodes, Charter.EQUAL);
    }

    public BankDescription with(Charter asked) {
        return new BankDescription(name, bic, paymentKey, gatewayKey, governanceKey, treasuryKey, nodes, asked);
    }

    /// A BIC that two banks claim names neither. An unlisted branch stands for its head office, and a name in small
    /// letters for the one in capitals, so a bank that took such a spelling would get the other's payments.
    public void requireOwnNames(Roster roster) {
        requireOwnNames(roster.banks());
    }

    public void requireOwnNames(List<Bank> banks) {
        String headOffice = bic == null ? null : bic.substring(0, HEAD_OFFICE_CHARACTERS);
        Bank listed = banks.stream()
                .filter(bank -> bank.name().equals(name))
                .findAny()
                .orElse(null);
        boolean isItsOwnBranch = listed != null && Names.isSameBic(bic, listed.bic());
        for (Bank other : banks) {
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
                index,
                name,
                bic,
                List.of(paymentKey),
                List.of(gatewayKey),
                governanceKey,
                treasuryKey,
                false,
                false,
                charter.ofFounder());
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
                in.list(MAX_NODES, NodeDescription::read),
                hasBic.charter());
    }

    @Override
    public void write(Writer out) {
        out.text(name).put(new FlaggedKey(bic != null, treasuryKey, charter));
        if (bic != null) out.text(bic);
        out.put(paymentKey).put(gatewayKey).put(governanceKey).list(nodes);
    }

    public static BankDescription fromJson(JsonNode json) {
        Json.allowOnly(
                json,
                "name",
                "bic",
                "payment_key",
                "gateway_key",
                "governance_key",
                "treasury_key",
                "nodes",
                "class",
                "quotas");
        require(
                !json.has("class") || Json.text(json, "class").equals(PARTICIPANT),
                "'class' is 'participant', or is left out");
        return new BankDescription(
                Json.text(json, "name"),
                Json.optional(json, "bic", bic -> bic),
                Json.parsed(json, "payment_key", PublicKey::fromHex),
                Json.parsed(json, "gateway_key", PublicKey::fromHex),
                Json.parsed(json, "governance_key", PublicKey::fromHex),
                Json.optional(json, "treasury_key", PublicKey::fromHex),
                Json.list(json, "nodes", MAX_NODES, NodeDescription::fromJson),
                Charter.asked(
                        !json.has("class"), json.has("quotas") ? Quotas.fromJson(Json.child(json, "quotas")) : null));
    }

    public ObjectNode toJson() {
        var json = Json.object().put("name", name);
        if (bic != null) json.put("bic", bic);
        json.put("payment_key", paymentKey.toString()).put("gateway_key", gatewayKey.toString());
        json.put("governance_key", governanceKey.toString());
        if (treasuryKey != null) json.put("treasury_key", treasuryKey.toString());
        if (!charter.governs()) json.put("class", PARTICIPANT);
        Quotas quotas = charter.quotas();
        if (quotas != null) json.set("quotas", quotas.toJson());
        json.putArray("nodes")
                .addAll(nodes.stream().map(NodeDescription::toJson).toList());
        return json;
    }
}
