package meridian.protocol.witness;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.Fork;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Records;
import meridian.protocol.proof.Anchor;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// What a [Witness] tells and asks the process that runs it. All calls come on the witness's loop, but those that keep
/// a gateway's minutes.
public interface Host {
    /// A run of views, whose last votes are stored together.
    record Page(long epoch, long number) {}

    /// The first proof against this seat in this epoch. The host stores it durably, and hands it back at its next
    /// start.
    void proved(Charge charge);

    /// The first sign of a fork since the last restart ceremony. The host stores it durably, and hands it back at its
    /// next start.
    void forked(LedgerFork fork);

    /// No certificate can be trusted: the ledger has forked, or more of the members in office are proved to lie than it
    /// tolerates. Called again with null once that no longer holds.
    void halted(@Nullable String reason);

    /// A quorum has signed another result than the host's own.
    default void contradicted(Certificate<Commit> certificate, Commit own) {}

    /// Asks for a height that the witness has forgotten. A host that has it answers with [Witness#recalled]. Either way
    /// it then calls `done`, on any thread.
    default void recall(long height, Runnable done) {
        done.run();
    }

    /// Asks for the result at `height` in the host's history as of `laterHeight`. The answer comes on any thread, and
    /// is null if the host lacks the blocks.
    default void trace(long height, long laterHeight, Consumer<Anchor.@Nullable Earlier> answer) {
        answer.accept(null);
    }

    /// Like [#trace], for what the host's block at `laterHeight` says of its view at `height`.
    default void descent(long height, long laterHeight, Consumer<@Nullable Fork> answer) {
        answer.accept(null);
    }

    /// Runs the reader, on any thread, with the host's records and the headers of its stored blocks. Those below
    /// `height` may be missing, which can spare the host a wait for old blocks.
    default void withRecords(long height, BiConsumer<Records, LongFunction<@Nullable BlockHeader>> reader) {
        reader.accept(Records.NONE, _ -> null);
    }

    default boolean keepsMinutes() {
        return false;
    }

    /// Stores a page of what the witness has just heard, without making it wait. It is needed for some seconds.
    default void keepMinutes(byte[] page) {}

    /// Gives the reader, on any thread, the last pages of the host's earlier lives. It is called once.
    default void withEarlierMinutes(Consumer<List<byte[]>> reader) {}

    /// Stores these votes for good, in place of the page's earlier ones.
    default void keepVotes(Page page, List<Signed<Vote>> votes) {}

    default List<Signed<Vote>> votesOn(Page page) {
        return List.of();
    }
}
