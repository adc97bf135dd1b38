package meridian.replica.restart;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Trail;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// What a bank can show for the blocks above its block log. An early certificate may rest on any of it, though no
/// member knew the block to be final. None of it is known to be valid.
///
/// @param votes its member's held lock and newest finalization
/// @param results the certificates that its gateways hold, and those on which its member decided
/// @param headers join those to its blocks, where it lacks the batches
/// @param trails lead from its member's lock to its tip
/// @param blocks are those that its member has backed, but for the report's tail
public record Backing(
        List<Certificate<Vote>> votes,
        List<ResultCertificate> results,
        List<CompactHeader> headers,
        List<Trail> trails,
        List<Block> blocks) {
    public static final Backing NONE = new Backing(List.of(), List.of(), List.of(), List.of(), List.of());

    static Backing read(Reader in, Function<Reader, List<Block>> blocks) {
        return new Backing(
                in.list(Integer.MAX_VALUE, Certificate::readVote),
                in.list(Integer.MAX_VALUE, ResultCertificate.VARIANTS::read),
                in.list(Integer.MAX_VALUE, CompactHeader::read),
                in.list(Integer.MAX_VALUE, Trail::read),
                blocks.apply(in));
    }

    void write(Writer out, BiConsumer<Writer, Block> block) {
        out.list(votes).list(results, ResultCertificate.VARIANTS::write);
        out.list(headers).list(trails).list(blocks, block);
    }
}
