package meridian.cli.consortium;

import static meridian.protocol.wire.MalformedException.require;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.json.Claims;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Proposals that go round the banks in one file, and that a bank approves together. They are either the parts of a
/// list of agents or of banks, which all take effect, or the rungs of a [Ladder], of which one does.
///
/// @param delay from `enact` to the switch, where there are rungs to choose from
/// @param vouchers for each bank that it admits, that bank's own signature on its description
/// @param signers by bank
record Motion(
        Hash ledger,
        List<Proposal> proposals,
        @Nullable Duration delay,
        List<Signature> vouchers,
        SortedMap<String, Signer> signers) {
    private static final String FORMAT = "meridian-motion/1";
    private static final int MAX_PROPOSALS = 1024;

    /// @param signatures one for each proposal
    /// @param readiness what the bank saw of its processes, if this is a switch. It is not signed
    record Signer(List<Signature> signatures, Readiness.Statement readiness) {}

    Motion {
        require(!proposals.isEmpty(), "it holds no proposal");
        Proposal first = proposals.getFirst();
        for (Proposal proposal : proposals) {
            boolean isAlike = switch (proposal.change()) {
                case Change.RegisterAgents _ -> first.change() instanceof Change.RegisterAgents && delay == null;
                case Change.AdmitBanks _ -> first.change() instanceof Change.AdmitBanks && delay == null;
                case Change.SwitchRules rung ->
                    first.change() instanceof Change.SwitchRules lowest
                            && lowest.version() == rung.version()
                            && (delay != null || proposals.size() == 1);
                default -> false;
            };
            require(
                    isAlike && proposal.expiresMillis() == first.expiresMillis(),
                    "its proposals do not belong together");
        }
        signers.forEach((bank, signer) ->
                require(signer.signatures.size() == proposals.size(), bank + " has not signed each of its proposals"));
    }

    static Motion of(Hash ledger, List<? extends Change> changes, @Nullable Duration delay, long expiresMillis) {
        var proposals = changes.stream()
                .map(change -> ProposalFile.propose(change, expiresMillis))
                .toList();
        return new Motion(ledger, proposals, delay, List.of(), new TreeMap<>());
    }

    static Motion admitting(Hash ledger, List<SignedDescription> banks, long expiresMillis) {
        var parts = Change.AdmitBanks.inParts(
                banks.stream().map(SignedDescription::bank).toList());
        return new Motion(
                ledger,
                of(ledger, parts, null, expiresMillis).proposals,
                null,
                banks.stream().map(SignedDescription::signature).toList(),
                new TreeMap<>());
    }

    /// If not, it is for [ProposalFile] to read, or to refuse.
    static boolean isIn(Path file) {
        return PublicFiles.read(
                file, bytes -> FORMAT.equals(Json.parse(bytes).path("format").stringValue("")));
    }

    static Motion read(Path file, SigningDomain domain) {
        Motion read = PublicFiles.read(file, Motion::fromJson);
        if (!read.ledger.equals(domain.ledger())) throw new CommandFailure(file + " is a proposal for another ledger");
        List<BankDescription> banks = read.banks();
        for (int i = 0; i < banks.size(); i++) {
            if (i >= read.vouchers.size()
                    || !new SignedDescription(banks.get(i), read.vouchers.get(i)).holds(domain.scheme()))
                throw new CommandFailure(
                        file + ": the description of " + banks.get(i).name() + " is not the one that it signed");
        }
        return read;
    }

    /// Null unless it switches the rules.
    Change.@Nullable SwitchRules rules() {
        return proposals.getFirst().change() instanceof Change.SwitchRules rules ? rules : null;
    }

    List<AgentEntry> agents() {
        return proposals.stream()
                .flatMap(proposal -> proposal.change() instanceof Change.RegisterAgents(var entries)
                        ? entries.stream()
                        : Stream.empty())
                .toList();
    }

    /// Those that it admits.
    List<BankDescription> banks() {
        return proposals.stream()
                .flatMap(proposal ->
                        proposal.change() instanceof Change.AdmitBanks(var banks) ? banks.stream() : Stream.empty())
                .toList();
    }

    Instant expires() {
        return Instant.ofEpochMilli(proposals.getFirst().expiresMillis());
    }

    String describe() {
        Change.SwitchRules rules = rules();
        List<BankDescription> banks = banks();
        if (!banks.isEmpty()) {
            long governors =
                    banks.stream().filter(bank -> bank.charter().governs()).count();
            return "admit " + banks.size() + " banks, " + governors + " of them as governors, as the file lists them";
        }
        if (rules == null) return "enter " + agents().size() + " agents in the register, as the file lists them";
        if (delay == null) return rules.describe();
        return "execute by version " + rules.version() + " of the rules, from a height that is chosen when this is"
                + " enacted, about " + delay.toSeconds() + " s ahead";
    }

    Motion approvedBy(OwnBank own, Readiness.Statement readiness) {
        var signer = new Signer(own.approveEach(proposals), readiness);
        return new Motion(ledger, proposals, delay, vouchers, new TreeMap<>(Map.of(own.name(), signer)));
    }

    boolean isCopyOf(Motion other) {
        return proposals.equals(other.proposals);
    }

    /// A bank's entry in the other copy replaces that in this one.
    Motion pooledWith(Motion other) {
        var all = new TreeMap<>(signers);
        all.putAll(other.signers);
        return new Motion(ledger, proposals, delay, vouchers, all);
    }

    /// One of the proposals, with as many approvals from all copies as it needs.
    static Act.Governance actOf(List<Motion> copies, Proposal proposal, Roster roster, SigningDomain domain) {
        int index = copies.getFirst().proposals.indexOf(proposal);
        var offered = copies.stream()
                .flatMap(copy -> copy.signers.entrySet().stream())
                .map(signer -> new Approval(
                        signer.getKey(), signer.getValue().signatures.get(index)))
                .distinct()
                .toList();
        Act.Governance act = Approvals.actOf(proposal, offered, roster, domain);
        Approval.requireConsortium(proposal, act.approvals(), roster, domain);
        return act;
    }

    byte[] toJson() {
        return Json.toBytes(toTree());
    }

    private ObjectNode toTree() {
        var json = Json.object().put("format", FORMAT).put("ledger", ledger.toString());
        json.put("change", describe()).put("expires", expires().toString());
        if (delay != null) json.put("delay_s", delay.toSeconds());
        List<BankDescription> banks = banks();
        for (int i = 0; i < Math.min(banks.size(), vouchers.size()); i++) {
            json.withArrayProperty("banks")
                    .addObject()
                    .put("change", new Change.AdmitBank(banks.get(i)).describe())
                    .put("signature", vouchers.get(i).toString());
        }
        if (!agents().isEmpty()) agents().stream().map(AgentEntry::describe).forEach(json.putArray("agents")::add);
        var approvals = json.putArray("approvals");
        signers.forEach((bank, signer) -> {
            ObjectNode entry = approvals.addObject().put("bank", bank);
            if (rules() != null) signer.readiness.addTo(entry);
            signer.signatures.stream().map(Signature::toString).forEach(entry.putArray("signatures")::add);
        });
        proposals.stream().map(each -> new Bytes(each.encoded()).toString()).forEach(json.putArray("proposals")::add);
        return json;
    }

    private static Motion fromJson(byte[] bytes) {
        JsonNode json = Json.parse(bytes);
        Json.requireFormat(json, FORMAT);
        var signers = new TreeMap<String, Signer>();
        for (JsonNode entry : Json.list(json, "approvals", Roster.MAX_BANKS, each -> each)) {
            Names.checkBank(Json.text(entry, "bank"));
            var signatures = Json.texts(entry, "signatures", MAX_PROPOSALS, Signature::fromHex);
            signers.put(Json.text(entry, "bank"), new Signer(signatures, Readiness.Statement.fromJson(entry)));
        }
        var motion = new Motion(
                Json.parsed(json, "ledger", Hash::fromHex),
                Json.texts(json, "proposals", MAX_PROPOSALS, Motion::proposalIn),
                json.has("delay_s") ? Ladder.requireDelay(Duration.ofSeconds(Json.integer(json, "delay_s"))) : null,
                json.has("banks")
                        ? Json.list(
                                json,
                                "banks",
                                Roster.MAX_BANKS,
                                bank -> Json.parsed(bank, "signature", Signature::fromHex))
                        : List.of(),
                signers);
        Claims.requireSame(json, motion.toTree());
        return motion;
    }

    private static Proposal proposalIn(String hex) {
        return Reader.decode(Bytes.fromHex(hex, hex.length() / 2).array(), Proposal::read);
    }
}
