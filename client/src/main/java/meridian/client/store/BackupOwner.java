package meridian.client.store;

import java.util.List;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.proof.Handover;

/// Whose backups a gateway makes, and may restore.
///
/// @param restartEpoch the one that the last restart ceremony began, or 0. A backup from before it may be of a branch
///     that the bank has abandoned, with that branch's roster and heights
public record BackupOwner(SigningDomain domain, int bank, long restartEpoch) {
    public static BackupOwner of(SigningDomain domain, int bank, List<Handover> known) {
        long restartEpoch = known.stream()
                .filter(Handover.Restarted.class::isInstance)
                .mapToLong(handover -> handover.next().epoch())
                .max()
                .orElse(0);
        return new BackupOwner(domain, bank, restartEpoch);
    }
}
