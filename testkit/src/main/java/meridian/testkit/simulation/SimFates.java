package meridian.testkit.simulation;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import meridian.client.Reasons;
import meridian.client.UnavailableException;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.gateway.store.FateStore;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// A gateway's index of credits. It outlives every other process, since a real one may be lost with any.
final class SimFates implements FateStore {
    private final Map<UUID, List<Fate>> byId = new HashMap<>();
    private final Set<Named> byName = new LinkedHashSet<>();
    private final Map<Ticket.Ref, Gist> gists = new HashMap<>();
    private Position position = Position.START;
    private int processes;
    private boolean isChecked = true;
    long lookUps;
    boolean isFailing;

    void newProcess() {
        if (processes++ % 2 == 0) clear();
    }

    @Override
    public Position position() {
        return position;
    }

    @Override
    public List<Fate> fatesOf(UUID id) {
        lookUps++;
        return byId.getOrDefault(id, List.of());
    }

    @Override
    public List<Fate> fatesNamed(long name) {
        return byName.stream()
                .filter(each -> each.name() == name)
                .map(Named::fate)
                .collect(Collectors.groupingBy(Fate::payer, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(ofPayer -> ofPayer.stream().limit(MOST_OF_A_NAME))
                .toList();
    }

    @Override
    public Optional<Fate> lastNamed(long name, int payer) {
        return byName.stream()
                .filter(each -> each.name() == name && each.fate().payer() == payer)
                .map(Named::fate)
                .reduce((_, later) -> later);
    }

    @Override
    public void write(Map<UUID, List<Fate>> fates, List<Named> named, Position next) {
        if (isFailing) throw new UnavailableException("the index of credits failed");
        byId.putAll(fates);
        byName.addAll(named);
        position = next;
    }

    @Override
    public Optional<Gist> gistOf(Ticket.Ref offer) {
        return Optional.ofNullable(gists.get(offer));
    }

    @Override
    public void keepGist(Ticket.Ref offer, Gist gist) {
        gists.put(offer, gist);
    }

    @Override
    public void rewind(Position next) {
        byId.replaceAll((_, all) ->
                all.stream().filter(fate -> fate.height() < next.height()).toList());
        byName.removeIf(each -> each.fate().height() >= next.height());
        position = next;
    }

    /// As release 5.0.0 could: it keeps the rejection of another offer in the place of this id's credits. The
    /// next process finds it so.
    void forgetCreditsOf(UUID id) {
        var reused = Verdict.rejected("AM05", Reasons.ID_REUSED);
        var other = new Ticket.Ref(1, 1);
        byId.put(
                id,
                fatesOf(id).stream()
                        .map(paid -> new Fate(
                                paid.payer(),
                                id,
                                other,
                                1,
                                reused,
                                null,
                                0,
                                true,
                                paid.height(),
                                paid.index(),
                                Reference.NONE))
                        .toList());
        isChecked = false;
        processes = 1;
    }

    @Override
    public boolean isChecked() {
        return isChecked;
    }

    @Override
    public void markChecked() {
        isChecked = true;
    }

    @Override
    public @Nullable UUID scan(@Nullable UUID after, int rows, Consumer<List<Fate>> each) {
        byId.values().forEach(each);
        return null;
    }

    @Override
    public void clear() {
        byId.clear();
        byName.clear();
        gists.clear();
        position = Position.START;
    }

    @Override
    public void close() {}
}
