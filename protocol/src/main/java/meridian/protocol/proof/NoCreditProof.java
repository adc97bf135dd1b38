package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Claims;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Proves to anyone who has the genesis that no transfer under one bank's id credited another bank between two blocks.
/// It
/// holds the payee's whole feed for that time, so it shows that bank's other payments.
///
/// @param start the block after which it begins
/// @param stretches consecutive, and at least one
public record NoCreditProof(int payer, UUID id, Anchor start, List<Stretch> stretches, List<Handover> handovers) {
    public static final String FORMAT = "meridian-no-credit/1";
    public static final int MAX_STRETCHES = 1024;

    /// A page of the payee's feed, and the block at which it ends.
    public record Stretch(FeedPage page, Anchor anchor) implements Writable {
        static Stretch read(Reader in) {
            return new Stretch(FeedPage.read(in), Anchor.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(page).put(anchor);
        }
    }

    /// Checks a file, the fields that are there for people to read included.
    ///
    /// @throws MalformedException with the reason, if the file proves nothing or claims what it does not prove
    public static Verified<NoCreditProof> verify(JsonNode json, Verifier verifier) {
        Genesis genesis = verifier.genesis();
        ProofFile.requireKind(json, FORMAT, genesis);
        List<Handover> handovers = ProofFile.handovers(json);
        NoCreditProof proof = ProofFile.decode(
                json,
                "proof",
                in -> new NoCreditProof(
                        in.u16(),
                        new UUID(in.i64(), in.i64()),
                        Anchor.read(in),
                        in.list(MAX_STRETCHES, Stretch::read),
                        handovers));
        proof.verify(verifier);
        ObjectNode proved = proof.toJson(genesis, ProofFile.claimedNames(json, genesis));
        Claims.requireSame(json, proved);
        return new Verified<>(
                proof,
                "no transfer %s of %s credited %s after height %s (%s), up to %s"
                        .formatted(
                                proof.id,
                                Json.text(proved, "payer"),
                                Json.text(proved, "payee"),
                                proof.start.commit().height(),
                                Json.text(proved, "after_time"),
                                ProofFile.describe(proof.stretches.getLast().anchor)));
    }

    /// Checks the signatures, and that the feed is whole and lacks the credit.
    public void verify(Verifier verifier) {
        require(!stretches.isEmpty(), "it has no page of the feed");
        long through = verifier.certified(start, handovers).height();
        for (Stretch stretch : stretches) {
            Commit end = verifier.certified(stretch.anchor, handovers);
            require(
                    stretch.page.bank() == payee()
                            && end.height() >= through
                            && stretch.page.isCompleteFrom(through + 1, end),
                    "the feed is not whole after height " + through);
            boolean isCredited = stretch.page.sections().stream()
                    .flatMap(section -> section.entries().stream())
                    .anyMatch(entry -> entry.event() == FeedEntry.Event.TRANSFER
                            && entry.payee()
                            && entry.counterparty().bank() == payer
                            && entry.id().equals(id));
            require(!isCredited, "the feed has that credit");
            through = end.height();
        }
    }

    public int payee() {
        return stretches.getFirst().page.bank();
    }

    /// The file. The roster gives the names of banks that joined after the genesis, so it must be no older than this.
    public ObjectNode toJson(Genesis genesis, Roster roster) {
        return toJson(genesis, Spelling.of(genesis, roster));
    }

    private ObjectNode toJson(Genesis genesis, Spelling known) {
        ObjectNode json = ProofFile.begin(FORMAT, genesis);
        TreeRoot names = switch (stretches.getLast().page.end()) {
            case FeedPage.InBlock block -> block.summary().bankNames();
            case FeedPage.InState state -> state.proof().summary().bankNames();
        };
        Spelling spelling = ProofFile.spell(json, genesis, known, names, Math.max(payer, payee()));
        json.put("id", id.toString()).put("payer", spelling.bank(payer)).put("payee", spelling.bank(payee()));
        json.put("after_height", start.commit().height())
                .put(
                        "after_time",
                        Instant.ofEpochMilli(start.commit().timeMillis()).toString());
        Writable proof = out -> out.u16(payer)
                .i64(id.getMostSignificantBits())
                .i64(id.getLeastSignificantBits())
                .put(start)
                .list(stretches);
        return ProofFile.put(
                ProofFile.put(json, proof, stretches.getLast().anchor.commit()), handovers);
    }
}
