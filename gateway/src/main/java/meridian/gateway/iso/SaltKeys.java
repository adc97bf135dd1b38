package meridian.gateway.iso;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// A bank's secrets for making salts. A salt follows from a secret and the content, so each of the bank's gateways
/// seals a resend as the first attempt was sealed, and none has to store anything.
public final class SaltKeys {
    private record Key(int id, Hash secret, long checkKey) {
        static Key of(Hash secret) {
            return new Key(
                    (int) (Sha256.of("pacs.008-key-id/1", secret).a() >>> Integer.SIZE),
                    secret,
                    Sha256.of("meaning-key/1", secret).a());
        }

        Seal seal(Hash content) {
            Hash salt = Sha256.of("pacs.008-salt/1", out -> out.put(secret).put(content));
            Seal seal = Seal.of(id, Arrays.copyOf(salt.encoded(), Seal.SALT_BYTES), content);
            return new Seal(seal.reference(), seal.salt(), maskOf(seal.reference()), checkKey);
        }

        int maskOf(Reference seal) {
            Hash hash = Sha256.of("reason-mask/1", out -> out.put(secret).raw(Seal.stem(seal)));
            return (int) (hash.a() >>> Integer.SIZE) | Integer.MIN_VALUE;
        }
    }

    private final List<Key> keys;
    private final Consumer<Hash> keep;
    private final SaltDeposit deposit = new SaltDeposit(this);
    private volatile Key sealing;

    /// The first secret seals new transactions, until the [SaltDeposit] gives another. All recognise resends.
    public SaltKeys(List<Hash> secrets) {
        this(secrets, _ -> {});
    }

    /// @param keep saves a secret that was not among them
    SaltKeys(List<Hash> secrets, Consumer<Hash> keep) {
        this.keep = keep;
        keys = new CopyOnWriteArrayList<>(secrets.stream().map(Key::of).toList());
        sealing = keys.getFirst();
    }

    public Seal seal(Hash content) {
        return sealing.seal(content);
    }

    public SaltDeposit deposit() {
        return deposit;
    }

    List<Hash> secrets() {
        return keys.stream().map(Key::secret).toList();
    }

    /// Seals with this one from now on.
    synchronized void adopt(Hash secret) {
        Key key = Key.of(secret);
        if (!keys.contains(key)) {
            keep.accept(secret);
            keys.add(key);
        }
        sealing = key;
    }

    /// What only this bank can make of these terms, by the secret of that seal. Null if the secret is not here.
    public @Nullable Hash vouchFor(Reference seal, Hash terms) {
        for (Key key : keys) {
            if (Seal.keyIdOf(seal).equals(OptionalInt.of(key.id)))
                return Sha256.of("offer-voucher/1", out -> out.put(key.secret).put(terms));
        }
        return null;
    }

    /// From which the ids follow that mark what a token's sum for a day has counted.
    public Hash keyOfSum(String token, int day) {
        return Sha256.of(
                "daily-sum/1", out -> out.put(sealing.secret).text(token).u32(day));
    }

    /// One for each secret, to encrypt the copy of a message that has this name. The first is that of new ones.
    public List<Hash> keysOfCopy(String name) {
        return Stream.concat(Stream.of(sealing), keys.stream())
                .distinct()
                .map(key ->
                        Sha256.of("shelved-letter/1", out -> out.put(key.secret).text(name)))
                .toList();
    }

    /// It needs no content, so the bank can read a payee's reason with the message no longer at hand. It is 0 if the
    /// secret is not here.
    public int maskOf(Reference seal) {
        for (Key key : keys) {
            if (Seal.keyIdOf(seal).equals(OptionalInt.of(key.id))) return key.maskOf(seal);
        }
        return 0;
    }

    /// What one of this bank's cancels gives as its reason, or empty.
    String reasonIn(Reference stored) {
        return new Seal(stored, "", maskOf(stored)).reasonOf(stored).orElse("");
    }

    /// Of the secret that has made this salt. Empty if the salt is of another content.
    public OptionalInt keyIdBehind(String salt, Hash content) {
        return keys.stream()
                .filter(key -> key.seal(content).salt().equals(salt))
                .mapToInt(Key::id)
                .findFirst();
    }

    /// Null if the bank sealed with a secret that is not here.
    @Nullable
    Seal sealWith(int keyId, Hash content) {
        for (Key key : keys) {
            if (key.id == keyId) return key.seal(content);
        }
        return null;
    }
}
