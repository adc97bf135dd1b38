package meridian.gateway.record;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import meridian.gateway.letter.Ticket;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// A record that only counts the notes which would survive a kill.
public final class CountedNotes implements FactShelf {
    private int unsaved;
    private int saved;
    private boolean hasSecondDisk = true;

    public PaymentLog log() {
        return new PaymentLog(this, 1, 14, () -> 1);
    }

    /// One whose rows last only for this time, and which lacks every row while no note is saved.
    public PaymentLog logForgettingAfter(Duration life, LongSupplier clock) {
        var texts = new OwnTexts() {
            @Override
            public CompletableFuture<BitSet> lackingAmong(List<Ticket.Ref> refs) {
                var lacking = new BitSet();
                lacking.set(0, refs.size(), saved == 0);
                return CompletableFuture.completedFuture(lacking);
            }

            @Override
            public CompletableFuture<Optional<RecordFact.Text>> ofOffer(Ticket.Ref ref) {
                return NONE.ofOffer(ref);
            }

            @Override
            public CompletableFuture<Optional<RecordFact.Text>> paidTo(int payee, Ticket.Ref ref) {
                return NONE.paidTo(payee, ref);
            }

            @Override
            public CompletableFuture<Optional<RecordFact.Text>> under(UUID id) {
                return NONE.under(id);
            }
        };
        return new PaymentLog(this, 1, 0, () -> clock.getAsLong() - life.toMillis(), texts);
    }

    public int saved() {
        return saved;
    }

    public void reachASecondDisk(boolean does) {
        hasSecondDisk = does;
    }

    public void loseAll() {
        unsaved = 0;
        saved = 0;
    }

    @Override
    public void put(long keepUntilMs, byte[] fact) {
        unsaved++;
    }

    @Override
    public CompletableFuture<Boolean> putTwice(long keepUntilMs, List<byte[]> facts) {
        facts.forEach(fact -> put(keepUntilMs, fact));
        return flush().thenApply(_ -> hasSecondDisk);
    }

    @Override
    public CompletableFuture<?> flush() {
        saved += unsaved;
        unsaved = 0;
        return CompletableFuture.allOf();
    }

    @Override
    public byte @Nullable [] read(Bytes place) {
        return null;
    }

    @Override
    public boolean isWhole() {
        return true;
    }
}
