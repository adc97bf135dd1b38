package meridian.replica.signing;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Limits;
import meridian.protocol.chain.Trail;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.vote.Vote;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// What a stopped member can prove of the blocks for which it may have signed a result. An OUTCOME leaves no mark
/// of its own, so any block under its held lock or its tip may have an early certificate.
///
/// @param votes and `results` are its held lock, and the certificates on which it decided
/// @param headers lead up to the last of those, which may be above its blocks
/// @param trail from its held lock, or below, to its tip
/// @param blocks under its held lock and its tip, and the last that it voted for, whose certificate a bank may hold
public record BackedBlocks(
        List<Certificate<Vote>> votes,
        List<ResultCertificate> results,
        List<CompactHeader> headers,
        @Nullable Trail trail,
        List<Block> blocks) {
    private static final BackedBlocks NONE = new BackedBlocks(List.of(), List.of(), List.of(), null, List.of());

    /// Those above `height`. A node without a readable signing record has none.
    public static BackedBlocks above(long height, Platform platform, SignatureScheme scheme) {
        var contents = new Contents();
        SigningRecord record = SigningRecord.open(platform, scheme, DecidedBlocks.SEGMENT_BYTES, contents);
        if (record == null) return NONE;
        List<Block> journaled = record.takeRecoveredBlocks();
        Marks marks = record.marks();
        var certificates = new ArrayList<>(record.grounds().all());
        record.close();
        // A key signs no result in an epoch whose handover the block log lacks.
        var handover = marks.handover();
        if (handover != null && handover.statement().height() > height)
            return new BackedBlocks(List.of(), List.of(ResultCertificate.of(handover)), List.of(), null, List.of());
        if (marks.locks().held() != null) certificates.add(marks.locks().held());
        var votes = new ArrayList<Certificate<Vote>>();
        var results = new ArrayList<ResultCertificate>();
        for (Certificate<?> each : certificates) {
            if (each.statement() instanceof Vote vote) votes.add(new Certificate<>(vote, each.signatures()));
            if (each.statement() instanceof Result result)
                results.add(ResultCertificate.of(new Certificate<>(result, each.signatures())));
        }
        List<CompactHeader> headers = contents.headers().stream()
                .filter(header ->
                        header.height() > height && header.version() > 1 && contents.whole(header.hash()) == null)
                .map(BlockHeader::compact)
                .toList();
        Trail trail = marks.locks().trail();
        var tops = new ArrayList<Hash>();
        votes.forEach(vote -> tops.add(vote.statement().block()));
        if (trail != null) tops.add(trail.tip().block());
        return new BackedBlocks(votes, results, headers, trail, worthReporting(tops, height, journaled));
    }

    /// Every view that failed has left its blocks in the journal, so a long stall leaves more than a report can hold.
    static List<Block> worthReporting(List<Hash> tops, long height, List<Block> journaled) {
        var chosen = new LinkedHashSet<Block>();
        tops.forEach(top -> chosen.addAll(DecidedBlocks.leadingTo(top, height, journaled)));
        long bytes = 0;
        for (Block block : journaled.reversed()) {
            if (block.height() <= height) continue;
            bytes += block.sizeBytes() + block.header().actBytes();
            if (bytes > Limits.UNCERTIFIED_BYTES) break;
            chosen.add(block);
        }
        return List.copyOf(chosen);
    }
}
