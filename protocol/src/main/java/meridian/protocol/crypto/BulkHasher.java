package meridian.protocol.crypto;

import java.security.MessageDigest;

/// SHA-256 of many short messages that do not depend on each other, such as one level of a tree. A processor with wide
/// vectors can hash them side by side. Get one from [Sha256#bulk].
public interface BulkHasher {
    /// Asks for the hash of `prefix` followed by `length` bytes. It is at `target[at]` after [#flush] at the latest.
    void add(byte prefix, byte[] source, int offset, int length, byte[] target, int at);

    void flush();

    /// Hashes each message at once, with the JDK's digest.
    final class OneByOne implements BulkHasher {
        private final MessageDigest digest = Sha256.newDigest();
        /// The digest takes a message a tenth sooner in one piece than behind its prefix.
        private byte[] message = new byte[0];

        @Override
        public void add(byte prefix, byte[] source, int offset, int length, byte[] target, int at) {
            if (length >= message.length) message = new byte[length + 1];
            message[0] = prefix;
            System.arraycopy(source, offset, message, 1, length);
            digest.update(message, 0, length + 1);
            Sha256.finishInto(digest, target, at);
        }

        @Override
        public void flush() {}
    }
}
