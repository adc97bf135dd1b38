package meridian.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// A bearer token, held only as its hash. So it cannot reach a log, and the time that a comparison takes tells a
/// caller nothing about the secret.
public record Token(Hash hash) {
    private static final int MIN_LENGTH = 16;
    private static final int RANDOM_BYTES = 24;

    /// Writes a new token to a file that only its owner can read, and returns the secret.
    public static String create(Path file) {
        var bytes = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        String secret = HexFormat.of().formatHex(bytes);
        SecretFiles.create(file, secret);
        return secret;
    }

    public static Token read(Path file) {
        return inFile(SecretFiles.read(file), file);
    }

    /// For a secret that has been read from this file.
    public static Token inFile(String secret, Path file) {
        if (secret.length() < MIN_LENGTH) {
            throw new StartupException("weak_token", file + " must hold at least " + MIN_LENGTH + " characters");
        }
        return of(secret);
    }

    public static @Nullable Token shownBy(Request request) {
        return request.token();
    }

    public static HttpError unauthorized() {
        return new HttpError(401, "unauthorized", "send a known token as 'Authorization: Bearer TOKEN'");
    }

    public static Token of(String secret) {
        return new Token(Hash.at(Sha256.digest().digest(secret.getBytes(UTF_8)), 0));
    }
}
