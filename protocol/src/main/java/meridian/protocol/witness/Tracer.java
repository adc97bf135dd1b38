package meridian.protocol.witness;

import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// Finds two histories. A member that signs a false result and never the true one has no two statements that conflict
/// by themselves. But its next true COMMIT vouches for the whole history, and the host can show the path through it.
record Tracer(Loop loop, Window window, Dossiers dossiers, Charges charges, Errands errands, Host host) {
    /// Asks the host about one stray of each seat. A stray stays in turn until the host has answered for it.
    void traceNext() {
        for (Dossier dossier : dossiers.all()) {
            Signed<?> latest = dossier.latestAgreeing;
            if (latest == null || charges.covers(latest)) continue;
            dossier.untraced.removeIf(this::isOwnResult);
            var vouching = (Commit) latest.statement();
            Signed<?> stray = dossier.nextToTrace(vouching.height());
            Signed<?> later = stray == null ? null : genuineCopyOf(latest);
            if (stray == null || later == null) continue;
            errands.add(dossier, stray, done -> trace(dossier, stray, later, done));
        }
    }

    private void trace(Dossier dossier, Signed<?> stray, Signed<?> later, Runnable done) {
        var earlier = (Commit) stray.statement();
        var vouching = (Commit) later.statement();
        host.trace(earlier.height(), vouching.height(), divergence -> {
            if (divergence != null) {
                loop.post(() -> {
                    dossier.untraced.remove(stray);
                    if (divergence.separates(earlier, vouching))
                        charges.press(new Misbehaviour(stray, later, divergence));
                });
            }
            done.run();
        });
    }

    /// It was a stray only because the host lagged.
    private boolean isOwnResult(Signed<?> commit) {
        Slot slot = window.find(Place.of(commit.statement()));
        return slot != null && slot.ownResult && slot.agrees(commit.statement());
    }

    /// A liar may follow each COMMIT with a copy whose signature is spoilt.
    private @Nullable Signed<?> genuineCopyOf(Signed<?> commit) {
        if (charges.isGenuine(commit)) return commit;
        Slot slot = window.find(Place.of(commit.statement()));
        if (slot == null) return null;
        return slot.commits().stream()
                .filter(copy -> copy.seat() == commit.seat() && copy.statement().equals(commit.statement()))
                .filter(charges::isGenuine)
                .findFirst()
                .orElse(null);
    }
}
