package meridian.protocol.crypto;

/// This process could not make or check a signature. That says nothing of the signature, so nothing may be refused
/// for it: a node that did so would execute a block unlike the others, or shun an honest peer.
public final class CryptoFailure extends IllegalStateException {
    CryptoFailure(String what, Throwable cause) {
        super(what + " (" + cause + ")", cause);
    }
}
