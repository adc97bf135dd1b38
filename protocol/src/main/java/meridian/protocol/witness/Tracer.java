package meridian.protocol.witness;

import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Result;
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
            dossier.untraced.removeIf(this::isHarmless);
            var vouching = (Commit) latest.statement();
            Signed<?> stray = dossier.nextToTrace(vouching.height());
            Signed<?> later = stray == null ? null : genuineCopyOf(latest);
            if (stray == null || later == null) continue;
            errands.add(dossier, stray, done -> trace(dossier, stray, later, done));
        }
    }

    private void trace(Dossier dossier, Signed<?> stray, Signed<?> later, Runnable done) {
        long height = ((Result) stray.statement()).height();
        host.trace(height, ((Commit) later.statement()).height(), recorded -> {
            if (recorded != null) {
                loop.post(() -> {
                    dossier.untraced.remove(stray);
                    Misbehaviour proof = Misbehaviour.ofHistory(stray, later, recorded);
                    if (proof != null) charges.press(proof);
                });
            }
            done.run();
        });
    }

    /// It was a stray only because the host lagged, or it is an OUTCOME that was undone.
    private boolean isHarmless(Signed<?> result) {
        Slot slot = window.find(Place.of(result.statement()));
        return slot != null && slot.ownResult && !slot.rewrites(result.statement());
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
