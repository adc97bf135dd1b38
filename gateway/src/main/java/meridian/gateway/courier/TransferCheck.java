package meridian.gateway.courier;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Answer;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Seal;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.OperationProof;

/// Finds out whether the transfer was made that a stored message tells of, when no request is left to say so.
record TransferCheck(Gateway gateway, Loop loop) {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    enum Finding {
        PAID,
        /// Its id has gone to something else.
        NEVER,
        UNUSED,
        UNKNOWN
    }

    /// Completes on the loop.
    CompletableFuture<Finding> of(Note.Notice notice, int receiver) {
        return gateway.lookup(requireNonNull(notice.paid()).id(), 0, PATIENCE)
                .thenCompose(found -> {
                    Answer used = found.answer();
                    if (used == null) return completedFuture(Finding.UNUSED);
                    if (!used.isApplied())
                        return completedFuture(used.status().isCertified() ? Finding.NEVER : Finding.UNKNOWN);
                    return gateway.receiptAt(used.height(), used.index(), PATIENCE)
                            .thenApplyAsync(
                                    receipt ->
                                            seals(receipt.operation(), notice, receiver) ? Finding.PAID : Finding.NEVER,
                                    loop::post);
                })
                .handleAsync((finding, _) -> finding == null ? Finding.UNKNOWN : finding, loop::post);
    }

    /// Says on the loop where a paid transfer is. It says nothing if that fails, and before version 5 of the rules,
    /// when no receiver forgets a credit.
    void locate(UUID transfer, Ticket.Ref message, Consumer<Note.Unpaid> then) {
        if (gateway.agents().fifth() == null) return;
        var _ = gateway.known(transfer, PATIENCE)
                .thenAcceptAsync(
                        known -> known.filter(Answer::isApplied)
                                .map(paid ->
                                        new Note.Unpaid(message, paid.height(), paid.index(), OperationProof.NO_PASS))
                                .ifPresent(then),
                        loop::post);
    }

    private boolean seals(Operation made, Note.Notice notice, int receiver) {
        byte[] salt = requireNonNull(notice.paid()).salt().array();
        return made instanceof Operation.Transfer transfer
                && transfer.to().bank() == receiver
                && NoticeReader.contentsOf(NoticeReader.transactionIn(notice))
                        .anyMatch(content -> Seal.binds(transfer.reference(), salt, content));
    }
}
