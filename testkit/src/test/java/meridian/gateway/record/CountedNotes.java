package meridian.gateway.record;

import java.util.List;
import java.util.concurrent.CompletableFuture;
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
