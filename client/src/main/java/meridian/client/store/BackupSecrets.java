package meridian.client.store;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/// The secrets of a bank's encrypted backups. They also *seal* each manifest, since they outlive a new payment key.
/// The seal is the name of an empty file at the end of the list, so the preview of 6.0.0 can still read that.
///
/// @param all the first encrypts, and all decrypt
record BackupSecrets(Supplier<List<Hash>> all) {
    static final BackupSecrets NONE = new BackupSecrets(List::of);

    private static final String SEAL = "seal-";

    PieceCipher present() {
        return new PieceCipher(all.get().getFirst());
    }

    /// Null if the backup is in clear, or its secret is not here.
    @Nullable
    PieceCipher cipherOf(Manifest manifest) {
        if (!(manifest.summary() instanceof SealedSummary summary)) return null;
        return all.get().stream()
                .map(PieceCipher::new)
                .filter(cipher -> cipher.id() == summary.secret())
                .findFirst()
                .orElse(null);
    }

    /// @param folder of its series, ledger and bank
    Manifest sealed(Manifest manifest, String folder) {
        PieceCipher cipher = cipherOf(manifest);
        Hash secret = cipher == null ? null : cipher.secret();
        if (secret == null) return manifest;
        Manifest bare = unsealed(manifest);
        Hash seal =
                Sha256.of("backup-seal/1", out -> out.put(secret).text(folder).put(bare));
        var file = new Manifest.File(SEAL + seal, 0, 0, List.of());
        return bare.with(Stream.concat(bare.files().stream(), Stream.of(file)).toList());
    }

    boolean hasSealed(Manifest manifest, String folder) {
        return cipherOf(manifest) != null && sealed(manifest, folder).equals(manifest);
    }

    static Manifest unsealed(Manifest manifest) {
        return manifest.with(manifest.files().stream()
                .filter(file -> file.size() > 0 || !file.name().startsWith(SEAL))
                .toList());
    }
}
