package meridian.client.core.write;

import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import meridian.client.core.port.Environment;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.port.Loop;

/// Signs what may be lost, as it is if the key's device fails or is far behind. The order is kept.
final class LetterSigner {
    private static final int MOST_AT_DEVICE = 64;

    private final Loop loop;
    private final SigningDomain domain;
    private int atDevice;

    LetterSigner(Environment environment) {
        loop = environment.loop();
        domain = environment.genesis().domain(environment.scheme());
    }

    <T> void sign(Signer key, BiFunction<SigningDomain, Signer, T> signing, Consumer<T> then) {
        Executor queue = key.queue();
        if (queue == null) {
            then.accept(signing.apply(domain, key));
        } else if (atDevice < MOST_AT_DEVICE) {
            atDevice++;
            Signing.beside(loop, queue, () -> signing.apply(domain, key), signed -> {
                atDevice--;
                signed.ifPresent(then);
            });
        }
    }
}
