package meridian.testkit.simulation;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.BankSecrets;

/// Every private key that a bank has made, for whoever plays its operators. Voting keys stay on their nodes' disks.
public final class Keyring {
    private final SignatureScheme scheme;
    private final Map<PublicKey, Signer> signers = new HashMap<>();

    Keyring(SignatureScheme scheme) {
        this.scheme = scheme;
    }

    public Signer newKey(RandomGenerator random) {
        return keep(BankSecrets.newSeed(random));
    }

    public Signer signerOf(PublicKey key) {
        return requireNonNull(signers.get(key), "no bank has made that key");
    }

    void keep(BankSecrets bank) {
        List.of(bank.paymentSeed(), bank.gatewaySeed(), bank.governanceSeed(), bank.treasurySeed())
                .forEach(this::keep);
        bank.identitySeeds().values().forEach(this::keep);
    }

    private Signer keep(byte[] seed) {
        Signer signer = scheme.signer(seed);
        signers.put(signer.key(), signer);
        return signer;
    }
}
