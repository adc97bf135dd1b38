package meridian.protocol.witness;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.Offence;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import org.jspecify.annotations.Nullable;

/// One seat's strays that bear on one [Oath]: for each view, the NULLIFY that denies most, and the highest statement
/// that binds the oath.
final class Denials {
    private static final int MAX_VIEWS = 256;

    private final Oath oath;
    private final NavigableMap<Long, Signed<?>> lowestNullify = new TreeMap<>();
    private final NavigableMap<Long, Signed<?>> highestBinding = new TreeMap<>();

    /// Nothing binding that was packed in this seat's name, in this view or a later one before the next entry, outranks
    /// the value.
    private final NavigableMap<Long, Rank> packedCeilings = new TreeMap<>();

    Denials(Oath oath) {
        this.oath = oath;
    }

    /// @param currentView the entries that are farthest from it make room
    void add(Signed<?> stray, long currentView) {
        if (stray.statement() instanceof Nullify nullify) {
            lowestNullify.merge(nullify.view(), stray, BinaryOperator.minBy(oath.lowestFirst()));
            trim(lowestNullify, currentView);
        } else if (Oath.boundBy(stray.statement()) == oath) {
            highestBinding.merge(
                    rankOf(stray).view(), stray, BinaryOperator.maxBy(Comparator.comparing(Denials::rankOf)));
            trim(highestBinding, currentView);
        }
    }

    /// An offence between a stray and this statement, whose own signature may still be false.
    @Nullable
    Misbehaviour conflictWith(Signed<?> signed) {
        if (signed.statement() instanceof Nullify nullify) {
            Map.Entry<Long, Signed<?>> highest = highestBinding.floorEntry(nullify.view());
            return highest == null ? null : Misbehaviour.of(highest.getValue(), signed);
        }
        Signed<?> denial = denialOf(signed.statement());
        return denial == null ? null : Misbehaviour.of(signed, denial);
    }

    /// Of the NULLIFYs that deny this statement, the one that denies most.
    @Nullable
    Signed<?> denialOf(Statement binding) {
        if (Oath.boundBy(binding) != oath) return null;
        return lowestNullify.tailMap(Oath.rankOf(binding).view()).values().stream()
                .filter(nullify -> Offence.of(binding, nullify.statement()) != null)
                .min(oath.lowestFirst())
                .orElse(null);
    }

    /// Whether no NULLIFY held for that view denies as much.
    boolean deniesMore(Nullify nullify) {
        Signed<?> held = lowestNullify.get(nullify.view());
        return held == null || oath.in((Nullify) held.statement()).isAbove(oath.in(nullify));
    }

    /// Notes an unchecked statement that went into the window.
    void packed(Statement statement) {
        if (Oath.boundBy(statement) != oath) return;
        Rank rank = Oath.rankOf(statement);
        packedCeilings.merge(rank.view(), rank, (old, next) -> next.isAbove(old) ? next : old);
        if (packedCeilings.size() <= MAX_VIEWS) return;
        long lowestView = packedCeilings.pollFirstEntry().getKey();
        packedCeilings.put(lowestView, packedCeilings.pollFirstEntry().getValue());
    }

    /// False for every honest NULLIFY, unless someone has forged a statement. That spares a search of the whole window.
    boolean mayDenyPacked(Nullify nullify) {
        Map.Entry<Long, Rank> ceiling = packedCeilings.floorEntry(nullify.view());
        return ceiling != null && ceiling.getValue().isAbove(oath.in(nullify));
    }

    private static Rank rankOf(Signed<?> binding) {
        return Oath.rankOf(binding.statement());
    }

    private static void trim(NavigableMap<Long, Signed<?>> byView, long currentView) {
        if (byView.size() <= MAX_VIEWS) return;
        if (byView.lastKey() - currentView > currentView - byView.firstKey()) byView.pollLastEntry();
        else byView.pollFirstEntry();
    }
}
