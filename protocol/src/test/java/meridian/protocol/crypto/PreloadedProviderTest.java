package meridian.protocol.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/// The provider reads its options once in each JVM, so this needs a JVM of its own.
class PreloadedProviderTest {
    /// A bank's program that uses the provider for ends of its own.
    static final class Host {
        private Host() {}

        public static void main(String[] arguments) {
            AmazonCorrettoCryptoProvider.INSTANCE.assertHealthy();
            Signer signer = Ed25519.SCHEME.signer(new byte[32]);
            Signature signature = signer.sign(new byte[] {1});
            boolean isRight = Ed25519.SCHEME.verify(signer.key(), new byte[] {1}, signature)
                    && !Ed25519.SCHEME.verify(signer.key(), new byte[] {2}, signature);
            System.out.println(isRight ? signature : "wrong");
        }
    }

    @Test
    void aProgramThatLoadedTheProviderFirstSignsAndVerifiesAlike() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process host = new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), Host.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(host.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, host.waitFor(), output);
        assertTrue(
                output.contains(
                        Ed25519.SCHEME.signer(new byte[32]).sign(new byte[] {1}).toString()),
                output);
    }
}
