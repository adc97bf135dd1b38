package meridian.cli.payment;

import meridian.protocol.proof.Verifier;

/// A kind of file that `verify` checks. To add one, write a public class with `@AutoService(ProofFormat.class)`.
public interface ProofFormat {
    /// The file's `format` field up to the slash before its version, such as `meridian-receipt`.
    String name();

    /// Returns what the file proves, in plain words, or throws with the reason why it proves nothing.
    String verify(byte[] file, Verifier verifier);
}
