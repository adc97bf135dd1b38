package meridian.node;

import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.port.Receiver;
import meridian.replica.port.Platform;

/// The places where a replica meets its process. An ordinary node leaves each as it is.
public interface Ports {
    default Platform wrap(Platform platform) {
        return platform;
    }

    default SignatureScheme wrap(SignatureScheme scheme) {
        return scheme;
    }

    /// Runs within each sync of a file, so that the disk is as slow as this is.
    default void beforeSync() {}

    default Receiver wrap(Receiver receiver) {
        return receiver;
    }
}
