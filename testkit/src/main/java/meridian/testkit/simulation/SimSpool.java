package meridian.testkit.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.letter.Note;
import meridian.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/// It outlives a process, and ends with its disk.
public final class SimSpool implements Spool {
    /// It lies on the same disk.
    final SimFates fates = new SimFates();

    private final Map<Item, byte[]> letters = new LinkedHashMap<>();
    private boolean isFailing;
    private int runOut;
    private int neighbour = -1;
    private long disk = Note.UNNAMED_DISK;
    private @Nullable Mark mark;

    /// Meanwhile it can neither write nor read a message.
    public void setFailing(boolean fails) {
        isFailing = fails;
    }

    /// Damages every message that has this text.
    public void replace(String text, String damaged) {
        letters.replaceAll((_, sound) ->
                new String(sound, ISO_8859_1).replace(text, damaged).getBytes(ISO_8859_1));
    }

    /// Meanwhile the index of credits cannot be written, as on a full disk.
    public void setIndexFailing(boolean fails) {
        fates.isFailing = fails;
    }

    /// See [SimFates#forgetCreditsOf].
    public void forgetCreditsOf(UUID id) {
        fates.forgetCreditsOf(id);
    }

    /// How often the index of credits has been asked for an id.
    public long lookUps() {
        return fates.lookUps;
    }

    public int size() {
        return letters.size();
    }

    public int runOut() {
        return runOut;
    }

    public void moveTo(long named) {
        disk = named;
    }

    @Override
    public long disk() {
        return disk;
    }

    @Override
    public boolean mayBeOn(long named) {
        return named != Note.UNNAMED_DISK && named == disk;
    }

    public void shareWith(int bank) {
        neighbour = bank;
    }

    @Override
    public boolean isSharedWith(int bank) {
        return bank == neighbour;
    }

    @Override
    public void setAside(Item item) {
        runOut++;
    }

    @Override
    public @Nullable Mark mark() {
        return mark;
    }

    @Override
    public CompletableFuture<Boolean> putMark(Mark next) {
        if (!isFailing) mark = next;
        return CompletableFuture.completedFuture(!isFailing);
    }

    @Override
    public List<Item> items(Side side) {
        return letters.keySet().stream().filter(item -> item.side() == side).toList();
    }

    @Override
    public CompletableFuture<Boolean> put(Item item, byte[] letter) {
        if (!isFailing) letters.put(item, letter);
        return CompletableFuture.completedFuture(!isFailing);
    }

    /// As with a backup store on the same disk.
    @Override
    public CompletableFuture<Boolean> shelve(Item item, byte[] letter) {
        return CompletableFuture.completedFuture(false);
    }

    @Override
    public byte @Nullable [] read(Item item) {
        return isFailing ? null : letters.getOrDefault(item, new byte[0]);
    }

    @Override
    public void remove(Item item) {
        letters.remove(item);
    }

    @Override
    public void discard(Item item) {
        remove(item);
    }
}
