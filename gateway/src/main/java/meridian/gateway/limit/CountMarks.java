package meridian.gateway.limit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.gateway.iso.Ids;
import meridian.gateway.iso.LedgerCalls;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// Has each debit count once in a day's sum, at however many gateways it is admitted. Whoever takes its amount writes
/// its *mark*, a cancel under an id that follows from it, and gets the amount back if another has written that first.
/// Once it is sure to move nothing, whoever first writes its *release* gets the amount. No payment waits for either.
/// Any thread may call it.
final class CountMarks {
    private static final byte TAG = 0x1C;
    private static final int AT_ONCE = 4096;
    private static final int REMEMBERED = 4096;

    /// An id may be sent with several amounts, and any one of them may be the one that pays.
    record Counted(UUID id, long amount) {
        static Counted of(Debit debit) {
            return new Counted(debit.id(), debit.amount());
        }
    }

    /// One mark or release that this gateway means to write. It keeps its nonce through all attempts.
    private static final class Entry {
        final Counted debit;

        @Nullable
        Reference nonce;

        Entry(Counted debit) {
            this.debit = debit;
        }
    }

    private final Bookkeeper books;
    private final Hash key;
    private final LongConsumer refund;
    private final Map<Counted, Entry> unmarked = new LinkedHashMap<>();
    private final Map<Counted, Entry> unreleased = new LinkedHashMap<>();
    private final SequencedMap<UUID, Counted> lately = new LinkedHashMap<>();
    private CompletableFuture<Void> nextPass = new CompletableFuture<>();
    private boolean isBusy;
    private boolean isClosed;

    /// @param key of the token and the day. It is secret, or a caller could use a mark's id up and not be counted
    /// @param refund is called on the loop
    CountMarks(Bookkeeper books, Hash key, LongConsumer refund) {
        this.books = books;
        this.key = key;
        this.refund = refund;
    }

    UUID markOf(Counted debit) {
        return markOf(key, debit);
    }

    static UUID markOf(Hash key, Counted debit) {
        return idOf("counted-debit/1", key, debit);
    }

    private UUID releaseOf(Counted debit) {
        return idOf("released-debit/1", key, debit);
    }

    private static UUID idOf(String purpose, Hash key, Counted debit) {
        return Ids.derived(Sha256.of(
                purpose,
                out -> out.put(key)
                        .i64(debit.id.getMostSignificantBits())
                        .i64(debit.id.getLeastSignificantBits())
                        .i64(debit.amount)));
    }

    /// Whether this gateway remembers that it is counted.
    synchronized boolean has(Counted debit) {
        return debit.equals(lately.get(debit.id)) || unmarked.containsKey(debit);
    }

    /// Its amount has been taken.
    synchronized void mark(Counted debit) {
        unmarked.put(debit, new Entry(debit));
        remember(debit);
        wake();
    }

    /// It was counted elsewhere.
    synchronized void remember(Counted debit) {
        lately.putLast(debit.id, debit);
        if (lately.size() > REMEMBERED) lately.pollFirstEntry();
    }

    synchronized void release(Counted unpaid) {
        unreleased.computeIfAbsent(unpaid, Entry::new);
        wake();
    }

    synchronized void release(UUID unpaid) {
        Counted known = lately.get(unpaid);
        if (known != null) release(known);
    }

    /// Completes once what waits now has had its turn, so that its refunds are in.
    synchronized CompletableFuture<?> flushed() {
        return isBusy ? nextPass : completedFuture(null);
    }

    synchronized void close() {
        isClosed = true;
    }

    private void wake() {
        if (isBusy) return;
        isBusy = true;
        books.loop().post(this::pass);
    }

    private void pass() {
        List<Entry> marks;
        List<Entry> releases;
        CompletableFuture<Void> done;
        synchronized (this) {
            boolean isOver = isClosed || books.isOver();
            marks = isOver
                    ? List.of()
                    : unmarked.values().stream().limit(AT_ONCE).toList();
            // A release must find the mark, so it waits for all that came before it.
            releases = isOver
                    ? List.of()
                    : unreleased.values().stream()
                            .filter(each -> marks.size() == unmarked.size() || !unmarked.containsKey(each.debit))
                            .limit(AT_ONCE)
                            .toList();
            done = nextPass;
            nextPass = new CompletableFuture<>();
            isBusy = !marks.isEmpty() || !releases.isEmpty();
        }
        if (marks.isEmpty() && releases.isEmpty()) {
            done.complete(null);
            return;
        }
        var _ = write(marks, this::markOf, unmarked, Status.CONFLICT)
                .thenCompose(_ -> thoseMarked(releases))
                .thenCompose(marked -> write(marked, this::releaseOf, unreleased, Status.CANCELLED))
                .whenCompleteAsync(
                        (_, failure) -> {
                            done.complete(null);
                            if (failure == null) pass();
                            else books.loop().after(Bookkeeper.PAUSE, this::pass);
                        },
                        books.loop()::post);
    }

    /// The others were never counted, and are dropped.
    private CompletableFuture<List<Entry>> thoseMarked(List<Entry> releases) {
        if (releases.isEmpty()) return completedFuture(releases);
        List<UUID> marks = releases.stream().map(each -> markOf(each.debit)).toList();
        return books.certifiedAmong(marks, LedgerCalls.NEWEST).thenApply(found -> {
            var marked = new ArrayList<Entry>();
            synchronized (this) {
                for (int i = 0; i < releases.size(); i++) {
                    if (found.get(i)) marked.add(releases.get(i));
                    else unreleased.remove(releases.get(i).debit);
                }
            }
            return marked;
        });
    }

    /// @param earning the answer for which this gateway gets the amount
    private CompletableFuture<?> write(
            List<Entry> entries, Function<Counted, UUID> idOf, Map<Counted, Entry> waiting, Status earning) {
        if (entries.isEmpty()) return completedFuture(null);
        var cancels = new ArrayList<Operation>(entries.size());
        for (Entry each : entries) {
            if (each.nonce == null)
                each.nonce = Reference.of(ByteBuffer.allocate(1 + Long.BYTES)
                        .put(TAG)
                        .putLong(books.nonce())
                        .array());
            cancels.add(new Operation.Cancel(idOf.apply(each.debit), each.nonce));
        }
        return books.calls().certified(cancels).thenAccept(answers -> settle(entries, answers, waiting, earning));
    }

    private void settle(List<Entry> entries, List<Answer> answers, Map<Counted, Entry> waiting, Status earning) {
        synchronized (this) {
            entries.forEach(each -> waiting.remove(each.debit));
        }
        for (int i = 0; i < entries.size(); i++) {
            if (answers.get(i).status() == earning) refund.accept(entries.get(i).debit.amount);
        }
    }
}
