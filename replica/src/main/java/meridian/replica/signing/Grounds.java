package meridian.replica.signing;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;

/// The certificates that a key's decisions rest on: each epoch's newest finalization or early certificate, and after it
/// the newest COMMIT certificate, if a later decision had only that. Oldest first.
record Grounds(List<Certificate<?>> all) {
    static final Grounds NONE = new Grounds(List.of());

    Grounds with(Certificate<?> newer) {
        var kept = new ArrayList<>(all);
        kept.removeIf(older -> older.statement().epoch() == newer.statement().epoch()
                && (isFinalization(newer) || !isFinalization(older)));
        kept.add(newer);
        return new Grounds(List.copyOf(kept));
    }

    Grounds from(long epoch) {
        return new Grounds(
                all.stream().filter(each -> each.statement().epoch() >= epoch).toList());
    }

    /// Those that a fork can be traced from.
    List<Certificate<?>> finalizationsBefore(long epoch) {
        return all.stream()
                .filter(each -> isFinalization(each) && each.statement().epoch() < epoch)
                .toList();
    }

    private static boolean isFinalization(Certificate<?> certificate) {
        return !(certificate.statement() instanceof Commit);
    }
}
