package meridian.gateway.payee;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import meridian.client.post.Line;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Unreadable;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.Loop;

/// Reads offers into [Case]s, which is the largest part of a payee's work. Where several have come in one turn of the
/// loop, other threads do it. It belongs to the exchange's loop.
final class OfferReaders {
    /// Fewer are read sooner than another thread is woken.
    private static final int LEAST_AWAY = 4;

    /// Beyond these the loop reads for itself. It then acknowledges late, and so payers hold back.
    private static final int MOST_TASKS = 3;

    private record Unread(Line line, Note.Offer offer, long number) {}

    private record Read(Line line, Case made) {}

    private final Genesis genesis;
    private final Loop loop;
    private final Executor helpers;
    private final Unreadable unreadable;
    private final BiConsumer<Line, Case> taker;
    private final List<Unread> unread = new ArrayList<>();
    private long arrived;
    private int tasks;

    /// @param taker gets each sound one on the loop, in any order
    OfferReaders(Genesis genesis, Loop loop, Executor helpers, Unreadable unreadable, BiConsumer<Line, Case> taker) {
        this.unreadable = unreadable;
        this.genesis = genesis;
        this.loop = loop;
        this.helpers = helpers;
        this.taker = taker;
    }

    void add(Line line, Note.Offer offer) {
        if (unread.isEmpty()) loop.post(this::begin);
        unread.add(new Unread(line, offer, arrived++));
    }

    private void begin() {
        List<Unread> offers = List.copyOf(unread);
        unread.clear();
        if (offers.size() < LEAST_AWAY || tasks == MOST_TASKS) {
            hand(read(offers));
            return;
        }
        tasks++;
        var reading = CompletableFuture.supplyAsync(() -> read(offers), helpers);
        var _ = reading.whenComplete((_, _) -> loop.post(() -> {
            tasks--;
            hand(reading.join());
        }));
    }

    private List<Read> read(List<Unread> offers) {
        var sound = new ArrayList<Read>(offers.size());
        for (Unread each : offers) {
            try {
                sound.add(new Read(each.line, Case.of(each.line.bank(), each.offer, genesis, each.number)));
            } catch (RuntimeException e) {
                loop.post(() -> unreadable.report(each.line.bank(), e));
            }
        }
        return sound;
    }

    private void hand(List<Read> sound) {
        for (Read each : sound) taker.accept(each.line, each.made);
    }
}
