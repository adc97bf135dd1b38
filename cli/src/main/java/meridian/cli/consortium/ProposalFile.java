package meridian.cli.consortium;

import static meridian.protocol.wire.MalformedException.require;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.json.Claims;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Approval;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/// A proposal on its way round the banks. What the file says in words is checked against what would be signed.
///
/// @param descriptionSignature where it admits or readmits a bank, that bank's own signature on its description. So
///     whoever has checked the governance key with the bank has checked all the rest
record ProposalFile(
        Hash ledger, Proposal proposal, @Nullable Signature descriptionSignature, List<Approval> approvals) {
    private static final String FORMAT = "meridian-proposal/2";
    /// That of a proposal which describes no bank and no standby, whose words are complete in every release.
    private static final String FIRST_FORMAT = "meridian-proposal/1";
    private static final String DESCRIPTION_SIGNATURE = "description_signature";

    static Proposal propose(Change change, long expiresMillis) {
        return new Proposal(new SecureRandom().nextLong(), expiresMillis, change);
    }

    static void requireNew(Path file) {
        if (Files.exists(file)) throw new CommandFailure(file + " already exists; choose another --out");
    }

    static ProposalFile read(Path file, SigningDomain domain) {
        ProposalFile read = PublicFiles.read(file, ProposalFile::fromJson);
        if (!read.ledger.equals(domain.ledger())) throw new CommandFailure(file + " is a proposal for another ledger");
        if (read.proposal.change() instanceof Change.OfDescription described
                && !read.isSignedBy(described.bank(), domain)) {
            throw new CommandFailure(
                    file + ": the description of " + described.bank().name() + " is not the one that it signed");
        }
        return read;
    }

    private boolean isSignedBy(BankDescription bank, SigningDomain domain) {
        return descriptionSignature != null && new SignedDescription(bank, descriptionSignature).holds(domain.scheme());
    }

    ProposalFile with(Approval approval) {
        return new ProposalFile(
                ledger,
                proposal,
                descriptionSignature,
                Approvals.merged(Stream.concat(approvals.stream(), Stream.of(approval))));
    }

    byte[] toJson() {
        return Json.toBytes(toTree());
    }

    private ObjectNode toTree() {
        var json = Json.object().put("format", formatOf(proposal)).put("ledger", ledger.toString());
        json.put("change", proposal.change().describe());
        json.put("expires", Instant.ofEpochMilli(proposal.expiresMillis()).toString());
        if (descriptionSignature != null) json.put(DESCRIPTION_SIGNATURE, descriptionSignature.toString());
        return Approvals.addTo(json.put("proposal", new Bytes(proposal.encoded()).toString()), approvals);
    }

    private static ProposalFile fromJson(byte[] bytes) {
        var json = Json.parse(bytes);
        boolean isFirst = FIRST_FORMAT.equals(json.path("format").stringValue(""));
        if (!isFirst) Json.requireFormat(json, FORMAT);
        Proposal proposal = Reader.decode(Json.hex(json, "proposal"), Proposal::read);
        require(
                !isFirst || formatOf(proposal).equals(FIRST_FORMAT),
                "in this older format the words leave out keys, so propose it again with this release");
        var file = new ProposalFile(
                Json.parsed(json, "ledger", Hash::fromHex),
                proposal,
                proposal.change() instanceof Change.OfDescription
                        ? Json.parsed(json, DESCRIPTION_SIGNATURE, Signature::fromHex)
                        : null,
                Approvals.fromJson(json));
        Claims.requireSame(json, file.toTree());
        return file;
    }

    private static String formatOf(Proposal proposal) {
        return switch (proposal.change()) {
            case Change.OfDescription _ -> FORMAT;
            case Change.AddNode(var _, var node) when node.votingKey() != null -> FORMAT;
            default -> FIRST_FORMAT;
        };
    }
}
