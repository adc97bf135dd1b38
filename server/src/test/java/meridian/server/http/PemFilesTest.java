package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.util.Base64;
import meridian.transport.process.SecretFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PemFilesTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"EC", "RSA"})
    void aKeyIsFoundAmongTheOtherPartsOfItsFile(String algorithm) throws IOException, GeneralSecurityException {
        PrivateKey key =
                KeyPairGenerator.getInstance(algorithm).generateKeyPair().getPrivate();
        String encoded = Base64.getMimeEncoder().encodeToString(key.getEncoded());
        Path file = fileOf("Bag Attributes\n" + part("CERTIFICATE", "AAAA") + part("PRIVATE KEY", encoded));
        assertArrayEquals(key.getEncoded(), PemFiles.key(file, algorithm).getEncoded());
    }

    @Test
    void anEncryptedKeyIsRefused() throws IOException {
        Path file = fileOf(part("ENCRYPTED PRIVATE KEY", "AAAA"));
        assertThrows(IOException.class, () -> PemFiles.key(file, "EC"));
    }

    @Test
    void aGarbledKeyIsRefused() throws IOException {
        Path file = fileOf(part("PRIVATE KEY", "?!?!"));
        assertThrows(IOException.class, () -> PemFiles.key(file, "EC"));
    }

    private Path fileOf(String text) throws IOException {
        Path file = dir.resolve("http.key");
        SecretFiles.create(file, text);
        return file;
    }

    private static String part(String type, String content) {
        return "-----BEGIN " + type + "-----\n" + content + "\n-----END " + type + "-----\n";
    }
}
