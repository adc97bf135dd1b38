package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// What receipts and balance proofs share as JSON: the ledger's name, the way from its genesis to a commit, and the
/// names of banks that joined later.
final class ProofFile {
    private ProofFile() {}

    static ObjectNode begin(String format, Genesis genesis) {
        return Json.object()
                .put("format", format)
                .put("ledger", genesis.hash().toString())
                .put("currency", genesis.currency());
    }

    /// The names to show. The genesis has those of the founders; if the proof needs another, the file gets them all.
    static Spelling spell(ObjectNode json, Genesis genesis, Spelling known, TreeRoot certified, int highestBank) {
        Spelling founders = Spelling.of(genesis, genesis.roster());
        if (highestBank < founders.banks().size()
                || certified.leaves() == founders.banks().size()) return founders;
        require(known.banks().size() >= certified.leaves(), "the names of the banks at that height are missing");
        List<String> names = known.banks().subList(0, certified.leaves());
        require(ResultsSummary.namesOf(names).equals(certified), "'banks' is not what the signatures prove");
        names.forEach(json.putArray("banks")::add);
        return new Spelling(names, genesis.decimals());
    }

    /// The names that a file claims, for [#spell] to check.
    static Spelling claimedNames(JsonNode json, Genesis genesis) {
        List<String> names = json.has("banks") ? Json.texts(json, "banks", Roster.MAX_BANKS, name -> name) : List.of();
        return new Spelling(names, genesis.decimals());
    }

    static ObjectNode put(ObjectNode json, Writable proof, Commit commit) {
        return json.put("height", commit.height())
                .put("time", Instant.ofEpochMilli(commit.timeMillis()).toString())
                .put("proof", hex(proof));
    }

    static ObjectNode end(ObjectNode json, Writable proof, Anchor anchor, List<Handover> handovers) {
        put(json, proof, anchor.commit());
        if (anchor.earlier() != null) json.put("earlier", hex(anchor.earlier()));
        Certificate<Commit> certificate = anchor.certificate();
        var signatures = json.putObject("certificate")
                .put("epoch", certificate.statement().epoch())
                .put("height", certificate.statement().height())
                .put("commit", hex(certificate.statement()))
                .putArray("signatures");
        for (var signed : certificate.signatures()) {
            signatures
                    .addObject()
                    .put("seat", signed.seat())
                    .put("signature", signed.signature().toString());
        }
        return put(json, handovers);
    }

    static ObjectNode put(ObjectNode json, List<Handover> handovers) {
        var chain = json.putArray("handovers");
        handovers.forEach(handover -> chain.add(hex(handover)));
        return json;
    }

    static void requireKind(JsonNode json, String format, Genesis genesis) {
        Json.requireFormat(json, format);
        require(Json.parsed(json, "ledger", Hash::fromHex).equals(genesis.hash()), "the file is from another ledger");
    }

    static <T> T decode(JsonNode json, String field, Function<Reader, T> read) {
        return Json.parsed(json, field, hex -> decode(hex, read));
    }

    static Anchor anchor(JsonNode json) {
        JsonNode certificate = Json.child(json, "certificate");
        var signatures = Json.list(
                certificate,
                "signatures",
                Committee.MAX_SIZE,
                signed -> new Certificate.SeatSignature(
                        Json.integer(signed, "seat", 0, Committee.MAX_SIZE - 1),
                        Json.parsed(signed, "signature", Signature::fromHex)));
        return new Anchor(
                new Certificate<>(decode(certificate, "commit", Commit::read), signatures),
                json.has("earlier") ? decode(json, "earlier", Anchor.Earlier::read) : null);
    }

    static List<Handover> handovers(JsonNode json) {
        return Json.texts(json, "handovers", EpochChain.MAX_HANDOVERS, hex -> decode(hex, Handover::read));
    }

    /// Those of consecutive handovers that someone who has checked `knownEpoch` lacks.
    static List<Handover> lacking(List<Handover> handovers, long knownEpoch) {
        if (handovers.isEmpty()) return handovers;
        long known = knownEpoch - handovers.getFirst().last().epoch();
        return handovers.subList(Math.clamp(known, 0, handovers.size()), handovers.size());
    }

    static String describe(Anchor anchor) {
        int signers = anchor.certificate().signatures().size();
        return describe(
                anchor.commit(),
                signers == 0 ? "the handover at the end" : signers + " members",
                anchor.certificate().statement().epoch());
    }

    static String describe(Commit commit, String signers, long epoch) {
        return "height %s (%s), certified by %s of epoch %s"
                .formatted(commit.height(), Instant.ofEpochMilli(commit.timeMillis()), signers, epoch);
    }

    private static <T> T decode(String hex, Function<Reader, T> read) {
        return Reader.decode(Bytes.fromHex(hex, hex.length() / 2).array(), read);
    }

    static String hex(Writable value) {
        return HexFormat.of().formatHex(value.encoded());
    }
}
