package meridian.replica.signing;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Trail;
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
/// @param blocks all that it has voted for or stored, since a gateway may present a certificate for any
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
        List<Block> blocks = journaled.stream()
                .filter(block -> block.height() > height)
                .distinct()
                .toList();
        return new BackedBlocks(votes, results, headers, marks.locks().trail(), blocks);
    }
}
