package meridian.gateway.iso;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.client.core.PostAccess;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Has all gateways with one payment key seal with one secret, whatever their files say. Before its first offer, each
/// tries to *deposit* its own: a cancel holds it, under an id and a pad that only that key gives. The id takes one, and
/// the others adopt that. Any thread may call it.
public final class SaltDeposit {
    /// Its signature never leaves the process.
    private record Challenge() implements Signable {
        @Override
        public String purpose() {
            return "salt-deposit/1";
        }

        @Override
        public void write(Writer out) {}
    }

    private record Box(Basis basis, UUID id, Hash pad) {
        static Box of(PostAccess access) {
            Signer signer = access.signer();
            Signature signature = access.domain().sign(signer, new Challenge());
            return new Box(
                    new Basis(signer.key(), access.restarts()),
                    Ids.derived(Sha256.of("salt-deposit-id/1", signature)),
                    Sha256.of("salt-deposit-pad/1", signature));
        }

        /// Locks a secret, or unlocks it.
        Hash turn(Hash value) {
            return new Hash(value.a() ^ pad.a(), value.b() ^ pad.b(), value.c() ^ pad.c(), value.d() ^ pad.d());
        }
    }

    /// A restart ceremony may void a deposit, and another gateway then make its own.
    private record Basis(PublicKey key, int restarts) {
        static Basis at(PostAccess access) {
            return new Basis(access.signer().key(), access.restarts());
        }
    }

    private final SaltKeys keys;
    private @Nullable Box box;
    private volatile @Nullable Basis agreedOn;

    SaltDeposit(SaltKeys keys) {
        this.keys = keys;
    }

    /// Under the payment key that is in use.
    public static UUID idAt(PostAccess access) {
        return Box.of(access).id;
    }

    /// Completes once the keys have the secret of any deposit that the gateway knows of. It fails as a read does.
    public static CompletableFuture<?> learn(SaltKeys keys, Gateway gateway, Loop loop, Duration timeout) {
        var ledger = new LedgerCalls(gateway, loop::nanoTime, loop::post, timeout);
        return keys.deposit().agree(gateway.post(), ledger, false);
    }

    /// Whether the keys are known to seal with the bank's secret.
    public boolean isAgreed(PostAccess access) {
        return Basis.at(access).equals(agreedOn);
    }

    /// Completes once they do, and fails as [LedgerCalls] do. Unless it may deposit, only a deposit counts that this
    /// gateway knows of, so that no payment waits for one.
    public CompletableFuture<Void> agree(PostAccess access, LedgerCalls ledger, boolean mayDeposit) {
        if (isAgreed(access) || ledger.isSuspended()) return CompletableFuture.allOf();
        Box own;
        try {
            own = boxAt(access);
        } catch (KeyUnavailableException _) {
            return mayDeposit
                    ? CompletableFuture.failedFuture(pending(Reasons.KEY_UNAVAILABLE))
                    : CompletableFuture.allOf();
        }
        if (mayDeposit) return tryEach(keys.secrets(), own, ledger);
        return ledger.knownAmong(List.of(own.id))
                .exceptionally(_ -> Set.of())
                .thenCompose(
                        known -> known.isEmpty() ? CompletableFuture.allOf() : tryEach(keys.secrets(), own, ledger));
    }

    private synchronized Box boxAt(PostAccess access) {
        if (box != null && box.basis.equals(Basis.at(access))) return box;
        if (!access.signer().isAvailable()) throw new KeyUnavailableException("the payment key does not sign");
        box = Box.of(access);
        return box;
    }

    /// The index replays an equal deposit, so only a gateway that lacks the secret needs its block, which may be old.
    private CompletableFuture<Void> tryEach(List<Hash> secrets, Box own, LedgerCalls ledger) {
        if (secrets.isEmpty()) return fetch(own, ledger);
        var deposit = new Operation.Cancel(
                own.id, Reference.of(own.turn(secrets.getFirst()).encoded()));
        return ledger.submit(deposit).thenCompose(answer -> {
            if (answer.status() == Status.CONFLICT) return tryEach(secrets.subList(1, secrets.size()), own, ledger);
            if (!answer.status().isCertified()) throw pending(answer.reason());
            adopt(secrets.getFirst(), own);
            return CompletableFuture.allOf();
        });
    }

    private CompletableFuture<Void> fetch(Box own, LedgerCalls ledger) {
        return ledger.offLoop(ledger.stored(own.id)).thenAccept(stored -> {
            if (stored.isEmpty()
                    || !(stored.get().operation() instanceof Operation.Cancel deposit)
                    || deposit.reference().bytes().length != Reference.MAX_BYTES)
                throw pending(Likeness.SALT_KEY_MISSING);
            adopt(own.turn(Hash.at(deposit.reference().bytes(), 0)), own);
        });
    }

    private void adopt(Hash secret, Box own) {
        keys.adopt(secret);
        agreedOn = own.basis;
    }

    private static RuntimeException pending(String reason) {
        return new LedgerCalls.StillOpen(Answer.uncertified(Status.PENDING, reason));
    }
}
